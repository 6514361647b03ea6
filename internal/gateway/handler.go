// Package gateway serves the record store over HTTP, for programs that are not written in Go.
// It is a trusted client: it holds the secrets and sees records in plain text.
//
// Neither a key nor a value is ever logged or used as a metric label. The audit log
// names a record by its record ID.
package gateway

import (
	"context"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/gateway/audit"
	"pickett.example/maskstore/internal/gateway/limits"
	"pickett.example/maskstore/internal/gateway/token"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/connectionlimit"
)

type handler struct {
	store       recordStore
	getRecordID func(key string) wire.RecordID
	tokens      *token.Set
	auditLog    *audit.Log
	metrics     *metrics
	logger      *slog.Logger
	timeout     time.Duration // for one operation on the cluster
	memory      *limits.Memory
	copyCount   int // see countWriteCopies
	connections *connectionlimit.Limit
	writeQueues writeQueues
	erasures    erasureCache

	watchCount    atomic.Int32
	untilShutdown context.Context // ends the waits of watches
	beginShutdown context.CancelFunc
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
		if isFHIRPath(request.URL.Path) {
			writeOutcome(response, refusal)
		} else {
			writeProblem(response, refusal)
		}
	}
}

// route serves the request, or returns the reason for refusing it before any operation has started.
func (h *handler) route(response http.ResponseWriter, request *http.Request) *problem {
	caller, refusal := h.authenticate(request)
	if refusal != nil {
		return refusal
	}
	return h.routeCall(&call{response: response, request: request, client: caller.Name, memory: h.memory.NewRequest(caller.Name)})
}
