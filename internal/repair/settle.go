package repair

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
)

const (
	// maxCounterLead is how far above the (b+1)th highest counter a reported one may be and still be
	// exceeded. Without a limit, one Byzantine member could use up a record's counters.
	maxCounterLead = 1 << 32
	// counterMargin also exceeds the writes that only silent members still hold.
	counterMargin = 1 << 20
	// maxPendingCandidateCount of each server's pending versions become candidates, the highest first.
	maxPendingCandidateCount = 4
	maxConcurrentSettleCount = 16
	// relatedIDCount consecutive, aligned IDs include a record's and those of its auxiliary registers.
	relatedIDCount = 16
	// minFenceCounter is above the slot that follows an absent record.
	minFenceCounter = 2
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

// Dispute is a record that needs a new write before all its members can answer for it.
type Dispute struct {
	Record     wire.RecordID
	Candidates []Candidate // the highest version first
	// IsValueKnown means that only auxiliary registers of the record are undecided.
	// The one candidate is then the current version. There is none if the record is absent.
	IsValueKnown bool
	SilentIDs    []string
}

// SettleOptions are the arguments of Settle. The functions do not block.
type SettleOptions struct {
	// Choose returns the value that the administrator picks, encrypted for version, which has no digest yet.
	// If it returns an error, the record stays undecided.
	Choose func(dispute Dispute, version wire.Version) (stored []byte, err error)
	// ReportVersion receives each record that was settled or that a vote decided, with its version.
	ReportVersion func(wire.RecordID, wire.Version)
	GetWallTime   func() time.Time
}

// Settle decides undecided records. Each of ids names a record or one of its auxiliary registers.
//
// Where a vote decides, Settle only brings the abstaining members up to date. Otherwise it stores
// the administrator's choice as a new write. It never stores a candidate under that candidate's own version.
func Settle(env remote.Environment, ids []wire.RecordID, options SettleOptions) error {
	s := startSurvey(env, nil)
	var partitions []uint32
	var sequences [][]wire.RecordID // IDs that may belong to one record are settled one after another
	for _, id := range slices.Compact(slices.SortedFunc(slices.Values(ids), wire.RecordID.Compare)) {
		if last := len(sequences) - 1; last >= 0 && getFirstRelatedID(sequences[last][0]) == getFirstRelatedID(id) {
			sequences[last] = append(sequences[last], id)
		} else {
			partitions, sequences = append(partitions, s.clusterMap.GetPartition(id)), append(sequences, []wire.RecordID{id})
		}
	}
	s.waitForEarlierWrites(partitions)
	var failures []error
	err := task.RunEach(task.NewSemaphore(env, maxConcurrentSettleCount), sequences, func(sequence []wire.RecordID) error {
		for _, id := range sequence {
			group, err := s.getGroup(s.clusterMap.GetPartition(id))
			if err == nil {
				err = (&settlement{groupSurvey: group, options: options, record: id}).run()
			}
			if err != nil {
				failures = append(failures, fmt.Errorf("record %s is not settled: %w", id, err))
				break
			}
		}
		return nil
	})
	return errors.Join(append(failures, err)...)
}

func getFirstRelatedID(id wire.RecordID) wire.RecordID {
	id[len(id)-1] &^= relatedIDCount - 1
	return id
}

// settlement is the settling of one record and its auxiliary registers.
type settlement struct {
	*groupSurvey
	options SettleOptions
	record  wire.RecordID
	pages   []*wire.Reply // cover the record and its auxiliary registers
}

func (s *settlement) run() error {
	if err := s.listRelatedIDs(); err != nil {
		return err
	}
	s.record = s.findOwner()
	version, undecidedRegisters, err := s.settleRecord()
	if err != nil {
		return err
	}
	for _, id := range undecidedRegisters {
		fence := conditional.NewFence(s.record, id, version.Counter)
		if err := s.storeAndActivate(id, fence.Version, fence.Value); err != nil {
			return err
		}
	}
	s.options.ReportVersion(s.record, version)
	return nil
}

// settleRecord makes the record stable at a version whose counter can fence undecidedRegisters.
//
// If that takes a rewrite of a record that is in service, the rewrite would replace a concurrent write with the
// current counter. All such writes began before the vote ended. So it waits for their timeouts, and votes again.
func (s *settlement) settleRecord() (version wire.Version, undecidedRegisters []wire.RecordID, err error) {
	var awaitedCounter *uint64
	for {
		if undecidedRegisters, err = s.findUndecidedRegisters(); err != nil {
			return version, nil, err
		}
		version, err = s.decideByVote(s.record)
		needsRewrite := func(id wire.RecordID) bool { return !conditional.CanFence(s.record, id, version.Counter) }
		// If a recovery has lost writes of the record, a register may hold a slot that the fence would not close.
		mayBeAhead := func(id wire.RecordID) bool {
			return s.judgeVersion(getCopies(s.pages, id), wire.Version{Counter: addSaturated(max(version.Counter, 1), 1)}) == VerdictUndecided
		}
		switch {
		case errors.Is(err, errUndecided), err == nil && slices.ContainsFunc(undecidedRegisters, mayBeAhead):
			version, err = s.writeChoice(version, false)
			return version, undecidedRegisters, err
		case err != nil, !slices.ContainsFunc(undecidedRegisters, needsRewrite):
			return version, undecidedRegisters, err
		case awaitedCounter == nil || *awaitedCounter != version.Counter:
			awaitedCounter = new(version.Counter)
			task.Sleep(s.env, evidenceExpiryDelay)
		default:
			if version, err = s.writeChoice(version, true); err != nil || version.Counter >= minFenceCounter {
				return version, undecidedRegisters, err
			}
		}
	}
}

// findUndecidedRegisters returns both auxiliary registers of each pair of which no vote decides one.
// With a fence on the accepted register alone, a proposer would begin new rounds for ever.
func (s *settlement) findUndecidedRegisters() (undecided []wire.RecordID, err error) {
	related := conditional.ListRelatedIDs(s.record)
	for pair := range slices.Chunk(related[:], 2) {
		for _, id := range pair {
			if err == nil && s.hasAbstainer(id) {
				_, err = s.decideByVote(id)
			}
		}
		if errors.Is(err, errUndecided) {
			undecided, err = append(undecided, pair...), nil
		}
	}
	return undecided, err
}

// findOwner returns the record of which s.record is an auxiliary register, or else s.record.
// Only a vouched version is evidence of that, because anyone can list a version with a ballot.
func (s *settlement) findOwner() wire.RecordID {
	related := conditional.ListRelatedIDs(s.record)
	for id, c := range s.iterateRelatedCopies {
		if version := s.findHighestVouched(c); !version.IsZero() && slices.Contains(related[:], conditional.GetRecordID(id, version)) {
			return conditional.GetRecordID(id, version)
		}
	}
	return s.record
}

func (s *settlement) listRelatedIDs() error {
	s.pages = s.listPages(getFirstRelatedID(s.record), relatedIDCount, nil)
	c := getCopies(s.pages, s.record)
	if memberIDs := s.selectIDs(func(index int) bool { return index < s.GroupSize && c[index] != nil }); len(memberIDs) < s.WriteQuorum {
		return fmt.Errorf("%w: %d members answered, expected at least %d", errNoWriteQuorum, len(memberIDs), s.WriteQuorum)
	}
	return nil
}

// iterateRelatedCopies iterates over the IDs that may be the record's or its auxiliary registers'.
func (s *settlement) iterateRelatedCopies(yield func(wire.RecordID, copies) bool) {
	id := getFirstRelatedID(s.record)
	for range relatedIDCount {
		if !yield(id, getCopies(s.pages, id)) {
			return
		}
		id = getNextRecordID(id)
	}
}

// hasAbstainer reports whether a member whose partition is active lists id as undecided.
func (s *settlement) hasAbstainer(id wire.RecordID) bool {
	for index, entry := range getCopies(s.pages, id) {
		if entry != nil && entry.State != wire.StateActive && s.pages[index].State == wire.StateActive {
			return true
		}
	}
	return false
}

// decideByVote activates id, and returns its version, if a read or the listings exclude every higher one.
// Otherwise it returns errUndecided.
func (s *settlement) decideByVote(id wire.RecordID) (wire.Version, error) {
	catchUp := newCatchUpRule(s.clusterMap, s.partition, noMember)
	catchUp.RecoveringSources = true
	result, readErr := s.env.Read(id, register.ReadOptions{CatchUp: &catchUp, Map: s.clusterMap.ID()}, remote.CallTimeout)
	if err := s.listRelatedIDs(); err != nil {
		return wire.Version{}, err
	}
	c := getCopies(s.pages, id)
	vouched := s.findHighestVouched(c)
	if readErr != nil && s.judgeVersion(c, vouched) != VerdictCurrent {
		return wire.Version{}, errUndecided
	}
	// As in a catch-up, recovering sources never exclude a vouched version.
	if result.Version.Less(vouched) {
		if value, hasValue := s.fetchCopy(c, id, vouched); hasValue {
			result.Version, result.Value = vouched, value
		} else if readErr != nil {
			return wire.Version{}, errUndecided
		}
	}
	return result.Version, s.storeAndActivate(id, result.Version, result.Value)
}

// writeChoice stores the administrator's choice. If isDecided, current is the record's version.
func (s *settlement) writeChoice(current wire.Version, isDecided bool) (version wire.Version, err error) {
	if isDecided {
		// The lowest version with the next counter, so that a client's later write replaces it.
		version = wire.Version{Counter: addSaturated(current.Counter, 1), UnixNano: 1}
	} else if version, err = s.selectVersion(); err != nil {
		return version, err
	}
	if version.Counter == math.MaxUint64 {
		return version, errors.New("its version counter is exhausted")
	}
	stored, err := s.options.Choose(s.describeDispute(current, isDecided), version)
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
				counters, highestCounters[index] = append(counters, version.Counter), max(highestCounters[index], version.Counter)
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

func (s *settlement) describeDispute(current wire.Version, isDecided bool) Dispute {
	c := getCopies(s.pages, s.record)
	versions := []wire.Version{current}
	if !isDecided {
		versions[0] = s.findHighestVouched(c)
		for _, entry := range c {
			versions = append(versions, listVersions(entry, maxPendingCandidateCount)...)
		}
	}
	slices.SortFunc(versions, wire.Version.Compare)
	dispute := Dispute{Record: s.record, IsValueKnown: isDecided, SilentIDs: s.selectIDs(func(index int) bool { return c[index] == nil })}
	var indexes []int
	for _, version := range slices.Backward(slices.DeleteFunc(slices.Compact(versions), wire.Version.IsZero)) {
		isHolder := func(index int) bool { return c.lists(index, version) }
		indexes = append(indexes, len(dispute.Candidates))
		dispute.Candidates = append(dispute.Candidates, Candidate{
			Version: version, IsVouched: isDecided || s.hasCorrectVoter(isHolder), HolderIDs: s.selectIDs(isHolder),
			CommitterIDs: s.selectIDs(func(index int) bool { return c.hasCommitted(index, version) }),
		})
	}
	_ = task.RunEach(task.NewSemaphore(s.env, len(indexes)), indexes, func(index int) error { // It fails only when env stops.
		dispute.Candidates[index].Value, _ = s.fetchCopy(c, s.record, dispute.Candidates[index].Version)
		return nil
	})
	return dispute
}

// storeAndActivate makes version stable, and then lets the members that hold it answer for id.
func (s *settlement) storeAndActivate(id wire.RecordID, version wire.Version, value []byte) error {
	c := getCopies(s.pages, id)
	holders, err := s.storeOnGroup(c, id, version, value)
	if err != nil {
		return err
	}
	failedIDs := s.activate(s.servers[:s.GroupSize], func(member int) *wire.ControlRequest {
		if !holders.Contains(member) || c[member].State == wire.StateActive {
			return nil
		}
		return &wire.ControlRequest{Decided: []wire.RecordID{id}}
	})
	// Once a write quorum is active, the repair agents decide the record on the other members.
	if activeCount := holders.Len() - len(failedIDs); activeCount < s.WriteQuorum {
		return fmt.Errorf("%w: %d members are active with version %s, expected at least %d", errNoWriteQuorum, activeCount, version, s.WriteQuorum)
	}
	return s.env.Err()
}
