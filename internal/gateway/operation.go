package gateway

import (
	"context"
	"time"

	"pickett.example/maskstore"
)

// The operations and outcomes of the audit log and the metrics. A failure's outcome is its problem code.
const (
	operationGet    = "get"
	operationPut    = "put"
	operationDelete = "delete"

	outcomeOK      = "ok"
	outcomeStarted = "started"
)

// readRecord reads one record. It discloses nothing, not even absence, unless the audit entry was written.
func (h *handler) readRecord(ctx context.Context, c call, key string) (maskstore.Record, *problem) {
	startedAt := time.Now()
	record, err := h.store.Get(ctx, key)
	failure := convertError(err)
	entry := h.newAuditEntry(c, operationGet, key)
	if h.auditLog.append(entry.withResult(record.Version, failure)) != nil {
		record, failure = maskstore.Record{}, newAuditProblem()
	}
	h.observeOperation(entry, startedAt, failure)
	return record, failure
}

// writeRecord calls write only after an audit entry has recorded the attempt.
func (h *handler) writeRecord(ctx context.Context, c call, operation, key string, write func(context.Context) (maskstore.Version, error)) (maskstore.Version, *problem) {
	startedAt := time.Now()
	entry := h.newAuditEntry(c, operation, key)
	if h.auditLog.append(entry) != nil {
		failure := newAuditProblem()
		h.observeOperation(entry, startedAt, failure)
		return maskstore.Version{}, failure
	}
	version, err := write(ctx)
	failure := convertError(err)
	// The write cannot be undone, so the caller gets its true result even if this entry is lost.
	_ = h.auditLog.append(entry.withResult(version, failure))
	h.observeOperation(entry, startedAt, failure)
	return version, failure
}

func (h *handler) newAuditEntry(c call, operation, key string) auditEntry {
	return auditEntry{
		Client:    c.client,
		Address:   c.request.RemoteAddr,
		Operation: operation,
		Record:    h.getRecordID(key).String(),
		Outcome:   outcomeStarted,
	}
}

func newAuditProblem() *problem {
	return problemAuditUnavailable.withDetail("the gateway cannot write its audit log, so it refused the operation")
}

func (h *handler) observeOperation(entry auditEntry, startedAt time.Time, failure *problem) {
	h.metrics.operations.WithLabelValues(entry.Operation, getOutcome(failure)).Inc()
	h.metrics.durations.WithLabelValues(entry.Operation).Observe(time.Since(startedAt).Seconds())
	if failure != nil && failure.Code == problemInternal.Code {
		// The error's text goes only to the caller, because it may contain the key.
		h.logger.Error("operation failed with an internal error", "operation", entry.Operation, "record", entry.Record)
	}
}

func getOutcome(failure *problem) string {
	if failure != nil {
		return failure.Code
	}
	return outcomeOK
}
