package ledger

import (
	"slices"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// This file converts the fields that only the formats 2 and 3 set to those of format 4. Those formats had no bindings,
// and recorded disputes about identity in many fields. Each becomes a row's verdict, from which import derives a binding.

// identityReasons are the reasons of conflicts about identity in the formats 2 and 3.
var identityReasons = []string{"wrong-patient", "other-person", "patient-replaced", "withheld"}

func (c conflict) concernsIdentity() bool { return slices.Contains(identityReasons, c.Reason) }

// Upgrade converts a Shard that was decoded from format 2 or 3.
func (s *Shard) Upgrade() {
	for key, list := range s.Ledgers {
		disputedNames := map[string]bool{}
		for _, open := range slices.Concat(list.Conflicts, list.Closed) {
			disputedNames[open.Resource] = disputedNames[open.Resource] || open.concernsIdentity()
		}
		for name, stored := range list.Rows {
			stored.upgrade(list.IsDisputed || len(list.IncomingPersons) > 0 || disputedNames[name])
			list.Rows[name] = stored
		}
		list.Conflicts = ConvertSlice(list.Conflicts, upgradeConflict)
		list.Closed = ConvertSlice(list.Closed, upgradeConflict)
		list.Accepted = ConvertSlice(list.Accepted, upgradeAcceptedConflict)
		list.AcceptingRuns = convertMap(list.AcceptingRuns, func(accepted conflict, run int64) (conflict, int64) {
			return upgradeAcceptedConflict(accepted), run
		})
		s.Ledgers[key] = list
	}
}

// renamedReasons has the reason and the detail that replace each other reason of the formats 2 and 3.
var renamedReasons = map[string]merge.Conflict{
	"missing-medication": {Reason: merge.ReasonIncompleteResource, Detail: merge.DetailMissingMedication},
	"not-a-bundle":       {Reason: merge.ReasonUnusableRecord, Detail: merge.DetailNotBundle},
	"too-large":          {Reason: merge.ReasonUnusableRecord, Detail: merge.DetailTooLarge},
	"undecryptable":      {Reason: merge.ReasonUnusableRecord, Detail: merge.DetailUndecryptable},
}

func upgradeConflict(stored conflict) conflict {
	if stored.concernsIdentity() {
		stored.Detail = "the ledger has recorded " + stored.Reason + "; the source's next import gives a line to confirm"
		stored.Reason = string(merge.ReasonIdentity)
	} else if renamed, isRenamed := renamedReasons[stored.Reason]; isRenamed {
		stored.Reason = string(renamed.Reason)
		stored.Detail = renamed.Detail
	}
	return stored
}

func upgradeAcceptedConflict(stored conflict) conflict {
	upgraded := upgradeConflict(stored)
	upgraded.Detail = ""
	return upgraded
}

// upgrade converts a step of format 2 or 3, which lacks the list's conflicts. So an unmerged Patient counts as disputed.
func (s *step) upgrade() {
	if s.Row == nil {
		return
	}
	state := s.Row.Statement.State
	isUnmerged := len(s.Row.Unordered) > 0 || (state.Digest != digest{} && state.Digest.Content != s.Base.Content)
	s.Row.upgrade(chart.IsPatientKey(s.Key) && isUnmerged)
}

// upgrade converts a row of format 2 or 3. isDisputed means that its list has a dispute.
func (r *row) upgrade(isDisputed bool) {
	switch {
	case r.HasRejectedMove:
		r.Status = uint8(merge.KeptAfterMove)
	case r.IsRetracted:
		r.Status = uint8(merge.Retracted)
	case r.IsLegacy:
		r.Status = uint8(merge.Legacy)
	case r.IsFound:
		r.Status = uint8(merge.Found)
	}
	isRemapped := func(open statement) bool { return open.IsRemapped }
	isUnconfirmed := func(other chartPatient) bool { return other.ConfirmingRun == 0 }
	hasOwnDispute := r.IsWithheld || r.Statement.HidesOtherPerson || slices.ContainsFunc(r.OtherPatients, isUnconfirmed)
	switch {
	case isDisputed || hasOwnDispute || slices.ContainsFunc(r.Unordered, isRemapped):
		r.Statement.Verdict = uint8(identity.DisputedVerdict)
	case len(r.OtherPatients) > 0:
		r.Statement.Verdict = uint8(identity.ConfirmedVerdict)
	}
	r.Statement.Person = r.Person
	r.Unordered = slices.DeleteFunc(r.Unordered, isRemapped) // only a patient map has implied these states
}
