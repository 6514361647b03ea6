package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// SettleIDs writes a record only while the signed map suspends it. No client's operation completes meanwhile, none
// continues afterwards, and a run that is interrupted leaves the suspension as evidence for status and the next run.

// suspensionBatchSize records share the two epochs that suspend and resume them.
const suspensionBatchSize = cluster.MaxSuspendedRecordCount / 2

var errNeedsSuspension = errors.New("the record must be suspended before it is written")

// suspension is a record that a run of SettleIDs is going to write.
type suspension struct {
	record  wire.RecordID
	vouched wire.Version // the highest vouched version when the administrator chose

	generation uint64
	// wasInterrupted means that an earlier run had suspended the record, so silent members may hold its choice.
	wasInterrupted bool
	hasWritten     bool // this run has sent a choice
	isSettled      bool
	version        wire.Version // of the record, if isSettled
}

// canResume is false while an unfinished write could replace the writes of clients, or block them.
func (s *suspension) canResume() bool { return s.isSettled || !s.wasInterrupted && !s.hasWritten }

// settleBatch suspends the records, settles them, and resumes those for which that is safe.
func settleBatch(first *survey, batch []*suspension, options SettleOptions) error {
	if err := options.Publish(func(next *cluster.Map) error { return suspendRecords(next, batch) }); err != nil {
		return fmt.Errorf("suspend %d records: %w", len(batch), err)
	}
	var sequences [][]wire.RecordID
	var partitions []uint32
	for _, s := range batch {
		sequences = append(sequences, []wire.RecordID{s.record})
		partitions = append(partitions, first.clusterMap.GetPartition(s.record))
	}
	suspended := startSurvey(first.env, nil)
	suspended.setFloorsOfNewTerm(partitions, first)
	settleErr := suspended.runSettlements(sequences, options, func(s *settlement) error {
		s.suspension = batch[slices.IndexFunc(batch, func(other *suspension) bool { return other.record == s.record })]
		return s.runSuspended()
	})
	resumed := slices.DeleteFunc(slices.Clone(batch), func(s *suspension) bool { return !s.canResume() })
	if len(resumed) > 0 {
		if err := options.Publish(func(next *cluster.Map) error { return resumeRecords(next, resumed) }); err != nil {
			resumed, settleErr = nil, errors.Join(settleErr, err)
		}
	}
	for _, s := range resumed {
		if s.isSettled {
			options.ReportVersion(s.record, s.version)
		}
	}
	if len(resumed) < len(batch) {
		return fmt.Errorf("%w\n%d records stay suspended until this command succeeds", settleErr, len(batch)-len(resumed))
	}
	return settleErr
}

func suspendRecords(next *cluster.Map, batch []*suspension) error {
	skipExistingTerms(next) // The ballot of each choice then exceeds that of every version on a silent member.
	previousCount := len(next.Recovery.ListSuspendedRecords())
	for _, s := range batch {
		_, s.wasInterrupted = next.Recovery.FindSuspension(s.record)
		s.generation = next.Epoch
		next.Recovery.SetRecord(cluster.RecordGeneration{Record: s.record, Generation: s.generation, IsSuspended: true})
	}
	if count := len(next.Recovery.ListSuspendedRecords()); count > max(previousCount, cluster.MaxSuspendedRecordCount) {
		return fmt.Errorf(`%d records would be suspended, expected at most %d; first settle those that "maskstore status" lists as suspended`,
			count, cluster.MaxSuspendedRecordCount)
	}
	return nil
}

func resumeRecords(next *cluster.Map, batch []*suspension) error {
	for _, s := range batch {
		if err := s.checkOwnership(next); err != nil {
			return err
		}
		next.Recovery.SetRecord(cluster.RecordGeneration{Record: s.record, Generation: s.generation})
	}
	return nil
}

// checkOwnership returns an error unless clusterMap has the suspension that this run has signed.
func (s *suspension) checkOwnership(clusterMap *cluster.Map) error {
	if entry, _ := clusterMap.Recovery.FindSuspension(s.record); entry.Generation != s.generation {
		return fmt.Errorf("another run of settle has suspended record %s after epoch %d", s.record, s.generation)
	}
	return nil
}

// runSuspended settles s.record from a listing that no client can outdate.
func (s *settlement) runSuspended() (err error) {
	if err := s.suspension.checkOwnership(s.clusterMap); err != nil {
		return err
	}
	if err := s.checkSuspension(); err != nil {
		return err
	}
	if err := s.listRelatedIDs(); err != nil {
		return err
	}
	s.suspension.version, err = s.settleRecord()
	s.suspension.isSettled = err == nil
	return err
}

// requireSuspension precedes the write of version. A run without a valid choice suspends nothing.
func (s *settlement) requireSuspension(dispute Dispute, version wire.Version) error {
	if s.suspension == nil {
		_, err := s.options.Choose(dispute, wire.Version{})
		return cmp.Or(err, errNeedsSuspension)
	}
	dispute.HasChanged = !dispute.KeepsValue && s.suspension.vouched.Less(s.findHighestVouched(getCopies(s.pages, s.record)))
	if _, err := s.options.Choose(dispute, version); err != nil {
		return err
	}
	s.suspension.hasWritten = true
	return nil
}

// wasInterrupted reports whether an earlier run has left the record suspended.
func (s *settlement) wasInterrupted() bool {
	if s.suspension != nil {
		return s.suspension.wasInterrupted
	}
	_, isSuspended := s.clusterMap.Recovery.FindSuspension(s.record)
	return isSuspended
}
