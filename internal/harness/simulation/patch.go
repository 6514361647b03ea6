package simulation

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/task"
)

// The counts of the patches.
const (
	CountPatchSeeds     = "seeds: with patches"
	CountPatches        = "operations: patches"
	CountRefusedPatches = "operations: refused patches"
	CountCarriedPatches = "operations: patches decided by another caller's write"
	CountUnknownPatches = "operations: patches stopped by a generation"
)

// The refusals of a simulated patch.
const (
	refusalAbsent = iota + 1
	refusalFailedTest
)

// patchResult is the outcome of a Patch. Version is zero if the caller has refused the patch without a write.
type patchResult struct {
	Version wire.Version
	Refusal uint16
}

// patchCall is one Patch. The patch is its index in the record's patches.
type patchCall struct {
	*queuedCall
	// isRefused is the patch's test, on a hash of everything that the record then contains.
	isRefused func(state uint64) bool
	// paddingBytes follow the index in the patch.
	paddingBytes int
	// isNeverRepeated ends a call with a repetition after its first copy.
	isNeverRepeated bool

	lastRefusal uint16 // of the last document to which the caller itself applied the patch
	// startedAt and endedAt count the history's events. endedAt is 0 unless the call has a result.
	startedAt, endedAt int64
	abandonedAt        int64 // likewise, when the call ended without a result
	result             patchResult
	isWithoutEffect    bool // the call has returned ErrUnavailable
}

// batch is the value that one proposal computes.
type batch struct {
	proposer      *patchCall
	base, version wire.Version
	exists        bool
	state         uint64
	calls         []*patchCall
	refusals      []uint16 // parallel to calls
}

func (h *host) newPatchCall(r *record) *patchCall {
	return &patchCall{queuedCall: h.newQueuedUpdate(r), isRefused: func(uint64) bool { return false }}
}

// start begins the call. A timeout of 0 means none.
func (c *patchCall) start(timeout time.Duration) *patchCall {
	if timeout > 0 {
		c.deadline = c.host.Now() + timeout
	}
	c.host.Go(c.run)
	return c
}

func (c *patchCall) run() {
	s, r := c.host.sim, c.record
	index := len(r.patches)
	s.tracef("%s starts patch %d of %v", c.host.name, index, r)
	r.historyClock++
	r.patches, c.startedAt = append(r.patches, c), r.historyClock
	patch := append(binary.BigEndian.AppendUint32(nil, uint32(index)), make([]byte, c.paddingBytes)...)
	result, err := c.runCopies(patch)
	if c.host.err != nil {
		return
	}
	s.tracef("%s ends patch %d of %v with %+v: %v", c.host.name, index, r, result, err)
	c.isWithoutEffect = errors.Is(err, register.ErrUnavailable)
	switch {
	case err == nil:
		r.historyClock++
		c.result, c.endedAt = result, r.historyClock
		s.counts[map[bool]string{true: CountPatches, false: CountRefusedPatches}[result.Refusal == 0]]++
	case isInterruption(err):
		r.historyClock++
		c.abandonedAt = r.historyClock
	case c.isStoppedByGeneration(err):
		s.counts[CountUnknownPatches]++
	default:
		s.reportViolation(ViolationFailure, "patch %d of %v by %s has an unexplained outcome: %v", index, r, c.host.name, err)
	}
	c.progress.isDone, c.progress.version, c.progress.err = true, result.Version, err
	if c.progress.onDone != nil {
		c.progress.onDone()
	}
}

// runCopies repeats a patch that has a caller's ID, once, if its first copy is interrupted.
func (c *patchCall) runCopies(patch []byte) (patchResult, error) {
	if c.repetition == nil {
		return c.runPatch(patch)
	}
	c.repetition.startedAt = c.startedAt
	result, err := c.runPatch(patch)
	if !isInterruption(err) || c.isNeverRepeated || c.host.err != nil || c.host.sim.getGeneration(c.record) != 0 {
		return result, err
	}
	c.hasCrashed = false
	c.deadline = task.NoDeadline
	if result, err = c.runPatch(patch); err != nil {
		err = register.SetOutcome(register.ErrOutcomeUnknown, err) // The first copy may still take effect.
	}
	return result, err
}

func (c *patchCall) newBatch(current register.ReadResult) *batch {
	return &batch{proposer: c, base: current.Version, exists: c.record.existsAt(current.Version), state: xxh3.Hash(current.Value)}
}

func (b *batch) applyPatch(patch []byte) (refusal uint16) {
	call, next := b.proposer.record.patches[binary.BigEndian.Uint32(patch)], xxh3.HashSeed(patch, b.state)
	switch {
	case !b.exists:
		refusal = refusalAbsent
	case call.isRefused(next):
		refusal = refusalFailedTest
	default:
		b.state = next
	}
	if call == b.proposer {
		call.lastRefusal = refusal
	}
	b.calls, b.refusals = append(b.calls, call), append(b.refusals, refusal)
	return refusal
}

func (b *batch) sealValue(successor wire.Version) []byte {
	r := b.proposer.record
	value := b.proposer.host.sim.createValue(r, b.proposer.valueBytes)
	copy(value, "doc")
	if !b.exists {
		copy(value, tombstonePrefix)
	}
	b.version = successor
	b.version.Digest = sha256.Sum256(value)
	r.batches = append(r.batches, b)
	return value
}

// checkPatches requires that each patch has the one effect that its call reported. It adds each batch that took effect
// to the history, as one conditional write that lies within all of its patches' calls. That implies their linearizability.
func (s *simulation) checkPatches(r *record) {
	deciders := map[*patchCall]*batch{}
	latestStarts := map[wire.Version]int64{} // of the patches in each batch, and in the batches that directly precede it
	for _, b := range r.batches {
		_, isPublished := r.findValue(b.version)
		if !isPublished && !r.hasTakenEffect(b.version) && !slices.ContainsFunc(r.patches, func(c *patchCall) bool { return c.result.Version == b.version }) {
			continue
		}
		entry := &access{kind: kindConditionalWrite, version: b.version, expected: b.base, endedAt: math.MaxInt64}
		for index, c := range b.calls {
			expected := patchResult{Version: b.version, Refusal: b.refusals[index]}
			if deciders[c] != nil || c.isWithoutEffect || c.endedAt != 0 && c.result != expected {
				s.reportViolation(ViolationNotLinearizable, "patch %d of %v has the outcome %+v, but it has another or its call returned %+v and %v",
					slices.Index(r.patches, c), r, expected, c.result, c.progress.err)
			}
			if c.abandonedAt != 0 && c.abandonedAt < max(entry.startedAt, latestStarts[b.base]) {
				s.reportViolation(ViolationNotLinearizable, "%v of %v applies a failed patch after one that began later", b.version, r)
			}
			deciders[c], entry.startedAt = b, max(entry.startedAt, c.startedAt)
			if c.endedAt != 0 {
				entry.endedAt = min(entry.endedAt, c.endedAt)
			}
		}
		latestStarts[b.version] = max(entry.startedAt, latestStarts[b.base])
		if entry.endedAt < entry.startedAt {
			s.reportViolation(ViolationNotLinearizable, "%v of %v has a patch that began after another had ended", b.version, r)
		}
		if entry.endedAt == math.MaxInt64 {
			entry.endedAt = 0
		}
		r.history = append(r.history, entry)
	}
	for index, c := range r.patches {
		// A caller that refuses its patch alone has read the value on which it failed, and that read is in the history.
		isRefusedAlone := c.result.Version.IsZero() && c.result.Refusal != 0 && c.result.Refusal == c.lastRefusal
		switch decider := deciders[c]; {
		case c.endedAt != 0 && decider == nil && !isRefusedAlone:
			s.reportViolation(ViolationNotLinearizable, "patch %d of %v returned %+v, which no write decided", index, r, c.result)
		case decider != nil && decider.proposer != c:
			s.counts[CountCarriedPatches]++
		}
	}
}
