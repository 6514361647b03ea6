package replica

import (
	"math"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// 0.6 access-7 and listed-14
func TestNoClientCanExhaustTheNumbersOfARecord(t *testing.T) {
	f := startBallotFixture(t)
	for _, exhaust := range []func(*wire.Request){
		func(store *wire.Request) { store.Version.Counter = math.MaxUint64 },
		func(store *wire.Request) { store.Version.Sequence = math.MaxUint64 },
		func(store *wire.Request) { store.Version.RecordBallot.Term = math.MaxUint64 },
		func(store *wire.Request) { store.Version.RecordBallot.Round = math.MaxUint64 },
		func(store *wire.Request) { store.HighestRound = math.MaxUint64 },
	} {
		store := newEditStore(newBallot(1, 1), 1)
		exhaust(&store)
		f.requireStatus(pki.RoleClient, store, wire.StatusInvalid)
	}
	for _, minimum := range []wire.RecordBallot{{Term: math.MaxUint64, Nonce: 1}, newBallot(math.MaxUint64, 1)} {
		prepare := newPrepare(1)
		prepare.Minimum = minimum
		f.requireStatus(pki.RoleClient, prepare, wire.StatusInvalid)
	}
}

func TestHighestAdmittedNumbersHaveASuccessorSoon(t *testing.T) {
	f := startBallotFixture(t)
	now := time.Now()
	f.Replica.options.GetReportedTime = func() time.Time { return now }
	limit := computeNumberLimit(now)
	f.completeWrite(newEditStore(wire.RecordBallot{Term: limit, Round: limit, Nonce: 1}, limit))
	now = now.Add(time.Microsecond)
	f.completeWrite(newEditStore(f.callAsClient(newPrepare(2)).Promise, limit+1))
}
