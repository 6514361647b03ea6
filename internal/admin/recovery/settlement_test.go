package recovery

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

func TestChoiceKeepsTheCandidatesProvenance(t *testing.T) {
	source := wire.Version{Counter: 1, UnixNano: 1, Sequence: 1}
	for encoded, expected := range map[string]string{
		"": "", "import marks": "import marks", strings.Repeat("m", envelope.MaxProvenanceBytes): envelope.ErasedProvenance,
	} {
		candidate, version := Candidate{plaintext: envelope.Plaintext{Provenance: []byte(encoded)}, source: source}, source
		for range 2 { // a second recovery settles the first choice
			version = version.NextSlot()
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

// s1ops-6
func TestChoiceKeepsTheMarkOfALaterVouchedCandidate(t *testing.T) {
	var marked provenance.Provenance
	marked.SetIncomplete("north", true)
	settlement := Settlement{Candidates: []Candidate{
		{ID: "later", version: wire.Version{Counter: 3}},
		{ID: "marked", version: wire.Version{Counter: 2}, IsVouched: true, plaintext: marked.AttachTo(envelope.Plaintext{Value: []byte("{}")})},
		{ID: "earlier", version: wire.Version{Counter: 1}},
	}}
	for id, expected := range map[string]bool{"": true, "earlier": true, "marked": true, "later": false} {
		chosen, err := settlement.applyChoice(Choice{IsDeletion: id == "", CandidateIDs: []string{id}})
		plaintext := chosen.newPlaintext(wire.Version{Counter: 4}, "admin", false)
		if actual := provenance.Decode(plaintext).IsIncomplete("north"); err != nil || actual != expected {
			t.Errorf("the choice %q has the mark: %t, with error %v; expected %t", id, actual, err, expected)
		}
	}
}
