package gateway

import (
	"context"
	"errors"
	"strings"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/gateway/limits"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

// write is a PUT, a PATCH, a DELETE, or a write of the FHIR API.
type write struct {
	operation, key string
	value          []byte // the request's body
	// update, unless nil, computes the new value in place of a JSON Patch.
	update func(current records.Record) (envelope.Plaintext, error)
	tag    string // see records.WriteRequest
}

// writeRecord executes w only after an audit entry has recorded the attempt.
func (h *handler) writeRecord(c *call, w write) (maskstore.Version, *problem) {
	startedAt := time.Now()
	entry := h.newAuditEntry(c, w.operation, w.key)
	if h.auditLog.Append(c.getConnectionContext(), entry) != nil {
		failure := newAuditProblem()
		h.observeOperation(entry, startedAt, failure)
		return maskstore.Version{}, failure
	}
	version, failure := h.executeWrite(c, w)
	h.auditLog.AppendOutcome(c.getConnectionContext(), addResult(entry, version, failure))
	h.observeOperation(entry, startedAt, failure)
	return version, failure
}

func (h *handler) executeWrite(c *call, w write) (maskstore.Version, *problem) {
	// If the wait counted toward the timeout, each write could start too late to finish, and delay the next one as long.
	release, refusal := h.writeQueues.admitWrite(c, w, h.timeout/2)
	if refusal != nil {
		return maskstore.Version{}, refusal
	}
	defer release()
	if w.update != nil {
		return h.runWrite(c, w, func(currentBytes int) limits.Amount { return estimatePatch(h.copyCount, currentBytes, len(w.value), 0) })
	}
	if w.operation == operationPatch {
		return h.executePatch(c, w)
	}
	return h.runWrite(c, w, func(currentBytes int) limits.Amount {
		return estimateReplacement(h.copyCount, currentBytes, len(w.value))
	})
}

// newUpdate obtains the memory for the current value first, which the store does only for a large one.
func (w write) newUpdate(limit *records.MemoryLimit) records.Update {
	return records.Update{Func: func(current records.Record) (envelope.Plaintext, error) {
		if err := limit.RequireMemory(len(current.Value)); err != nil {
			return envelope.Plaintext{}, err
		}
		return w.update(current)
	}}
}

// runWrite passes w to the store.
func (h *handler) runWrite(c *call, w write, estimate memoryEstimate) (maskstore.Version, *problem) {
	actor, refusal := c.parseActor()
	if refusal != nil {
		return maskstore.Version{}, refusal
	}
	request := records.WriteRequest{Key: w.key, Condition: c.conditions.convertForWrite(), RequestID: c.requestID, Tag: w.tag, Actor: actor}
	expectedBytes := 0
	switch w.operation {
	case operationPut:
		expectedBytes = len(w.value) // An edit changes little.
		request.Change = records.Put{Value: w.value}
	case operationDelete:
		request.Change = records.Delete{}
	default:
		request.Change = records.Patch{Text: w.value}
		if c.conditions.requiresOnlyExistence() {
			request.Condition.Holds = nil // Every patch requires that, and one without a condition can join a batch.
		}
	}
	isCorrection := strings.EqualFold(c.request.Header.Get(correctionHeader), "true")
	var record records.Record
	memory := c.newOperationMemory(estimate)
	defer memory.reservation.Release()
	callStore := func(ctx context.Context, timeout time.Duration, limit *records.MemoryLimit) (err error) {
		request.Guard = h.newWriteGuard(c, w, timeout)
		request.MemoryLimit = limit
		if w.update != nil {
			request.Change = w.newUpdate(limit)
		}
		record, err = h.store.Write(ctx, chart.GuardWrite(request, isCorrection))
		return err
	}
	err := h.runOperation(c, w.operation, w.key, memory, expectedBytes, callStore)
	if errors.Is(err, maskstore.ErrNotFound) && c.conditions.requiresOnlyExistence() {
		return maskstore.Version{}, c.conditions.evaluate(maskstore.Version{}, false, problemPreconditionFailed)
	}
	return record.Version, convertError(err)
}
