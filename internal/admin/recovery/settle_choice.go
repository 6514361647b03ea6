package recovery

import (
	"crypto/sha256"
	"errors"
	"math"
	"slices"

	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/repair/verdict"
)

// This file has the administrator's choice for a record that no vote decides.

const (
	// A settlement's counter or sequence is at least firstSettledNumber + generation*generationStep. That exceeds
	// the numbers of clients, of earlier settlements, and of release 0.3.0, which took them from the wall clock.
	firstSettledNumber = 1 << 62
	generationStep     = 1 << 34
	// counterMargin exceeds the writes that only silent members still hold.
	counterMargin = 1 << 20
	// maxPendingCandidateCount of each server's pending versions become candidates, the highest first.
	maxPendingCandidateCount = 4
)

// StoredCandidate is a version that some server claims to hold. Unless IsVouched, a Byzantine server may have
// forged it. That it decrypts proves nothing, because a breached site also has the secrets.
type StoredCandidate struct {
	Version   wire.Version
	Value     []byte // the stored bytes, or nil if no holder supplied them
	IsVouched bool
	// HolderIDs list the version, and CommitterIDs among them claim that a write quorum stored it.
	HolderIDs, CommitterIDs []string

	table    []byte // the encoded request table
	isStable bool
}

// Dispute is a record that needs a choice before all its members can answer for it.
type Dispute struct {
	Record wire.RecordID
	// Candidates has the highest version first, and none below a vouched one.
	Candidates []StoredCandidate
	// HasChanged means that the vouched candidate may have been acknowledged during this run. No other may be chosen.
	HasChanged bool
	// KeepsValue means that there is nothing to choose: Choose returns the value of Current, or a deletion if that is zero.
	KeepsValue bool
	Current    wire.Version
	// IsForged means that every candidate is a proven forgery, and that Record may be no record at all.
	// Choose then only consents to their rejection, and its result is not stored.
	IsForged  bool
	SilentIDs []string
	// UnreadableIDs have read errors in the record's partition, which may hide further candidates. A choice discards those.
	UnreadableIDs []string
}

// writeChoice stores the administrator's choice as a blind write.
func (s *settlement) writeChoice(dispute Dispute) (wire.Version, error) {
	version := s.selectVersion()
	if version.Counter == math.MaxUint64 {
		return version, errors.New("its version counter is exhausted")
	}
	if err := s.requireSuspension(dispute, version); err != nil {
		return version, err
	}
	return s.storeChoice(dispute, version)
}

func (s *settlement) storeChoice(dispute Dispute, version wire.Version) (wire.Version, error) {
	stored, err := s.options.Choose(dispute, version)
	if err != nil {
		return version, err
	}
	version.Digest = sha256.Sum256(stored)
	choice := remote.Copy{Version: version, Value: stored}
	if choice, err = s.chooseWithNewTable(choice, dispute.Candidates); err != nil {
		return version, err
	}
	return choice.Version, s.storeAndActivate(s.record, choice)
}

// chooseWithNewTable makes choice stable, above every rejected version.
func (s *settlement) chooseWithNewTable(choice remote.Copy, candidates []StoredCandidate) (remote.Copy, error) {
	writer := requesttable.Writer{
		Epoch: s.clusterMap.Epoch, NeedsFirstFormat: !s.clusterMap.RequiresRelease8(), Time: s.options.GetWallTime(),
	}
	table := buildSettledTable(candidates, choice.Version, writer)
	choice.Table = table.Encode()
	choice.Version.TableDigest = wire.ComputeTableDigest(choice.Table)
	return s.chooseInNewBallot(s.record, choice, s.exceedsChosenETags)
}

// selectVersion returns a version above every one that a correct member may hold of the record or its
// auxiliary registers. Otherwise a rejected version could later replace the choice and the writes after it.
func (s *settlement) selectVersion() wire.Version {
	highestCounters := make([]uint64, s.GroupSize)
	for _, c := range s.iterateRelatedCopies {
		for member, entry := range c[:s.GroupSize] {
			for _, version := range verdict.ListVersions(entry, 1) {
				highestCounters[member] = max(highestCounters[member], version.Counter)
			}
		}
	}
	slices.Sort(highestCounters)
	counter := max(s.getGenerationNumber(), addSaturated(highestCounters[s.GroupSize-s.Vouch], counterMargin))
	return wire.Version{Counter: counter, UnixNano: max(s.options.GetWallTime().UnixNano(), 1)}
}

// getGenerationNumber returns the lowest counter or sequence for a write in the record's generation.
func (s *settlement) getGenerationNumber() uint64 {
	return firstSettledNumber + s.clusterMap.Recovery.GetGeneration(s.record)*generationStep
}

func addSaturated(a, b uint64) uint64 { return a + min(b, math.MaxUint64-a) }

func (s *settlement) newDispute(candidates []StoredCandidate) Dispute {
	silentIDs := s.selectIDs(func(index int) bool { return s.pages[index] == nil })
	return Dispute{Record: s.record, Candidates: candidates, SilentIDs: silentIDs, UnreadableIDs: s.findUnreadableIDs(s.pages)}
}

// fetchCandidates returns the highest vouched version of id and the listed versions above it, the highest first.
// A lower version is never a right choice, and a liar could go on listing it after a client has replaced it.
func (s *settlement) fetchCandidates(id wire.RecordID) []StoredCandidate {
	c := getCopies(s.pages, id)
	vouched := s.findHighestVouched(c)
	versions := []wire.Version{vouched}
	for _, entry := range c {
		versions = append(versions, verdict.ListVersions(entry, maxPendingCandidateCount)...)
	}
	versions = slices.DeleteFunc(
		versions,
		func(version wire.Version) bool { return version.IsZero() || version.Less(vouched) },
	)
	slices.SortFunc(versions, wire.Version.Compare)
	var candidates []StoredCandidate
	var indexes []int
	for _, version := range slices.Backward(slices.Compact(versions)) {
		indexes, candidates = append(indexes, len(candidates)), append(candidates, s.newCandidate(id, version))
	}
	// RunEach fails only when env stops.
	_ = task.RunEach(task.NewSemaphore(s.env, len(indexes)), indexes, func(index int) error {
		fetched, _ := s.fetchCopy(c, id, candidates[index].Version)
		candidates[index].Value = fetched.Value
		candidates[index].table = fetched.Table
		return nil
	})
	return candidates
}

// newCandidate describes a version of id, without its value.
func (s *settlement) newCandidate(id wire.RecordID, version wire.Version) StoredCandidate {
	c := getCopies(s.pages, id)
	isHolder := func(index int) bool { return c.lists(index, version) }
	return StoredCandidate{
		Version: version, IsVouched: s.hasCorrectVoter(isHolder), HolderIDs: s.selectIDs(isHolder),
		CommitterIDs: s.selectIDs(func(index int) bool { return c.hasCommitted(index, version) }),
		isStable:     s.isKnownStable(c, version),
	}
}
