package proposer

import (
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Request describes one write. An unconditional request without an ID is a plain write.
type Request struct {
	Record wire.RecordID
	// ID, unless 0, is shared by all copies of the request, of which at most one takes effect. It must look random.
	ID uint64
	// AliasIDs are the IDs of the copies that spell the request in another way. A request that can join a batch has at most one.
	AliasIDs []uint64
	// TablesBeginAt, unless zero, is the time before which a copy may have taken effect without an entry.
	TablesBeginAt time.Time

	// Tag, unless 0, marks the entry of a conditional request without an ID; see requesttable.AddTag.
	Tag uint64
	// ReportTag is required with a Tag. Before each call of Change, it is told whether the base's table has that tag.
	ReportTag func(isFound bool)

	// IsUnconditional replaces any version, and starts a new chain. Change then gets no current value,
	// and must return one.
	IsUnconditional bool
	// ReadsBase gives the Change of an unconditional request the value that it replaces, so that the new value can keep
	// a part of it. Change gets no value for a version that never takes effect.
	ReadsBase bool
	// Expected, unless zero, is the one ETag that the request may replace. Change is called only for that ETag.
	// Change itself tests any other condition.
	Expected wire.Version
	// ExpectsNoRecord makes a zero Expected count too, as the ETag of a record that was never written.
	ExpectsNoRecord bool
	Change          Change
	// StoredBytes is the size of the result of Change, if that is known in advance.
	StoredBytes int

	// Guard, unless nil, is called after each Prepare in whose ballot the call would send its value, and before each
	// announcement. An error ends the write. So the request never follows a write that began after Guard began to fail.
	Guard func() error

	// Patch, unless nil, is the request in the form that Batcher.ApplyPatches takes. Such a request has no condition.
	Patch []byte
	// Batcher, unless nil, lets a patch or an unconditional request share a version with others.
	Batcher Batcher

	// NeedsStableBase passes Change only versions that a read could have returned. That can cost
	// a round trip under contention, and is for a Change that shows its argument to the application.
	// Write returns an error of such a Change only after an empty ballot, unless it wraps register.ErrUnavailable.
	// If that ballot fails, Write discards the error and calls Change again.
	NeedsStableBase bool
	// IsErrorFinal, with NeedsStableBase, prevents that further call. Write repeats only the empty ballot, and
	// returns register.ErrUnavailable if the value that Change has seen is replaced first.
	IsErrorFinal bool
	// RaisesHorizon makes the outcome of every earlier request unknown unless the request table has its entry.
	// A restore sets it after a recovery that may have lost entries.
	RaisesHorizon bool
	// RestoredRequests are those whose effects the new value may contain. None of them is evaluated again.
	RestoredRequests []requesttable.Request
	// FinishedRequests, unless nil, is shared by the calls of one client, which remove each other's entries once they have ended.
	FinishedRequests *requesttable.FinishedRequests
	// TableCapacity, unless zero, replaces requesttable.DefaultCapacity.
	TableCapacity requesttable.Capacity
}

// Change evaluates a request on current, whose Version is an ETag and whose Value it may overwrite.
// slot is the ETag of the new value, without its digest.
//
// Write calls Change again only once the previous result can never take effect. An error ends the write,
// except as Request.NeedsStableBase describes.
type Change func(current register.ReadResult, slot wire.Version) (Effect, error)

// Effect is the result of a Change.
type Effect struct {
	// Stored is the value, encrypted for the slot. If it is nil, the record keeps its value and ETag.
	Stored []byte
	// Outcome is Applied, Conflict or a refusal.
	Outcome requesttable.Outcome
}

// Result is the outcome of a request, which is the same for all its copies.
type Result struct {
	Outcome requesttable.Outcome
	// ETag is that of the written value or, after a conflict or a refusal, of the value that caused it. If
	// it comes from another call's entry in the request table, it has only the first 8 bytes of its digest.
	// A request with an ID that is Replaced gets the ETag of its replacement, which the application must not use.
	// If the entry has been evicted, ETag is zero after a success, and otherwise the current one.
	ETag wire.Version
}

func (r *Request) isPlain() bool { return r.IsUnconditional && r.ID == 0 }

func (r *Request) needsBaseValue() bool { return !r.IsUnconditional || r.ReadsBase }

// isAnchored reports whether every call for the request knows an anchor that is valid for all its copies.
func (r *Request) isAnchored() bool { return r.ID == 0 || r.expectsOneETag() }

// needsRetention reports whether the request's ID must stay in the table if its entry is evicted early.
func (r *Request) needsRetention() bool { return !r.isAnchored() || r.Tag != 0 }

func (r *Request) expectsOneETag() bool { return r.ExpectsNoRecord || !r.Expected.IsZero() }
