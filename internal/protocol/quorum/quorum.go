// Package quorum computes the thresholds of a masking quorum system.
package quorum

import (
	"fmt"
	"math/bits"
	"time"
)

// MaxGroupSize is the number of members that a Set can hold.
const MaxGroupSize = 64

// AckWindow is how long after a request was sent its reply still proves that a server holds a version,
// unless the round trip is long. Catch-up waits longer than this, so an acknowledgement from before
// a restart cannot complete a write that the catch-up missed.
const AckWindow = 2 * time.Second

// EvidenceWindow is how long after a request was sent its reply still supports a read's result, a write-back
// or an accusation. A recovery that may lose writes waits longer than this, so no client combines
// replies from before the loss with later ones.
const EvidenceWindow = 10 * time.Second

// Thresholds are the reply counts for one group.
type Thresholds struct {
	Faults      int // b: Byzantine members that are masked
	GroupSize   int // n
	WriteQuorum int // q: any two write quorums share 2b+1 members
	Vouch       int // b+1: includes a correct member
	Exclusion   int // x: includes a correct member of any write quorum
}

// NewThresholds returns the thresholds for a group of groupSize members of which faults may be Byzantine.
func NewThresholds(faults, groupSize int) (Thresholds, error) {
	if faults < 0 || faults > (MaxGroupSize-1)/4 {
		return Thresholds{}, fmt.Errorf("faults is %d, expected 0 to %d", faults, (MaxGroupSize-1)/4)
	}
	if groupSize < 4*faults+1 || groupSize > MaxGroupSize {
		return Thresholds{}, fmt.Errorf("group size is %d, expected %d to %d for faults=%d", groupSize, 4*faults+1, MaxGroupSize, faults)
	}
	writeQuorum := (groupSize + 2*faults + 2) / 2
	return Thresholds{
		Faults:      faults,
		GroupSize:   groupSize,
		WriteQuorum: writeQuorum,
		Vouch:       faults + 1,
		Exclusion:   groupSize - writeQuorum + faults + 1,
	}, nil
}

// GetRecoveryExclusion returns the number of members that must exclude a version when some of them have restarted:
// x+1, because one of those may run on an old disk. A group of one has only itself to ask.
func (t Thresholds) GetRecoveryExclusion() int { return min(t.Exclusion+1, t.GroupSize) }

// HasEnoughSources reports whether that many active and recovering members include a correct,
// up-to-date member of every write quorum. An incomplete member is never a source.
func (t Thresholds) HasEnoughSources(activeCount, recoveringCount int) bool {
	return activeCount >= t.Exclusion || activeCount+recoveringCount >= t.GetRecoveryExclusion()
}

// CanStall reports whether a group of this size can stay out of service for good within the fault model.
// After n-q members have lost their data and another has joined, q-1 remain, and a restart needs x+1 of them.
// A group with Faults = 0 promises no progress after a loss.
func (t Thresholds) CanStall() bool { return t.Faults > 0 && t.WriteQuorum < t.Exclusion+2 }

// Set is a set of group members, by index. Adding a member twice counts once.
type Set uint64

// Add inserts member.
func (s *Set) Add(member int) { *s |= 1 << member }

// Remove deletes member.
func (s *Set) Remove(member int) { *s &^= 1 << member }

// Contains reports whether member is in the set.
func (s Set) Contains(member int) bool { return s&(1<<member) != 0 }

// Len returns the number of members.
func (s Set) Len() int { return bits.OnesCount64(uint64(s)) }

// All iterates over the members in ascending order.
func (s Set) All(yield func(member int) bool) {
	for s != 0 && yield(bits.TrailingZeros64(uint64(s))) {
		s &= s - 1
	}
}
