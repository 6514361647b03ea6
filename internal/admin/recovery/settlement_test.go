package recovery

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/admin/bulk/provenance"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestDeletionRejectsAVouchedProposalOnlyOnAnAbsentRecord(t *testing.T) {
	keyring, err := envelope.NewKeyring(envelope.GenerateSecrets())
	if err != nil {
		t.Fatal(err)
	}
	record := keyring.GetRecordID("key")
	for _, current := range []wire.Version{{}, {Counter: 1, UnixNano: 1}} {
		version, stored, err := keyring.SealVersion(nil, record, conditional.GetSuccessor(current), envelope.Plaintext{Key: "key", Value: []byte("refused")})
		if err != nil {
			t.Fatal(err)
		}
		var settlement Settlement
		settlement.setDispute(keyring, Dispute{
			Record: record, IsValueKnown: true, Current: current, Candidates: []StoredCandidate{{Version: version, Value: stored, IsVouched: true}},
		})
		switch chosen, err := settlement.applyChoice(Choice{IsDeletion: true}); {
		case !current.IsZero() && err == nil:
			t.Errorf("--delete of a record with version %s succeeded, expected an error", current)
		case current.IsZero() && (err != nil || !chosen.plaintext.Deleted || chosen.plaintext.Key != "key" || !chosen.source.IsZero()):
			t.Errorf("--delete of an absent record chose %+v with error %v, expected a tombstone with its key and no source", chosen, err)
		}
	}
}

func TestSettlementDistinguishesAProposalFromTheCurrentVersion(t *testing.T) {
	current := wire.Version{Counter: 1, UnixNano: 1, Digest: [32]byte{1}}
	var settlement Settlement
	settlement.setDispute(nil, Dispute{
		IsValueKnown: true, Current: current,
		Candidates: []StoredCandidate{{Version: conditional.GetSuccessor(current), IsVouched: true}, {Version: current, IsVouched: true}},
	})
	for index, expected := range []bool{true, false} {
		text := strings.Join(settlement.Candidates[index].formatLines(), "\n")
		if actual := strings.Contains(text, "proposed by a conditional write"); actual != expected {
			t.Errorf("candidate %d is shown as a proposal: %t, expected %t", index, actual, expected)
		}
	}
	if _, err := settlement.applyChoice(Choice{IsDeletion: true}); err == nil || !strings.Contains(err.Error(), getCandidateID(current)) {
		t.Errorf("error = %v, expected it to name the current version's candidate", err)
	}
}

func TestChoiceKeepsTheCandidatesProvenance(t *testing.T) {
	source := wire.Version{Counter: 1, UnixNano: 1, Sequence: 1}
	for encoded, expected := range map[string]string{
		"": "", "import marks": "import marks", strings.Repeat("m", envelope.MaxProvenanceBytes): envelope.ErasedProvenance,
	} {
		candidate, version := Candidate{plaintext: envelope.Plaintext{Provenance: []byte(encoded)}, source: source}, source
		for range 2 { // a second recovery settles the first choice
			version = conditional.GetSuccessor(version)
			candidate.plaintext = candidate.newPlaintext(version, "admin", true)
			if actual := string(provenance.TrimSourceVersion(candidate.plaintext.Provenance)); actual != expected {
				t.Errorf("provenance = %q, expected %q", actual, expected)
			}
			if actual := provenance.GetSourceVersion(candidate.plaintext, version); actual != source {
				t.Errorf("source version = %s, expected %s", actual, source)
			}
		}
	}
}
