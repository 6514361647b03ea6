package gateway

import (
	"context"
	"errors"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/coordinator"
)

// The operations and outcomes of the audit log and the metrics. A failure's outcome is its problem code.
const (
	operationGet    = "get"
	operationPut    = "put"
	operationPatch  = "patch"
	operationDelete = "delete"
	// conditionalSuffix separates conditional writes in the metrics, because they take several times as long.
	conditionalSuffix = "_if"

	outcomeOK      = "ok"
	outcomeStarted = "started"
)

// getFunc is recordStore.Get, or a variant that may return coordinator.ErrLargeValue.
type getFunc func(ctx context.Context, key string) (maskstore.Record, error)

// runOperation calls operation, which reads records with get. The size of a value is unknown until it is
// read, so unless reserve is nil, get refuses a large one. The operation then runs again after reserve.
// Each attempt subtracts its duration from *timeout.
func (h *handler) runOperation(c *call, timeout *time.Duration, reserve func() *problem, operation func(ctx context.Context, get getFunc) error) *problem {
	if reserve != nil {
		err := h.runAttempt(c, timeout, func(ctx context.Context) error { return operation(ctx, h.getSmallRecord) })
		if !errors.Is(err, coordinator.ErrLargeValue) {
			return convertError(err)
		}
		if refusal := reserve(); refusal != nil {
			return refusal
		}
	}
	return convertError(h.runAttempt(c, timeout, func(ctx context.Context) error { return operation(ctx, h.store.Get) }))
}

// runAttempt calls attempt as one of maxConcurrentOperations. It does not use the request's context: a caller
// that closes only its sending half still awaits a read's response, and an interrupted write could take effect late.
func (h *handler) runAttempt(c *call, timeout *time.Duration, attempt func(context.Context) error) error {
	if !h.operations.TryAcquire(1) {
		ctx, cancel := context.WithTimeout(c.getConnectionContext(), admissionTimeout)
		defer cancel()
		if h.operations.Acquire(ctx, 1) != nil {
			return problemOverloaded.withDetail("the limit of %d concurrent operations was reached for %v", maxConcurrentOperations, admissionTimeout)
		}
	}
	defer h.operations.Release(1)
	// The caller can delay the body, or the results of a batch, until after the token's revocation.
	if _, ok := h.tokens.authenticate(c.request.Header.Get("Authorization")); !ok {
		return problemUnauthorized.withDetail("the token was revoked during the request")
	}
	startedAt := time.Now()
	defer func() { *timeout -= time.Since(startedAt) }()
	ctx, cancel := context.WithTimeout(context.Background(), *timeout)
	defer cancel()
	return attempt(ctx)
}

// readRecord reads one record, and evaluates the call's conditions on it. It discloses nothing,
// not even absence, unless the audit entry was written. runOperation describes reserve.
func (h *handler) readRecord(c *call, key string, reserve func() *problem) (record maskstore.Record, failure *problem) {
	startedAt := time.Now()
	var unauditedBytes int64
	defer func() { h.unauditedBytes.Release(unauditedBytes) }()
	failure = h.runOperation(c, new(h.timeout), reserve, func(ctx context.Context, get getFunc) (err error) {
		if record, err = get(ctx, key); err != nil || len(record.Value) > maxSmallReadBytes {
			return err
		}
		// The wait is part of the operation, so that a blocked audit log stops further reads.
		byteCount := int64(len(record.Value))
		if !h.unauditedBytes.TryAcquire(byteCount) && h.unauditedBytes.Acquire(ctx, byteCount) != nil {
			record = maskstore.Record{}
			return newAuditProblem()
		}
		unauditedBytes = byteCount
		return nil
	})
	if failure == nil { // A 404 takes precedence over conditions; see RFC 9110, section 13.2.1.
		if failure = c.conditions.evaluate(record.Version, true, problemNotModified); failure != nil {
			record.Value = nil
		}
	}
	entry := h.newAuditEntry(c, operationGet, key)
	if h.auditLog.append(entry.withResult(record.Version, failure)) != nil {
		record, failure = maskstore.Record{}, newAuditProblem()
	}
	h.observeOperation(entry, startedAt, failure)
	return record, failure
}

func (h *handler) newAuditEntry(c *call, operation, key string) auditEntry {
	return auditEntry{
		Client:        c.client,
		Address:       c.request.RemoteAddr,
		Operation:     operation,
		IsConditional: !c.conditions.isEmpty(),
		Record:        h.getRecordID(key).String(),
		Outcome:       outcomeStarted,
	}
}

func newAuditProblem() *problem {
	return problemAuditUnavailable.withDetail("the gateway cannot write its audit log, so it refused the operation")
}

func (h *handler) observeOperation(entry auditEntry, startedAt time.Time, failure *problem) {
	if getOutcome(failure) == problemOverloaded.Code {
		h.metrics.refusals.WithLabelValues(failure.Code).Inc()
		return
	}
	operation := entry.Operation
	if entry.IsConditional && operation != operationGet {
		operation += conditionalSuffix
	}
	h.metrics.operations.WithLabelValues(operation, getOutcome(failure)).Inc()
	h.metrics.durations.WithLabelValues(operation).Observe(time.Since(startedAt).Seconds())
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
