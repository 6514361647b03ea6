package repair

import (
	"crypto/sha256"
	"errors"
	"math"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/task"
)

// This file has the administrator's choice for a record that no vote decides.

const (
	// maxCounterLead is how far above the (b+1)th highest counter a reported one may be and still be
	// exceeded. Without a limit, one Byzantine member could use up a record's counters.
	maxCounterLead = 1 << 32
	// counterMargin also exceeds the writes that only silent members still hold.
	counterMargin = 1 << 20
	// maxPendingCandidateCount of each server's pending versions become candidates, the highest first.
	maxPendingCandidateCount = 4
)

// Candidate is a version that some server claims to hold. Unless IsVouched, a Byzantine server may have
// forged it. That it decrypts proves nothing, because a breached site also has the secrets.
type Candidate struct {
	Version   wire.Version
	Value     []byte // the stored bytes, or nil if no holder supplied them
	IsVouched bool
	// HolderIDs list the version, and CommitterIDs among them claim that a write quorum stored it.
	HolderIDs, CommitterIDs []string
}

// Dispute is a record that needs a choice before all its members can answer for it.
type Dispute struct {
	Record wire.RecordID
	// Candidates has the highest version first, and none below a vouched one.
	Candidates []Candidate
	// IsValueKnown means that the record is in service, but that its conditional writes are not. The candidates
	// are then among its Current version and the values that an interrupted conditional write proposed.
	IsValueKnown bool
	Current      wire.Version
	// IsForged means that every candidate is a proven forgery, and that Record may be no record at all.
	// Choose then only consents to their rejection, and its result is not stored.
	IsForged  bool
	SilentIDs []string
}

// writeChoice stores the administrator's choice as a blind write.
func (s *settlement) writeChoice() (wire.Version, error) {
	version, err := s.selectVersion()
	if err != nil {
		return version, err
	}
	if version.Counter == math.MaxUint64 {
		return version, errors.New("its version counter is exhausted")
	}
	return s.storeChoice(s.newDispute(s.fetchCandidates(s.record)), version)
}

func (s *settlement) storeChoice(dispute Dispute, version wire.Version) (wire.Version, error) {
	stored, err := s.options.Choose(dispute, version)
	if err != nil {
		return version, err
	}
	version.Digest = sha256.Sum256(stored)
	return version, s.storeAndActivate(s.record, version, stored)
}

// selectVersion returns a version above every one that a correct member may hold of the record or its
// auxiliary registers. Otherwise a rejected version could later replace the choice and the writes after it.
//
// A Byzantine member can raise the result to the limit, and so put it just beyond the limit of a later settlement
// that hears it from too few members. The limit therefore also rises with the wall clock.
func (s *settlement) selectVersion() (wire.Version, error) {
	if err := s.listRelatedIDs(); err != nil {
		return wire.Version{}, err
	}
	var counters []uint64
	highestCounters := make([]uint64, len(s.servers))
	for _, c := range s.iterateRelatedCopies {
		for index, entry := range c {
			for _, version := range listVersions(entry, math.MaxInt) {
				counters = append(counters, version.Counter)
				highestCounters[index] = max(highestCounters[index], version.Counter)
			}
		}
	}
	highestCounters = slices.Sorted(slices.Values(highestCounters[:s.GroupSize]))
	unixNano, highest := max(s.options.GetWallTime().UnixNano(), 1), highestCounters[s.GroupSize-s.Vouch]
	limit := max(addSaturated(highest, maxCounterLead), uint64(unixNano))
	for _, counter := range counters {
		if counter <= limit {
			highest = max(highest, counter)
		}
	}
	if s.judgeVersion(getCopies(s.pages, s.record), wire.MaxVersion) != VerdictCurrent {
		highest = limit // With too few sources, even an earlier settlement may have gone unreported.
	}
	return wire.Version{Counter: addSaturated(highest, counterMargin), UnixNano: unixNano}, nil
}

func addSaturated(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }

// listVersions returns the nonzero committed version of entry, and its highest pendingCount pending versions.
func listVersions(entry *wire.ListEntry, pendingCount int) []wire.Version {
	if entry == nil {
		return nil
	}
	versions := append([]wire.Version{entry.Committed}, entry.Pending[max(0, len(entry.Pending)-pendingCount):]...)
	return slices.DeleteFunc(versions, wire.Version.IsZero)
}

func (s *settlement) newDispute(candidates []Candidate) Dispute {
	silentIDs := s.selectIDs(func(index int) bool { return s.pages[index] == nil })
	return Dispute{Record: s.record, Candidates: candidates, SilentIDs: silentIDs}
}

// fetchCandidates returns the highest vouched version of id and the listed versions above it, the highest first.
// A lower version is never a right choice, and a liar could go on listing it after a client has replaced it.
func (s *settlement) fetchCandidates(id wire.RecordID) []Candidate {
	c := getCopies(s.pages, id)
	vouched := s.findHighestVouched(c)
	versions := []wire.Version{vouched}
	for _, entry := range c {
		versions = append(versions, listVersions(entry, maxPendingCandidateCount)...)
	}
	versions = slices.DeleteFunc(
		versions,
		func(version wire.Version) bool { return version.IsZero() || version.Less(vouched) },
	)
	slices.SortFunc(versions, wire.Version.Compare)
	var candidates []Candidate
	var indexes []int
	for _, version := range slices.Backward(slices.Compact(versions)) {
		indexes, candidates = append(indexes, len(candidates)), append(candidates, s.newCandidate(id, version))
	}
	// RunEach fails only when env stops.
	_ = task.RunEach(task.NewSemaphore(s.env, len(indexes)), indexes, func(index int) error {
		candidates[index].Value, _ = s.fetchCopy(c, id, candidates[index].Version)
		return nil
	})
	return candidates
}

// newCandidate describes a version of id, without its value.
func (s *settlement) newCandidate(id wire.RecordID, version wire.Version) Candidate {
	c := getCopies(s.pages, id)
	isHolder := func(index int) bool { return c.lists(index, version) }
	return Candidate{
		Version: version, IsVouched: s.hasCorrectVoter(isHolder), HolderIDs: s.selectIDs(isHolder),
		CommitterIDs: s.selectIDs(func(index int) bool { return c.hasCommitted(index, version) }),
	}
}
