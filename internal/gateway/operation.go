package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/gateway/audit"
	"pickett.example/maskstore/internal/gateway/limits"
	"pickett.example/maskstore/internal/records"
)

// The operations of the audit log and the metrics.
const (
	operationGet     = "get"
	operationExists  = "exists" // discloses only whether the record exists
	operationList    = "list"
	operationWatch   = "watch"
	operationHistory = "history"
	operationChanges = "changes" // discloses only that the record may have changed
	operationPut     = "put"
	operationPatch   = "patch"
	operationDelete  = "delete"

	operationLastKnown = "last_known"
	// conditionalSuffix separates conditional writes in the metrics, because they take several times as long.
	conditionalSuffix = "_if"
)

func isRead(operation string) bool {
	reads := []string{operationGet, operationExists, operationList, operationWatch, operationHistory, operationLastKnown, operationChanges}
	return slices.Contains(reads, operation)
}

// operationMemory obtains the memory of one operation on the cluster, for a record whose value has currentBytes.
type operationMemory interface {
	getReservation() *limits.Reservation
	tryReserve(currentBytes int) bool
	// reserve waits. It returns the size of the value for which it has memory, which is at least currentBytes.
	reserve(currentBytes int) (valueBytes int, refusal *problem)
}

// estimatedMemory is the operationMemory that reserves exactly its estimate.
type estimatedMemory struct {
	call        *call
	reservation *limits.Reservation
	estimate    memoryEstimate
}

func (c *call) newOperationMemory(estimate memoryEstimate) estimatedMemory {
	return estimatedMemory{call: c, reservation: c.memory.NewReservation(), estimate: estimate}
}

func (m estimatedMemory) getReservation() *limits.Reservation { return m.reservation }

func (m estimatedMemory) tryReserve(currentBytes int) bool {
	return m.reservation.TryReserve(m.estimate(currentBytes))
}

func (m estimatedMemory) reserve(currentBytes int) (int, *problem) {
	return currentBytes, m.call.reserveMemory(m.reservation, m.estimate(currentBytes))
}

// storeCall is one call of the store. timeout is that of ctx.
type storeCall func(ctx context.Context, timeout time.Duration, limit *records.MemoryLimit) error

// runOperation is the only path from a request to the store. It calls the store once, unless memory runs out when the
// record's size becomes known. The operation then waits outside the store and outside its timeout, and starts again.
// That is safe for a write too, because every write has a request ID or recognizes its own result.
// currentBytes is the expected size of the record's value. The caller releases the reservation of memory.
func (h *handler) runOperation(c *call, operation, key string, memory operationMemory, currentBytes int, callStore storeCall) error {
	timeout := h.timeout
	var unknownOutcome error // of an earlier call
	for {
		valueBytes, refusal := memory.reserve(currentBytes)
		if refusal == nil {
			refusal = h.checkAccess(c, operation, key)
		}
		if refusal != nil {
			return cmp.Or(unknownOutcome, error(refusal))
		}
		limit := &records.MemoryLimit{ValueBytes: valueBytes, TryGrow: memory.tryReserve}
		startedAt := time.Now()
		err := runWatched(c.getCaller(), memory.getReservation(), timeout, limit, callStore)
		if err == nil && !isRead(operation) {
			return nil
		}
		if errors.Is(err, maskstore.ErrOutcomeUnknown) {
			unknownOutcome = err
		}
		// A result can arrive after the token's revocation, and then must disclose nothing.
		if refusal := h.checkAccess(c, operation, key); refusal != nil {
			return cmp.Or(unknownOutcome, error(refusal))
		}
		if err == nil {
			return nil
		}
		if limit.RefusedBytes == 0 {
			return cmp.Or(unknownOutcome, err)
		}
		timeout -= time.Since(startedAt)
		currentBytes = limit.RefusedBytes
	}
}

// runWatched does not use the request's context: a caller that closes only its sending half still
// awaits a read's response, and an interrupted write could take effect late.
func runWatched(
	caller uint64, reservation *limits.Reservation, timeout time.Duration, limit *records.MemoryLimit, callStore storeCall,
) error {
	ctx, cancel := context.WithTimeout(coordinator.WithCaller(context.Background(), caller), timeout)
	defer cancel()
	stopWatching := reservation.WatchOperation(cancel)
	err := callStore(ctx, timeout, limit)
	hasResult := !errors.Is(err, maskstore.ErrUnavailable) && !errors.Is(err, maskstore.ErrOutcomeUnknown)
	stopWatching(hasResult)
	if !hasResult && errors.Is(ctx.Err(), context.Canceled) {
		return fmt.Errorf("the gateway ended the stalled operation early, because others needed its memory: %w", err)
	}
	return err
}

func (h *handler) observeOperation(entry audit.Entry, startedAt time.Time, failure *problem) {
	if outcome := getOutcome(failure); outcome == problemOverloaded.Code || outcome == problemForbidden.Code {
		h.metrics.refusals.WithLabelValues(failure.Code).Inc()
		return
	}
	operation := entry.Operation
	if entry.IsConditional && !isRead(operation) {
		operation += conditionalSuffix
	}
	h.metrics.operations.WithLabelValues(operation, getOutcome(failure)).Inc()
	h.metrics.durations.WithLabelValues(operation).Observe(time.Since(startedAt).Seconds())
	if failure != nil && failure.Code == problemInternal.Code {
		// The error's text goes only to the caller, because it may contain the key.
		h.logger.Error("operation failed with an internal error", "operation", entry.Operation, "record", entry.Record)
	}
}
