package gateway

import (
	"context"
	"strings"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/gateway/limits"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// read is the read of one record.
type read struct {
	operation, key string
	omitsValue     bool
	allowsSubset   bool              // return a list whose only incomplete marks say that it is a subset
	version        maskstore.Version // unless zero, an earlier version to read
}

// readResult is a record as the gateway may disclose it.
type readResult struct {
	maskstore.Record
	valueBytes   int  // also if Value is omitted
	isIncomplete bool // the caller has allowed an incomplete list, and the response must say that this is one
	listTypes    envelope.ListTypes
	provenance   string            // see records.Metadata
	isAbsent     bool              // Such a list may have been deleted. It reads as empty, because a 404 would hide its gap.
	freshness    records.Freshness // only of operationLastKnown
}

// formatETag returns the ETag that the conditions of a write match.
func (r readResult) formatETag() string {
	if r.isAbsent {
		return formatAbsenceETag(r.Version)
	}
	return formatETag(r.Version)
}

// runRead reads one record, and evaluates the call's conditions on it. It discloses nothing, not even absence,
// unless the audit entry was written. Afterwards memory is reserved only for a value above maxSmallReadBytes.
func (h *handler) runRead(c *call, r read, memory operationMemory) (record readResult, failure *problem) {
	entry := h.newAuditEntry(c, r.operation, r.key)
	defer func(startedAt time.Time) { h.observeOperation(entry, startedAt, failure) }(time.Now())
	if h.auditLog.CheckBlocked() != nil {
		return readResult{}, newAuditProblem()
	}
	needsValue := func(metadata records.Metadata) bool {
		needsProvenance := r.allowsSubset && metadata.IsIncomplete // Cached metadata lacks it.
		return needsProvenance || (!r.omitsValue && c.checkReadResult(r, metadata) == nil)
	}
	callStore := func(ctx context.Context, _ time.Duration, limit *records.MemoryLimit) (err error) {
		var metadata records.Metadata
		var value []byte
		var found records.Record
		switch {
		case r.operation == operationLastKnown:
			found, record.freshness, err = h.store.ReadLastKnown(ctx, r.key, limit)
			metadata, value = found.GetMetadata(), found.Value
		case r.version.IsZero():
			metadata, value, err = h.store.ReadIfNeeded(ctx, r.key, limit, needsValue)
		default:
			found, err = h.store.ReadArchivedVersion(ctx, r.key, r.version, limit)
			metadata, value = found.GetMetadata(), found.Value
		}
		if err != nil {
			return err
		}
		record.Version = metadata.Version
		record.provenance = metadata.Provenance
		if failure := c.checkReadResult(r, metadata); failure != nil {
			return failure
		}
		record.Writer = metadata.Writer
		record.valueBytes = metadata.ValueBytes
		record.isIncomplete = metadata.IsIncomplete
		record.listTypes = metadata.ListTypes
		record.isAbsent = !metadata.Exists
		if !r.omitsValue {
			record.Value = value
		}
		return nil
	}
	failure = convertError(h.runOperation(c, r.operation, r.key, memory, 0, callStore))
	// The value stays reserved while it waits for the audit log, so that a blocked log stops further reads.
	reservation := memory.getReservation()
	reservation.Shrink(len(record.Value))
	if h.auditLog.Append(c.getConnectionContext(), addResult(entry, record.Version, failure)) != nil {
		record = readResult{}
		failure = newAuditProblem()
	}
	if len(record.Value) <= maxSmallReadBytes || reservation.Amount().Class == limits.SmallOperation {
		reservation.Release()
	}
	return record, failure
}

func (c *call) allowsIncomplete() bool {
	return strings.EqualFold(c.request.Header.Get(allowIncompleteHeader), "true")
}

// checkReadResult returns the response for a version that r cannot return. A 404 takes precedence over conditions; see RFC 9110, section 13.2.1.
func (c *call) checkReadResult(r read, metadata records.Metadata) *problem {
	allowsIncomplete := r.operation == operationList || c.allowsIncomplete()
	if r.allowsSubset && metadata.IsIncomplete && !allowsIncomplete {
		allowsIncomplete = provenance.Decode(envelope.Plaintext{Provenance: []byte(metadata.Provenance)}).IsSubset()
	}
	switch {
	case metadata.IsIncomplete && !allowsIncomplete:
		return convertError(maskstore.ErrIncomplete)
	case !metadata.IsIncomplete && !metadata.Exists:
		return convertError(maskstore.ErrNotFound)
	}
	return c.conditions.evaluate(metadata.Version, metadata.Exists, problemNotModified)
}
