package recovery

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/protocol/auxiliary"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/task"
)

// An ID does not show whether it is a record's, an auxiliary register's or a liar's invention, and the write that
// settles one kind damages the other. So SettleIDs writes only once it has proof of which related ID is the record.

// ErrUnidentified means that nothing proves to which record an ID belongs.
var ErrUnidentified = errors.New("no copy proves to which key it belongs")

// findOwner returns the record among the related IDs. A key proves that, because its hash is the
// record's ID, and so does a vouched version. Anyone can list a version, with or without a ballot.
func (s *settlement) findOwner() (owner wire.RecordID, isIdentified bool) {
	if entry, isSuspended := s.clusterMap.Recovery.FindSuspension(s.record); isSuspended {
		return entry.Record, true
	}
	var listedIDs []wire.RecordID
	for id, c := range s.iterateRelatedCopies {
		if _, isErased := s.findErasure(c); isErased || slices.Contains(s.options.KeyedIDs, id) {
			return id, true
		}
		version := s.findHighestVouched(c)
		if !version.IsZero() && !isIdentified {
			owner, isIdentified = auxiliary.GetRecordID(id, version), true
		}
		if !version.IsZero() && !auxiliary.IsRegisterVersion(version) {
			fetched, _ := s.fetchCopy(c, id, version)
			if isNamed, _ := s.checkKey(id, StoredCandidate{Version: version, Value: fetched.Value}); isNamed {
				return id, true
			}
		}
		listedIDs = append(listedIDs, id)
	}
	// A key comes before the other vouched versions, because release 0.2.0 could settle a register as a record.
	for _, id := range listedIDs {
		for _, candidate := range s.fetchCandidates(id) {
			if isNamed, _ := s.checkKey(id, candidate); isNamed {
				return id, true
			}
		}
	}
	if !isIdentified && s.isLoneChunk() {
		return s.record, true
	}
	return owner, isIdentified
}

// isLoneChunk reports whether s.record may be a chunk of request IDs, which has no key, and no other related ID is undecided.
// The form of an ID proves nothing about the others, so it must not cause their activation.
func (s *settlement) isLoneChunk() bool {
	for id := range s.iterateRelatedCopies {
		if id != s.record && s.hasAbstainer(id) {
			return false
		}
	}
	return requesttable.MayBeChunkID(s.record)
}

// checkKey reports whether a candidate of id has a key with that ID, or else is a proven forgery. It may be neither.
func (s *settlement) checkKey(id wire.RecordID, candidate StoredCandidate) (isNamed, isForged bool) {
	if candidate.Value == nil || candidate.Version.ETag().IsZero() || auxiliary.IsRegisterVersion(candidate.Version) {
		return false, false
	}
	if s.options.NamesRecord == nil {
		return false, true
	}
	isNamed, err := s.options.NamesRecord(id, candidate.Version.ETag(), candidate.Value)
	return isNamed && err == nil, !isNamed && err == nil
}

// activateUnusedIDs activates the related IDs that are neither the record's nor its registers'. No client uses them.
func (s *settlement) activateUnusedIDs() error {
	registers := s.listRegisterIDs()
	for id := range s.iterateRelatedCopies {
		if id == s.record || slices.Contains(registers, id) || !s.hasAbstainer(id) {
			continue
		}
		if err := s.storeAndActivate(id, remote.Copy{}); err != nil {
			return err
		}
	}
	return nil
}

// settleUnidentified activates s.record as absent, without a write, if no correct server holds a version of it.
// Such a version could return later, and replace the writes that were acknowledged meanwhile.
func (s *settlement) settleUnidentified() error {
	current, err := s.decideByVote(s.record)
	if errors.Is(err, scan.ErrUndecided) {
		err = s.rejectForgeries()
	}
	if err == nil {
		s.options.ReportVersion(s.record, current.Version)
	}
	return err
}

func (s *settlement) rejectForgeries() error {
	if !slices.Contains(s.pages, nil) { // A silent member causes the refusal below, which needs no wait.
		// The version may be lost, so no client may still use a reply that has it.
		task.Sleep(s.env, evidenceExpiryDelay)
		if err := s.listRelatedIDs(); err != nil {
			return err
		}
	}
	dispute := s.newDispute(s.fetchCandidates(s.record))
	var forgerIDs, holderIDs []string
	for _, candidate := range dispute.Candidates {
		holderIDs = mergeIDs(holderIDs, candidate.HolderIDs)
		if _, isForged := s.checkKey(s.record, candidate); isForged {
			forgerIDs = mergeIDs(forgerIDs, candidate.HolderIDs)
		}
	}
	holderIDs = mergeIDs(holderIDs, s.listLaterSlotHolders())
	holderIDs = slices.DeleteFunc(holderIDs, func(id string) bool { return slices.Contains(forgerIDs, id) })
	if ids := mergeIDs(holderIDs, dispute.SilentIDs); len(ids) > 0 {
		return fmt.Errorf("%w, and %s may hold a client's write; pass the key with --key", ErrUnidentified, strings.Join(ids, ", "))
	}
	dispute.IsForged = true
	if _, err := s.options.Choose(dispute, wire.Version{}); err != nil {
		return err
	}
	return s.storeAndActivate(s.record, remote.Copy{})
}
