package recovery

import (
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// choiceVersions has the version of a blind choice, and that of a choice in the candidate's chain.
var choiceVersions = []wire.Version{{Counter: 9, UnixNano: 1}, {Counter: 1, Sequence: 1 << 40}}

func getOrigin(plaintext envelope.Plaintext, version wire.Version) provenance.Origin {
	return provenance.Decode(provenance.ClearStaleOrigin(plaintext, version)).Origin
}

func TestChoiceHasTheCandidatesOriginUntilAClientWrites(t *testing.T) {
	origin, base := provenance.Origin{IsImported: true, BackupTime: 7}, wire.Version{Counter: 1, Sequence: 1}
	restored := provenance.Provenance{Origin: origin, DefaultWriteID: 7}.AttachToSuccessor(envelope.Plaintext{Value: []byte("latex")}, base)
	edited := envelope.Plaintext{Value: []byte("egg"), Provenance: restored.Provenance}
	legacy, legacyEdit := envelope.Plaintext{Value: restored.Value}, provenance.Origin{IsLegacyEdit: true}
	for name, test := range map[string]struct {
		candidate                    Candidate
		expected, expectedAfterWrite provenance.Origin
	}{
		"restored":        {candidate: Candidate{plaintext: restored, version: base.NextSlot()}, expected: origin},
		"edited":          {candidate: Candidate{plaintext: edited, version: wire.Version{Counter: 1, Sequence: 3}}},
		"retracted edit":  {candidate: Candidate{plaintext: restored, version: wire.Version{Counter: 1, Sequence: 4}}},
		"import of 0.1.0": {Candidate{plaintext: legacy, version: wire.Version{UnixNano: 1}, isFirstFormat: true}, provenance.Origin{IsImported: true}, legacyEdit},
		"edit of 0.1.0":   {Candidate{plaintext: legacy, version: wire.Version{Counter: 1, UnixNano: 1}, isFirstFormat: true}, legacyEdit, legacyEdit},
	} {
		t.Run(name, func(t *testing.T) {
			for _, isSuspended := range []bool{false, true} {
				for _, version := range choiceVersions {
					choice := test.candidate
					for range 2 { // the second run settles the first choice
						version.Counter++
						choice = Candidate{plaintext: choice.newPlaintext(version, "admin", isSuspended), version: version}
						if actual := getOrigin(choice.plaintext, version); actual != test.expected {
							t.Errorf("origin of choice %s = %+v, expected %+v", version, actual, test.expected)
						}
					}
					for _, value := range []string{"nut", "latex", "latex"} {
						version, choice.plaintext.Value = version.NextSlot(), []byte(value)
						if actual := getOrigin(choice.plaintext, version); actual != test.expectedAfterWrite {
							t.Errorf("origin of write %s = %+v, expected %+v", version, actual, test.expectedAfterWrite)
						}
					}
				}
			}
		})
	}
}

func TestChoiceMayHideAnEditOnlyIfTheCandidateMay(t *testing.T) {
	unsequenced := provenance.Provenance{Origin: provenance.Origin{BackupTime: 7}, DefaultWriteID: 7}.AttachTo(envelope.Plaintext{Value: []byte("latex")})
	for sequence, expected := range map[uint64]bool{1: false, 3: true} {
		for _, version := range choiceVersions {
			choice := Candidate{plaintext: unsequenced, version: wire.Version{Counter: 1, Sequence: sequence}}.newPlaintext(version, "admin", false)
			if actual := provenance.Decode(choice).MayHideEdit(version); actual != expected {
				t.Errorf("MayHideEdit of choice %s from sequence %d = %t, expected %t", version, sequence, actual, expected)
			}
		}
	}
}
