package gateway

import (
	"context"
	"errors"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/records"
)

// writeCopyCount is how often the client may hold a value that it writes to a group of
// the default size: once encrypted, and once in the queue of each member.
const writeCopyCount = 11

// write is a PUT, a PATCH or a DELETE.
type write struct {
	operation, key string
	value          []byte
}

// writeRecord executes w only after an audit entry has recorded the attempt.
func (h *handler) writeRecord(c *call, w write) (maskstore.Version, *problem) {
	startedAt := time.Now()
	entry := h.newAuditEntry(c, w.operation, w.key)
	if h.auditLog.append(entry) != nil {
		failure := newAuditProblem()
		h.observeOperation(entry, startedAt, failure)
		return maskstore.Version{}, failure
	}
	execute := h.executeWrite
	if w.operation == operationPatch {
		execute = h.executePatch
	}
	version, failure := execute(c, w)
	h.auditLog.appendOutcome(entry.withResult(version, failure))
	h.observeOperation(entry, startedAt, failure)
	return version, failure
}

func (h *handler) executeWrite(c *call, w write) (version maskstore.Version, failure *problem) {
	timeout, hasRequestID := h.timeout, c.requestID != ""
	if hasRequestID && (c.conditions.isEmpty() || c.conditions.requiresOnlyExistence()) {
		// If the wait counted toward the timeout, each write could start too late to finish, and delay the next one as long.
		release, refusal := h.writeQueues.acquireTurn(c, w, timeout/2)
		if refusal != nil {
			return version, refusal
		}
		defer release()
	}
	memory, reservedReadBytes := h.writeBudget.newReservation(c), 0
	defer memory.release()
	if len(w.value) > maxSmallBytes {
		if !c.conditions.isEmpty() || hasRequestID {
			reservedReadBytes = maskstore.MaxValueBytes
		}
		if refusal := memory.acquire(writeCopyCount*len(w.value) + reservedReadBytes); refusal != nil {
			return version, refusal
		}
	}
	return h.runWrite(c, w, &timeout, reservedReadBytes)
}

// runWrite passes w to the store. The caller has reserved the memory for a current value of valueBytes.
func (h *handler) runWrite(c *call, w write, timeout *time.Duration, valueBytes int) (maskstore.Version, *problem) {
	request := records.WriteRequest{Key: w.key, Condition: c.conditions.convertForWrite(), RequestID: c.requestID}
	switch w.operation {
	case operationPut:
		request.Change = records.Put{Value: w.value}
	case operationDelete:
		request.Change = records.Delete{}
	default:
		request.Change = records.Patch{Text: w.value}
		if c.conditions.requiresOnlyExistence() {
			request.Condition.Holds = nil // Every patch requires that, and one without a condition can join a batch.
		}
	}
	var record records.Record
	err := h.runAttempt(c, timeout, func(ctx context.Context) (err error) {
		request.Guard = h.newWriteGuard(c, *timeout)
		request.ReadLimit = h.newReadLimit(c, valueBytes)
		defer request.ReadLimit.Release()
		record, err = h.store.Write(ctx, request)
		return err
	})
	if errors.Is(err, maskstore.ErrNotFound) && c.conditions.requiresOnlyExistence() {
		return maskstore.Version{}, c.conditions.evaluate(maskstore.Version{}, false, problemPreconditionFailed)
	}
	return record.Version, convertError(err)
}
