package replica

import (
	"testing"

	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

func signList(t *testing.T, version uint64, serials ...string) *revocation.List {
	list, err := revocation.SignList(revocation.List{Version: version, Serials: serials}, signingKey)
	requireNoError(t, err)
	return list
}

func (f *fixture) sendListUpdate(signed []byte) wire.Status {
	return f.send(pki.RoleAdmin, wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{SignedRevocations: signed}}).reply.Status
}

func TestUnionOfListsSurvivesARestart(t *testing.T) {
	f, newest := startFixture(t, newOptions(t)), signList(t, 2, "a")
	f.sendListUpdate(newest.Signed())
	f.sendListUpdate(signList(t, 1, "b").Signed())
	f.reopen()
	requireEqual(t, "entries", f.Revocations().Serials, []string{"a", "b"})
}

func TestDeltaReconstructsOnlyTheSignedList(t *testing.T) {
	base, next := signList(t, 1, "a"), signList(t, 2, "a", "b")
	delta, err := next.SignDelta(base, signingKey)
	requireNoError(t, err)
	fork, later := signList(t, 1, "c"), signList(t, 3, "c")
	for initial, expected := range map[*revocation.List]*revocation.List{base: next, next: next, fork: fork, later: later} {
		f := startFixture(t, newOptions(t))
		f.sendListUpdate(initial.Signed())
		requireEqual(t, "refusal", f.sendListUpdate(delta) == wire.StatusInvalid, initial == fork)
		f.reopen()
		requireEqual(t, "list", f.Revocations().Signed(), expected.Signed())
	}
}
