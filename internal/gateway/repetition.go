package gateway

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"pickett.example/maskstore"
)

const requestIDHeader = "Maskstore-Request-Id"

// repeatableRequest identifies all copies of a write that replaces the version expected.
type repeatableRequest struct {
	id       uint64
	expected maskstore.Version
}

// identifyRequest returns nil unless c has a request ID, and one version in If-Match.
func (h *handler) identifyRequest(c *call, w write) *repeatableRequest {
	requestID := c.request.Header.Get(requestIDHeader)
	if requestID == "" || len(c.conditions.ifMatch) != 1 {
		return nil
	}
	expected, err := ParseETag(c.conditions.ifMatch[0])
	if err != nil || expected.IsZero() {
		return nil
	}
	// The content keeps a reused ID from acknowledging another edit. Servers see the result, so it is an HMAC, of a text that is no valid key.
	eTags := strings.Join(slices.Concat(c.conditions.ifMatch, c.conditions.ifNoneMatch), " ")
	digest := h.getRecordID(fmt.Sprintf("\xff%q %s %s %x", requestID, w.operation, eTags, sha256.Sum256(w.value)))
	return &repeatableRequest{binary.BigEndian.Uint64(digest[:]), expected}
}

// ParseETag returns the version in the ETag of a record or of its absence. The quotes are optional.
func ParseETag(eTag string) (maskstore.Version, error) {
	return maskstore.ParseVersion(strings.TrimPrefix(strings.Trim(eTag, `"`), AbsencePrefix))
}
