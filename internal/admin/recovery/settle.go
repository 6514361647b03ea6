package recovery

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/repair/verdict"
)

const (
	maxConcurrentSettleCount = 16
	// maxFirstPassCount allows for the two epochs of another command.
	maxFirstPassCount = 3
)

// SettleOptions are the arguments of SettleIDs. Of the functions, only Publish blocks.
type SettleOptions struct {
	Publish Publisher
	// KeyedIDs are the IDs of the keys that the administrator has named. They are settled too.
	KeyedIDs []wire.RecordID
	// NamesRecord reports whether stored decrypts to a key whose ID is id. False without an error
	// means that no client or administrator wrote it. If NamesRecord is nil, that holds for every value.
	NamesRecord func(id wire.RecordID, version wire.Version, stored []byte) (bool, error)
	// Choose returns the value that the administrator picks, encrypted for version, which has no digest yet.
	// It may be called again for one record, and only the last result is stored. An error ends the record's settlement.
	// With the zero version it only checks the choice, and its value is not used.
	Choose func(dispute Dispute, version wire.Version) (stored []byte, err error)
	// ReportVersion receives each record that was settled or that a vote decided, with its version.
	ReportVersion func(wire.RecordID, wire.Version)
	GetWallTime   func() time.Time
}

// SettleIDs decides undecided records. Each of ids names a record, one of its auxiliary registers, or a forgery.
//
// Where a vote decides, SettleIDs only brings the abstaining members up to date. Otherwise it stores
// the administrator's choice as a new write. It never stores a candidate under that candidate's own version.
func SettleIDs(env remote.Environment, ids []wire.RecordID, options SettleOptions) error {
	ids = slices.Concat(ids, options.KeyedIDs)
	var sequences [][]wire.RecordID
	for _, id := range slices.Compact(slices.SortedFunc(slices.Values(ids), wire.RecordID.Compare)) {
		if last := len(sequences) - 1; last >= 0 && sequences[last][0].GetFirstRelatedID() == id.GetFirstRelatedID() {
			sequences[last] = append(sequences[last], id)
		} else {
			sequences = append(sequences, []wire.RecordID{id})
		}
	}
	pass := firstPass{options: options, results: map[wire.RecordID]error{}}
	for attempt := 1; ; attempt++ {
		first := startSurvey(env, nil)
		if !first.clusterMap.UsesBallots() {
			return cluster.ErrUpgradeUnfinished
		}
		err := first.runSettlements(sequences, options, pass.settleOnce)
		if errors.Is(err, scan.ErrNoWriteQuorum) && attempt < maxFirstPassCount && first.isOutdated() {
			continue
		}
		for batch := range slices.Chunk(pass.suspensions, suspensionBatchSize) {
			err = errors.Join(err, settleBatch(first, batch, options))
		}
		return err
	}
}

// firstPass settles the records that need no write, and collects the others. It is repeated after a map change.
type firstPass struct {
	options     SettleOptions
	results     map[wire.RecordID]error // nil or errNeedsSuspension; never iterated
	suspensions []*suspension
}

func (p *firstPass) settleOnce(s *settlement) error {
	id := s.record
	if err, isDone := p.results[id]; isDone {
		return err
	}
	err := s.run()
	if errors.Is(err, errNeedsSuspension) {
		p.suspensions = append(p.suspensions, &suspension{record: s.record, vouched: s.findHighestVouched(getCopies(s.pages, s.record))})
	} else if err != nil {
		return err
	}
	p.results[id] = err
	return err
}

// runSettlements calls settle for each ID. The IDs of a sequence
// may belong to one record, so they take turns, and an error ends the sequence.
func (s *survey) runSettlements(sequences [][]wire.RecordID, options SettleOptions, settle func(*settlement) error) error {
	failedIDs, err := s.mergeRevocations()
	if err != nil && len(failedIDs) == 0 {
		return err
	}
	for _, id := range failedIDs { // It counts as silent, and each record needs a write quorum of the others.
		delete(s.bootIDs, id)
		delete(s.lists, id)
	}
	s.uploadRevocations()
	var partitions []uint32
	for _, sequence := range sequences {
		partitions = append(partitions, s.clusterMap.GetPartition(sequence[0]))
	}
	s.waitForEarlierWrites(partitions)
	var failures []error
	settleSequence := func(sequence []wire.RecordID) {
		for _, id := range sequence {
			group, err := s.getGroup(s.clusterMap.GetPartition(id))
			if err == nil {
				err = settle(&settlement{groupSurvey: group, options: options, record: id})
			}
			if errors.Is(err, errNeedsSuspension) {
				return
			}
			if err != nil {
				failures = append(failures, fmt.Errorf("record %s is not settled: %w", id, err))
				return
			}
		}
	}
	downloadErr := err
	err = task.RunEach(task.NewSemaphore(s.env, maxConcurrentSettleCount), sequences, func(sequence []wire.RecordID) error {
		settleSequence(sequence)
		return nil
	})
	if len(failures) > 0 {
		failures = append(failures, downloadErr)
	}
	return errors.Join(append(failures, err)...)
}

// settlement is the settling of one record and its auxiliary registers.
type settlement struct {
	*groupSurvey
	options    SettleOptions
	record     wire.RecordID
	pages      []*wire.Reply // cover the record and its auxiliary registers
	suspension *suspension   // nil until this run has suspended the record
}

// run returns errNeedsSuspension if the record has to be written.
func (s *settlement) run() error {
	if err := s.listRelatedIDs(); err != nil {
		return err
	}
	owner, isIdentified := s.findOwner()
	if !isIdentified {
		return s.settleUnidentified()
	}
	s.record = owner
	if err := s.activateUnusedIDs(); err != nil {
		return err
	}
	version, err := s.settleRecord()
	if err == nil {
		s.options.ReportVersion(s.record, version)
	}
	return err
}

// settleRecord returns the record to service.
func (s *settlement) settleRecord() (wire.Version, error) {
	if erasure, isErased := s.findErasure(getCopies(s.pages, s.record)); isErased {
		return erasure, s.settleErasure(erasure)
	}
	registerIDs, err := s.findUndecidedRegisters()
	if err != nil {
		return wire.Version{}, err
	}
	current, err := s.decideByVote(s.record)
	version := current.Version
	switch {
	case errors.Is(err, scan.ErrUndecided):
		version, err = s.writeChoice(s.newDispute(s.fetchCandidates(s.record)))
	case err == nil && (s.wasInterrupted() || len(registerIDs) > 0):
		version, err = s.rewriteRecord(current)
	}
	if err != nil {
		return version, err
	}
	return version, s.fenceFrozenRegisters(registerIDs, version)
}

// rewriteRecord writes the value of current again, although a vote has decided it. An interrupted
// run's choice may be on silent members, and a later ballot could otherwise adopt it.
func (s *settlement) rewriteRecord(current remote.Copy) (wire.Version, error) {
	dispute := s.newDispute(nil)
	dispute.Current = current.Version
	dispute.KeepsValue = true
	if !current.Version.IsZero() {
		dispute.Candidates = []StoredCandidate{s.newVotedCandidate(s.record, current)}
	}
	return s.writeChoice(dispute)
}

func (s *settlement) listRelatedIDs() error {
	s.pages = s.listPages(s.record.GetFirstRelatedID(), wire.RelatedIDCount, nil)
	c := getCopies(s.pages, s.record)
	if memberIDs := s.selectIDs(func(index int) bool { return index < s.GroupSize && c[index] != nil }); len(memberIDs) < s.WriteQuorum {
		return fmt.Errorf("%w: %d members answered, expected at least %d", scan.ErrNoWriteQuorum, len(memberIDs), s.WriteQuorum)
	}
	return nil
}

// iterateRelatedCopies iterates over the IDs that may be the record's or its auxiliary registers'.
func (s *settlement) iterateRelatedCopies(yield func(wire.RecordID, copies) bool) {
	id := s.record.GetFirstRelatedID()
	for range wire.RelatedIDCount {
		if !yield(id, getCopies(s.pages, id)) {
			return
		}
		id = scan.GetNextRecordID(id)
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

// decideByVote activates id, and returns its version and value, if a read or the listings exclude every higher one.
// Otherwise it returns ErrUndecided.
func (s *settlement) decideByVote(id wire.RecordID) (remote.Copy, error) {
	result, readErr := s.readFromActiveSources(id)
	if err := s.listRelatedIDs(); err != nil {
		return remote.Copy{}, err
	}
	c := getCopies(s.pages, id)
	vouched := s.findHighestVouched(c)
	if readErr != nil && s.judgeVersion(c, vouched) != VerdictCurrent {
		return remote.Copy{}, scan.ErrUndecided
	}
	decided := remote.NewCopy(result)
	needsBallot := !s.isKnownStable(c, vouched)
	// The read may have missed replies that the listings have. A write in flight is left to its writer.
	if decided.Version.Less(vouched) && (readErr != nil || !needsBallot) {
		if fetched, isFound := s.fetchCopy(c, id, vouched); isFound {
			decided = fetched
		} else if readErr != nil {
			return remote.Copy{}, scan.ErrUndecided
		}
	}
	if readErr != nil && needsBallot {
		var err error
		if decided, err = s.chooseInNewBallot(id, decided, s.getSourceRule().ExcludesHigherVersions); err != nil {
			return remote.Copy{}, errors.Join(scan.ErrUndecided, err)
		}
	}
	return decided, s.storeAndActivate(id, decided)
}

// readFromActiveSources returns ErrUndecided if s.pages show that the active members cannot decide id.
// The read itself cannot tell that of a suspended record, for which every member answers as recovering.
func (s *settlement) readFromActiveSources(id wire.RecordID) (register.ReadResult, error) {
	if verdict.IsUndecidable(id, s.pages[:s.GroupSize], getCopies(s.pages, id)[:s.GroupSize], s.getSourceRule()) {
		return register.ReadResult{}, scan.ErrUndecided
	}
	catchUp := scan.NewCatchUpRule(s.clusterMap, s.partition, verdict.NoMember)
	_, catchUp.RecoveringSources = s.clusterMap.Recovery.FindSuspension(id)
	return s.env.Read(id, register.ReadOptions{CatchUp: &catchUp, Map: s.clusterMap.ID()}, remote.CallTimeout)
}

// storeAndActivate commits decided, and then lets the members that hold it answer for id.
// decided must be stable.
func (s *settlement) storeAndActivate(id wire.RecordID, decided remote.Copy) error {
	c := getCopies(s.pages, id)
	version := decided.Version
	holders := s.installOnGroup(c, id, decided)
	failedIDs := s.activate(s.servers[:s.GroupSize], func(member int) *wire.ControlRequest {
		if !holders.Contains(member) || c[member].State == wire.StateActive || c.mayHaveDroppedVersion(member, version) {
			return nil
		}
		return &wire.ControlRequest{Decided: []wire.RecordID{id}}
	})
	// Once a write quorum is active, the repair agents decide the record on the other members.
	if activeCount := holders.Len() - len(failedIDs); activeCount < s.WriteQuorum {
		return fmt.Errorf("%w: %d members are active with version %s, expected at least %d", scan.ErrNoWriteQuorum, activeCount, version, s.WriteQuorum)
	}
	return s.env.Err()
}

func (s *settlement) newVotedCandidate(id wire.RecordID, result remote.Copy) StoredCandidate {
	candidate := s.newCandidate(id, result.Version)
	candidate.Value = result.Value
	candidate.table = result.Table
	candidate.IsVouched = true
	candidate.isStable = true
	return candidate
}
