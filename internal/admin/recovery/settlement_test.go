package recovery

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/admin/bulk/provenance"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/protocol/wire"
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
