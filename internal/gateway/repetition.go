package gateway

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/records"
)

const (
	requestIDHeader = "Maskstore-Request-Id"
	// replacedETag stands for the version of an earlier copy of a request, which is no longer recorded. It matches no version.
	replacedETag = `"replaced"`
)

// unmatchableVersion is the version of no write.
var unmatchableVersion = maskstore.Version{UnixNano: -1}

// identifyRequest adds to ctx what all copies of w share. A conditional write on lookupVersion, after the conditions have
// turned false, finds the copy that took effect. lookupVersion is zero if c has no request ID.
func (h *handler) identifyRequest(ctx context.Context, c *call, w write) (_ context.Context, lookupVersion maskstore.Version) {
	requestID := c.request.Header.Get(requestIDHeader)
	if requestID == "" {
		return ctx, maskstore.Version{}
	}
	// The content keeps a reused ID from acknowledging another edit. Servers see the result, so it is an HMAC, of a text that is no valid key.
	digest := h.getRecordID(fmt.Sprintf("\xff%q %s %q %q %x", requestID, w.operation, c.conditions.ifMatch, c.conditions.ifNoneMatch, sha256.Sum256(w.value)))
	id := binary.BigEndian.Uint64(digest[:])
	if len(c.conditions.ifMatch) == 1 {
		if expected, err := ParseETag(c.conditions.ifMatch[0]); err == nil && !expected.IsZero() {
			return records.WithRequestID(ctx, id), expected
		}
	}
	return records.WithUnanchoredRequestID(ctx, id), unmatchableVersion
}

// ParseETag returns the version in the ETag of a record or of its absence. The quotes are optional.
func ParseETag(eTag string) (maskstore.Version, error) {
	return maskstore.ParseVersion(strings.TrimPrefix(strings.Trim(eTag, `"`), AbsencePrefix))
}
