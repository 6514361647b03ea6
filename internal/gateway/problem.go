package gateway

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/gateway/audit"
	"pickett.example/maskstore/internal/records"
)

// problem is an RFC 9457 error response. Code is stable; Detail is for people.
type problem struct {
	Status int    `json:"status"`
	Code   string `json:"code"`
	Title  string `json:"title"`
	Detail string `json:"detail,omitempty"`
}

var (
	problemNotModified          = newProblem(http.StatusNotModified, "not_modified") // sent without a body
	problemInvalidRequest       = newProblem(http.StatusBadRequest, "invalid_request")
	problemInvalidKey           = newProblem(http.StatusBadRequest, "invalid_key")
	problemInvalidPatch         = newProblem(http.StatusBadRequest, "invalid_patch")
	problemInvalidCursor        = newProblem(http.StatusBadRequest, "invalid_cursor")
	problemEmptyValue           = newProblem(http.StatusBadRequest, "empty_value")
	problemUnknownRoute         = newProblem(http.StatusBadRequest, "unknown_route")
	problemConnectionClosed     = newProblem(http.StatusBadRequest, "connection_closed")
	problemUnauthorized         = newProblem(http.StatusUnauthorized, "unauthorized")
	problemForbidden            = newProblem(http.StatusForbidden, "forbidden")
	problemNotFound             = newProblem(http.StatusNotFound, "not_found")
	problemMethodNotAllowed     = newProblem(http.StatusMethodNotAllowed, "method_not_allowed")
	problemRequestTimeout       = newProblem(http.StatusRequestTimeout, "request_timeout")
	problemIncompleteList       = newProblem(http.StatusConflict, "incomplete_list")
	problemPatchConflict        = newProblem(http.StatusConflict, "patch_conflict")
	problemVersionLost          = newProblem(http.StatusConflict, "version_lost")
	problemVersionNotKept       = newProblem(http.StatusGone, "version_not_kept")
	problemErased               = newProblem(http.StatusGone, "erased")
	problemChartClosed          = newProblem(http.StatusGone, "chart_closed")
	problemPersonChange         = newProblem(http.StatusUnprocessableEntity, "person_change")
	problemCursorExpired        = newProblem(http.StatusGone, "cursor_expired")
	problemPreconditionFailed   = newProblem(http.StatusPreconditionFailed, "precondition_failed")
	problemValueTooLarge        = newProblem(http.StatusRequestEntityTooLarge, "value_too_large")
	problemUnsupportedEncoding  = newProblem(http.StatusUnsupportedMediaType, "unsupported_encoding")
	problemUnsupportedMediaType = newProblem(http.StatusUnsupportedMediaType, "unsupported_media_type")
	problemRequestIDRequired    = newProblem(http.StatusPreconditionRequired, "request_id_required")
	problemInternal             = newProblem(http.StatusInternalServerError, "internal_error")
	problemUnsupportedCondition = newProblem(http.StatusNotImplemented, "conditional_write_unsupported")
	problemNoArchive            = newProblem(http.StatusNotImplemented, "no_archive")
	problemUnavailable          = newProblem(http.StatusServiceUnavailable, "unavailable")
	problemOverloaded           = newProblem(http.StatusServiceUnavailable, "overloaded")
	problemAuditUnavailable     = newProblem(http.StatusServiceUnavailable, audit.OutcomeUnavailable)
	problemOutcomeUnknown       = newProblem(http.StatusGatewayTimeout, "outcome_unknown")
)

func newProblem(status int, code string) problem {
	return problem{Status: status, Code: code, Title: http.StatusText(status)}
}

func (p problem) withDetail(format string, arguments ...any) *problem {
	p.Detail = fmt.Sprintf(format, arguments...)
	return &p
}

func (p *problem) Error() string { return p.Detail }

// convertError returns the problem for an error of the client, or nil for nil.
func convertError(err error) *problem {
	if failure, isProblem := errors.AsType[*problem](err); isProblem {
		return failure
	}
	var kind problem
	switch {
	case err == nil:
		return nil
	case errors.Is(err, maskstore.ErrErased):
		kind = problemErased
	case errors.Is(err, maskstore.ErrOutcomeUnknown):
		kind = problemOutcomeUnknown
	case errors.Is(err, maskstore.ErrUnavailable):
		kind = problemUnavailable
	case errors.Is(err, maskstore.ErrNotFound):
		kind = problemNotFound
	case errors.Is(err, maskstore.ErrIncomplete):
		kind = problemIncompleteList
	case errors.Is(err, maskstore.ErrClosed):
		kind = problemChartClosed
	case errors.Is(err, maskstore.ErrPersonChange):
		return problemPersonChange.withDetail("%v; the header %s: true declares a correction", err, correctionHeader)
	case errors.Is(err, maskstore.ErrVersionLost):
		kind = problemVersionLost
	case errors.Is(err, maskstore.ErrVersionNotKept):
		kind = problemVersionNotKept
	case errors.Is(err, maskstore.ErrInvalidCursor):
		kind = problemInvalidCursor
	case errors.Is(err, maskstore.ErrCursorExpired):
		kind = problemCursorExpired
	case errors.Is(err, maskstore.ErrNoArchive):
		kind = problemNoArchive
	case errors.Is(err, records.ErrConditionFalse):
		kind = problemPreconditionFailed
	case errors.Is(err, maskstore.ErrConflict):
		kind = problemPatchConflict
	case errors.Is(err, maskstore.ErrInvalidPatch):
		kind = problemInvalidPatch
	case errors.Is(err, maskstore.ErrInvalidKey):
		kind = problemInvalidKey
	case errors.Is(err, maskstore.ErrValueTooLarge):
		kind = problemValueTooLarge
	default:
		kind = findFHIRProblem(err)
	}
	return kind.withDetail("%v", err)
}

func writeProblem(response http.ResponseWriter, p *problem) {
	writeProblemHeader(response, p, "application/problem+json")
	_ = json.NewEncoder(response).Encode(p) // fails only if the caller has disconnected
}

func writeProblemHeader(response http.ResponseWriter, p *problem, contentType string) {
	if p.Status == http.StatusUnauthorized {
		response.Header().Set("WWW-Authenticate", `Bearer realm="maskstore"`)
	}
	response.Header().Set("Content-Type", contentType)
	if p.Status == http.StatusServiceUnavailable {
		response.Header().Set("Retry-After", "1")
	}
	response.WriteHeader(p.Status)
}
