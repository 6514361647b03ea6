package byzantine

import (
	"math"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

// ballotFixture has a floor, and one pending version with a table, which the server has stored while it was honest.
type ballotFixture struct {
	*fixture
	genuine wire.Request
}

func newBallotFixture(t *testing.T, behavior Behavior) ballotFixture {
	f := ballotFixture{fixture: newFixtureWithBallotEpoch(t, Honest, newKeyring(), 0, 1)}
	floor := &wire.SetFloorRequest{BootID: f.reportTerms().BootID, Terms: []wire.PartitionTerm{{Term: 3}}}
	f.call(pki.RoleRepair, wire.Request{Kind: wire.KindSetFloor, SetFloor: floor})
	table := requesttable.Table{Entries: []requesttable.Entry{{ID: 1}}}
	store := wire.Request{Kind: wire.KindStore, Record: f.keyring.GetRecordID(testKey), Table: table.Encode()}
	store.Version, store.Value = f.keyring.Seal(store.Record, 1, 1, envelope.Plaintext{Key: testKey, Value: []byte("genuine")})
	store.Version.RecordBallot = wire.RecordBallot{Term: 3, Round: 5, Nonce: 1}
	store.Version.TableDigest = wire.ComputeTableDigest(store.Table)
	if reply := f.call(pki.RoleRepair, store); reply.Status != wire.StatusOK {
		t.Fatalf("Store has status %v, expected an acknowledgement", reply.Status)
	}
	f.genuine = store
	f.liar.SetBehavior(behavior)
	return f
}

func (f ballotFixture) reportTerms() *wire.TermsReply {
	request := wire.Request{Kind: wire.KindReportTerms, ReportTerms: &wire.ReportTermsRequest{Partitions: []uint32{0}}}
	return f.call(pki.RoleRepair, request).Terms
}

// lookUp asks for the value and the table. A Query or Prepare has the nonce 2.
func (f ballotFixture) lookUp(kind wire.Kind) *wire.Reply {
	request := wire.Request{Kind: kind, Record: f.genuine.Record, ValueChoice: wire.ValueHighest, TableChoice: wire.TableAny}
	if kind.StartsWrite() {
		request.Minimum.Nonce = 2
	} else if kind == wire.KindFetch {
		request.Versions = []wire.Version{f.genuine.Version}
	}
	return f.call(pki.RoleClient, request)
}

func (f ballotFixture) storeInRound(round uint64) wire.Status {
	store := f.genuine
	store.Version.RecordBallot.Round = round
	return f.call(pki.RoleClient, store).Status
}

// isPlausibleForgery reports whether only the vote could reject the committed version of reply.
func (f ballotFixture) isPlausibleForgery(reply *wire.Reply) bool {
	plaintext, err := f.keyring.Open(f.genuine.Record, reply.Committed.ETag(), reply.Value)
	isForged := err == nil && plaintext.Writer == ForgedWriter && f.genuine.Version.Less(reply.Committed)
	return isForged && reply.Committed.MatchesTable(reply.Table)
}

func TestEachBehaviorTellsItsLieAboutBallots(t *testing.T) {
	nextBallot := wire.RecordBallot{Term: 3, Round: 6, Nonce: 2}
	tests := map[Behavior]func(f ballotFixture) bool{
		Forge: func(f ballotFixture) bool {
			return f.isPlausibleForgery(f.lookUp(wire.KindRead)) && f.lookUp(wire.KindPrepare).Promise == nextBallot
		},
		NotFound: func(f ballotFixture) bool {
			reply := f.lookUp(wire.KindQuery)
			return reply.Promise == nextBallot && reply.HasPage && len(reply.Versions) == 0
		},
		IgnorePromises: func(f ballotFixture) bool {
			reply := f.lookUp(wire.KindPrepare)
			return reply.Promise == nextBallot && len(reply.Versions) == 0 && f.storeInRound(1) == wire.StatusOK
		},
		InflateBallots: func(f ballotFixture) bool {
			return nextBallot.Less(f.lookUp(wire.KindPrepare).Promise) && f.storeInRound(9) == wire.StatusPreempted
		},
		DeclineWriters: func(f ballotFixture) bool { return f.lookUp(wire.KindPrepare).Status == wire.StatusDeclined },
		ForgeBase: func(f ballotFixture) bool {
			reply := f.lookUp(wire.KindPrepare)
			return f.isPlausibleForgery(reply) && reply.Committed.RecordBallot.Less(nextBallot) && reply.Promise == nextBallot
		},
		FalseOnceCommitted: func(f ballotFixture) bool { return f.lookUp(wire.KindFetch).OnceCommitted.Contains(0) },
		WithholdTable: func(f ballotFixture) bool {
			reply := f.lookUp(wire.KindPrepare)
			return reply.ValueVersion == f.genuine.Version && reply.Table == nil
		},
		ForgeTable: func(f ballotFixture) bool {
			reply := f.lookUp(wire.KindFetch)
			table, err := requesttable.Decode(reply.Table)
			return reply.ValueVersion == f.genuine.Version && err == nil && len(table.Encode()) > 0 && len(table.Entries) == 0
		},
		FalseTerms: func(f ballotFixture) bool {
			terms := []uint64{f.reportTerms().Reports[0].Term, f.reportTerms().Reports[0].Term}
			return slices.Min(terms) == wire.FirstTerm && slices.Max(terms) == math.MaxUint64
		},
		PretendRestart: func(f ballotFixture) bool {
			terms := f.reportTerms()
			return terms.BootID != f.reportTerms().BootID && terms.Reports[0].State == wire.TermKept
		},
	}
	for _, behavior := range BallotBehaviors {
		if tests[behavior] == nil {
			t.Errorf("behavior %s has no test", behavior)
		}
	}
	for behavior, hasLied := range tests {
		if f := newBallotFixture(t, behavior); !hasLied(f) {
			t.Errorf("behavior %s has not told its lie; the last reply is %+v", behavior, f.reply)
		}
	}
}

// The fixture fails a test whose reply does not decode. A client would name such a liar before its lie had any effect.
func TestEveryBehaviorSendsWellFormedRepliesAboutBallots(t *testing.T) {
	for _, behavior := range ListBehaviors() {
		t.Run(string(behavior), func(t *testing.T) {
			f := newBallotFixture(t, behavior)
			f.call(pki.RoleRepair, wire.Request{Kind: wire.KindCommit, Record: f.genuine.Record, Version: f.genuine.Version})
			for _, kind := range []wire.Kind{wire.KindRead, wire.KindQuery, wire.KindPrepare, wire.KindFetch} {
				f.lookUp(kind)
			}
		})
	}
}
