// Package gateway serves the record store over HTTP, for programs that are not written in Go.
// It is a trusted client: it holds the secrets and sees records in plain text.
//
// Neither a key nor a value is ever logged or used as a metric label. The audit log
// names a record by its record ID.
package gateway

import (
	_ "embed"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"pickett.example/maskstore/internal/audit"
	"pickett.example/maskstore/internal/connectionlimit"
	"pickett.example/maskstore/internal/gateway/limits"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

const (
	recordsPrefix = "/v1/records/"
	batchReadPath = "/v1/batch-read"
	openAPIPath   = "/v1/openapi.yaml"
)

//go:embed openapi.yaml
var openAPIDocument []byte

// handler routes requests itself, because http.ServeMux redirects paths
// that contain "//", "/./" or "/../", and all of these are valid in a key.
type handler struct {
	store       recordStore
	getRecordID func(key string) wire.RecordID
	tokens      *tokenSet
	auditLog    *audit.Log
	metrics     *metrics
	logger      *slog.Logger
	timeout     time.Duration // for one operation on the cluster
	memory      *limits.Memory
	connections *connectionlimit.Limit
	writeQueues writeQueues
}

func (h *handler) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	if connection, isMetered := request.Context().Value(connectionKey{}).(*meteredConnection); isMetered {
		connection.isHandled.Store(true)
	}
	header := response.Header()
	header.Set("Cache-Control", "no-store")
	header.Set("X-Content-Type-Options", "nosniff")
	if refusal := h.route(response, request); refusal != nil {
		h.metrics.refusals.WithLabelValues(refusal.Code).Inc()
		writeProblem(response, refusal)
	}
}

// route serves the request, or returns the reason for refusing it before any operation has started.
func (h *handler) route(response http.ResponseWriter, request *http.Request) *problem {
	client, ok := h.tokens.authenticate(request.Header.Get("Authorization"))
	if !ok {
		return problemUnauthorized.withDetail("expected the header Authorization: Bearer TOKEN, with a token from the gateway's token file")
	}
	if request.URL.RawQuery != "" || request.URL.ForceQuery {
		return problemInvalidRequest.withDetail("the URL has a query string; write a question mark in a key as %%3F")
	}
	c := &call{response: response, request: request, client: client, memory: h.memory.NewRequest()}
	path := request.URL.Path // percent-decoded exactly once
	if key, ok := strings.CutPrefix(path, recordsPrefix); ok {
		return h.routeRecord(c, key)
	}
	switch {
	case path == batchReadPath && request.Method == http.MethodPost:
		return h.serveBatchRead(c)
	case path == batchReadPath:
		return refuseMethod(c, "POST")
	case path == openAPIPath && (request.Method == http.MethodGet || request.Method == http.MethodHead):
		response.Header().Set("Content-Type", "application/yaml")
		_, _ = response.Write(openAPIDocument)
		return nil
	case path == openAPIPath:
		return refuseMethod(c, "GET, HEAD")
	}
	// Not 404: callers take that status to mean that the record does not exist.
	return problemUnknownRoute.withDetail("expected the path %s{key}, %s or %s", recordsPrefix, batchReadPath, openAPIPath)
}

func (h *handler) routeRecord(c *call, key string) *problem {
	var serve func(*call, string) *problem
	switch c.request.Method {
	case http.MethodGet, http.MethodHead:
		serve = h.serveGet
	case http.MethodPut:
		serve = h.servePut
	case http.MethodPatch:
		serve = h.servePatch
	case http.MethodDelete:
		serve = h.serveDelete
	default:
		return refuseMethod(c, "GET, HEAD, PUT, PATCH, DELETE")
	}
	refusal := checkKey(c.request, key)
	if refusal != nil {
		return refusal
	}
	if c.conditions, refusal = parseConditions(c.request); refusal != nil {
		return refusal
	}
	if c.request.Method != http.MethodGet && c.request.Method != http.MethodHead {
		if err := records.ValidateWritableKey(key); err != nil {
			return convertError(err)
		}
		if c.requestID, refusal = parseRequestID(c.request.Header); refusal != nil {
			return refusal
		}
	}
	c.chargeBytes(stringHeaderBytes * (cap(c.conditions.ifMatch) + cap(c.conditions.ifNoneMatch)))
	return serve(c, key)
}

func refuseMethod(c *call, allowedMethods string) *problem {
	c.response.Header().Set("Allow", allowedMethods)
	return problemMethodNotAllowed.withDetail("the method is %s, expected one of: %s", c.request.Method, allowedMethods)
}
