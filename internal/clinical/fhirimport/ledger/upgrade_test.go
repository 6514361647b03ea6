package ledger

import (
	"testing"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

const patientName = "Patient/7"

func upgradeRow(list List, stored row) merge.Row {
	list.Rows = map[string]row{patientName: stored}
	shard := Shard{Ledgers: map[string]List{"Patient/0/Patient": list}}
	shard.Upgrade()
	return DecodeList(shard.Ledgers["Patient/0/Patient"]).Rows[patientName]
}

func TestEveryRecordOfADisputeBecomesAVerdict(t *testing.T) {
	rows := map[string]merge.Row{
		"IsDisputed":       upgradeRow(List{IsDisputed: true}, row{}),
		"IncomingPersons":  upgradeRow(List{IncomingPersons: []person{{}}}, row{}),
		"IsWithheld":       upgradeRow(List{}, row{IsWithheld: true}),
		"HidesOtherPerson": upgradeRow(List{}, row{Statement: statement{HidesOtherPerson: true}}),
		"IsRemapped":       upgradeRow(List{}, row{Unordered: []statement{{IsRemapped: true}}}),
		"OtherPatients":    upgradeRow(List{}, row{OtherPatients: []chartPatient{{ConfirmingRun: 1}, {}}}),
	}
	for _, reason := range []string{"wrong-patient", "other-person", "patient-replaced", "withheld"} {
		conflicts := []conflict{{Resource: patientName, Reason: reason}}
		rows["open "+reason] = upgradeRow(List{Conflicts: conflicts}, row{})
		rows["closing "+reason] = upgradeRow(List{Closed: conflicts}, row{})
	}
	for name, upgraded := range rows {
		if upgraded.Evidence.Verdict != identity.DisputedVerdict {
			t.Errorf("%s gives the verdict %d, expected a dispute", name, upgraded.Evidence.Verdict)
		}
	}
}

func TestConfirmationAndPersonAreKept(t *testing.T) {
	stored := row{Person: person{1, 2}, OtherPatients: []chartPatient{{ConfirmingRun: 3}}, Unordered: []statement{{}}}
	expected := identity.Evidence{Verdict: identity.ConfirmedVerdict, Person: fhir.PersonHashes{1, 2}}
	if actual := upgradeRow(List{}, stored); actual.Evidence != expected || len(actual.Unordered) != 1 {
		t.Errorf("row = %+v, expected the evidence %+v and one unordered statement", actual, expected)
	}
}

func TestFlagsOfARowBecomeItsStatus(t *testing.T) {
	for expected, stored := range map[merge.RowStatus]row{
		merge.Tracked:       {},
		merge.Found:         {IsFound: true},
		merge.Legacy:        {IsLegacy: true},
		merge.Retracted:     {IsRetracted: true, IsFound: true},
		merge.KeptAfterMove: {IsRetracted: true, HasRejectedMove: true},
	} {
		if actual := upgradeRow(List{}, stored).Status; actual != expected {
			t.Errorf("%+v has the status %d, expected %d", stored, actual, expected)
		}
	}
}
