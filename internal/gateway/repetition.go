package gateway

import (
	"errors"
	"net/http"
	"slices"
	"strings"

	"pickett.example/maskstore"
)

const (
	requestIDHeader      = "Maskstore-Request-Id"
	idempotencyKeyHeader = "Idempotency-Key"
	// replacedETag stands for the version of a write that a later one has already replaced. It matches no version.
	replacedETag = `"replaced"`
)

// parseRequestID returns the ID that all copies of a write share.
func parseRequestID(header http.Header) (string, *problem) {
	requestID, refusal := parseOptionalRequestID(header)
	if requestID == "" && refusal == nil {
		return "", problemRequestIDRequired.withDetail("a write needs a request ID, so that a repetition by a proxy or a library "+
			"takes effect only once; send the header %s: UUID, with a new UUID for each edit", idempotencyKeyHeader)
	}
	return requestID, refusal
}

// parseOptionalRequestID returns "" if the request has no ID. If a proxy adds one header and its caller
// the other, only the caller's stays the same in the caller's repetitions, so two IDs are refused.
func parseOptionalRequestID(header http.Header) (requestID string, refusal *problem) {
	for _, value := range slices.Concat(header.Values(idempotencyKeyHeader), header.Values(requestIDHeader)) {
		if removeQuotes(value) == "" {
			continue
		}
		// The draft standard of Idempotency-Key quotes the ID, so a caller may send one ID in both forms.
		if requestID != "" && removeQuotes(requestID) != removeQuotes(value) {
			return "", problemInvalidRequest.withDetail("%s and %s have the values %q and %q, expected one request ID",
				idempotencyKeyHeader, requestIDHeader, requestID, value)
		}
		requestID = value
	}
	return requestID, nil
}

func removeQuotes(text string) string { return strings.Trim(text, `"`) }

// ParseETag returns the version in the ETag of a record or of its absence. The quotes are optional.
func ParseETag(eTag string) (maskstore.Version, error) {
	if removeQuotes(eTag) == removeQuotes(replacedETag) {
		return maskstore.Version{}, errors.New("the ETag " + replacedETag + " names no version, because the record has changed since; read it again")
	}
	return maskstore.ParseVersion(strings.TrimPrefix(removeQuotes(eTag), AbsencePrefix))
}
