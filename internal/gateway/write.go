package gateway

import (
	"context"
	"errors"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/jsonpatch"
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

func (w write) overwritesEntries() bool {
	if w.operation != operationPatch {
		return true
	}
	patch, err := jsonpatch.Parse(w.value)
	return err == nil && records.OverwritesEntries(patch)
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
	timeout, hasRequestID := h.timeout, c.request.Header.Get(requestIDHeader) != ""
	if hasRequestID && (c.conditions.isEmpty() || c.conditions.requiresOnlyExistence()) {
		// If the wait counted toward the timeout, each write could start too late to finish, and delay the next one as long.
		release, refusal := h.writeQueues.acquireTurn(c, w, timeout/2)
		if refusal != nil {
			return version, refusal
		}
		defer release()
	}
	memory, byteCount := h.writeBudget.newReservation(c), writeCopyCount*len(w.value)
	defer memory.release()
	spareMemory := h.spareBudget.newReservation(c)
	defer spareMemory.release()
	if !c.conditions.isEmpty() || hasRequestID {
		byteCount += maskstore.MaxValueBytes // for the current value
	}
	reserve := func() *problem {
		if len(w.value) <= maxSmallBytes && spareMemory.tryAcquire(byteCount) {
			return nil
		}
		return memory.acquire(byteCount)
	}
	if len(w.value) > maxSmallBytes {
		if refusal := reserve(); refusal != nil {
			return version, refusal
		}
		reserve = nil
	}
	failure = h.runOperation(c, &timeout, reserve, func(ctx context.Context, get getFunc) (err error) {
		if c.conditions.isEmpty() {
			version, err = h.writeBlindly(ctx, get, c, w)
		} else {
			version, err = h.writeConditionally(ctx, get, c, w)
		}
		return err
	})
	return version, failure
}

func (h *handler) writeBlindly(ctx context.Context, get getFunc, c *call, w write) (maskstore.Version, error) {
	ctx, lookupVersion := h.identifyRequest(ctx, c, w)
	if !lookupVersion.IsZero() {
		// A write with a request ID reads the current value, so a large one needs its reservation first.
		if _, err := get(ctx, w.key); err != nil && !errors.Is(err, maskstore.ErrNotFound) {
			return maskstore.Version{}, err
		}
	}
	if w.operation == operationDelete {
		return h.store.Delete(ctx, w.key)
	}
	return h.store.Put(ctx, w.key, w.value)
}

// writeConditionally replaces exactly the version that satisfied the conditions. After a
// conflict it evaluates them again, because * or a list may hold for the next version too.
func (h *handler) writeConditionally(ctx context.Context, get getFunc, c *call, w write) (version maskstore.Version, err error) {
	required := c.conditions
	ctx, lookupVersion := h.identifyRequest(ctx, c, w)
	if !required.namesVersion() && w.overwritesEntries() {
		ctx = records.MarkUnversioned(ctx)
	}
	var conflict error
	var refusedVersion maskstore.Version
	for {
		current, err := get(ctx, w.key)
		if err != nil && !errors.Is(err, maskstore.ErrNotFound) {
			return maskstore.Version{}, err
		}
		if failure := required.evaluateForWrite(current.Version, err == nil); failure != nil {
			// The version is replaced, so this writes nothing. It finds out whether another copy of the request replaced it.
			if !lookupVersion.IsZero() && lookupVersion.String() != current.Version.String() {
				if version, err = h.writeIfVersion(ctx, w, lookupVersion); !errors.Is(err, maskstore.ErrConflict) {
					return version, err
				}
			}
			return maskstore.Version{}, failure
		}
		if conflict != nil && w.operation == operationPatch && current.Version == refusedVersion {
			return maskstore.Version{}, conflict // The version was right, so the patch does not apply.
		}
		version, err = h.writeIfVersion(ctx, w, current.Version)
		if !errors.Is(err, maskstore.ErrConflict) {
			return version, err
		}
		conflict, refusedVersion = err, current.Version
	}
}

func (h *handler) writeIfVersion(ctx context.Context, w write, expected maskstore.Version) (maskstore.Version, error) {
	switch w.operation {
	case operationDelete:
		return h.store.DeleteIf(ctx, w.key, expected)
	case operationPatch:
		return h.store.PatchIf(ctx, w.key, expected, w.value)
	}
	return h.store.PutIf(ctx, w.key, expected, w.value)
}
