package gateway

import (
	"net/http"
	"strconv"
	"time"

	"pickett.example/maskstore/internal/records"
)

const lastKnownPrefix = "/v1/last-known/"

// serveLastKnown is the downtime read. Its response has no ETag, because no write may be based on it.
func (h *handler) serveLastKnown(c *call, key string) *problem {
	if refusal := checkKey(c.request, key); refusal != nil {
		return refusal
	}
	h.serveRead(c, read{operation: operationLastKnown, key: key}, estimateRead)
	return nil
}

func setFreshnessHeaders(header http.Header, freshness records.Freshness) {
	verdict := "may-be-stale"
	if freshness.IsCurrent {
		verdict = "current"
	}
	header.Set("Maskstore-Freshness", verdict)
	if !freshness.WrittenAt.IsZero() {
		header.Set("Maskstore-Written-At", freshness.WrittenAt.Format(time.RFC3339))
	}
	header.Set("Maskstore-Confirming-Servers", strconv.Itoa(freshness.ConfirmingServers))
	header.Set("Maskstore-Disputing-Servers", strconv.Itoa(freshness.DisputingServers))
}
