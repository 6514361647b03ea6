package register

import (
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

// singleErasure proves only one version.
type singleErasure wire.Version

func (e singleErasure) ProvesErasure(_ wire.RecordID, version wire.Version) bool {
	return version == wire.Version(e)
}

func TestOneSignedErasureHidesTheLastKnownValue(t *testing.T) {
	genuine, forged := wire.NewErasure(wire.ErasureSignature{1}), wire.NewErasure(wire.ErasureSignature{2})
	holder := &wire.Reply{Committed: wire.Version{Counter: 1}}
	for _, test := range []struct {
		reply    wire.Reply
		expected bool
	}{
		{wire.Reply{Committed: genuine}, true},
		{wire.Reply{Committed: holder.Committed, Versions: []wire.Version{genuine}}, true},
		{wire.Reply{Committed: forged}, false},
	} {
		replies := []*wire.Reply{holder, holder, nil, holder, &test.reply}
		if actual := HasErasure(singleErasure(genuine), wire.RecordID{}, replies); actual != test.expected {
			t.Errorf("HasErasure is %t beside %v, expected %t", actual, test.reply.Committed, test.expected)
		}
	}
}
