package register

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// makeRandomReply answers a Read or a Fetch with versions whose counters are at most 3.
func makeRandomReply(random *rand.Rand, request *wire.Request) *wire.Reply {
	committed := random.Uint64N(3)
	reply := &wire.Reply{Kind: request.Kind, Committed: makeVersion(committed)}
	for counter := range uint64(4) {
		version := makeVersion(counter)
		isListed := counter > committed
		if request.Kind == wire.KindFetch {
			isListed = slices.Contains(request.Versions, version)
		}
		if isListed && random.IntN(4) > 0 {
			if random.IntN(16) == 0 {
				reply.Marked.Add(len(reply.Versions))
			}
			reply.Versions = append(reply.Versions, version)
		}
	}
	if request.ValueChoice != wire.ValueNone {
		*reply = attachValue(*reply, 1+random.Uint64N(3))
	}
	switch random.IntN(24) {
	case 0:
		reply.Status = wire.StatusOverloaded
	case 1:
		reply.State = wire.StateRecovering
	case 2:
		reply.Value = []byte("forged")
	case 3:
		reply.LatestInspection, reply.MissedByNumber = wire.Inspection{OpeningID: 1, Number: 1}, 1
	}
	return reply
}

func TestTallyDecidesAsAReadDoesOnTheSameReplies(t *testing.T) {
	const seedCount = 5000
	decisionCounts := map[wire.Kind]int{}
	var tally Tally // reused, as in a client
	for seed := range uint64(seedCount) {
		random, read := rand.New(rand.NewPCG(seed, 1)), newRead()
		f := startFixture(t, read, 5+random.IntN(5), 1+random.IntN(3))
		group := f.group
		group.Sender = &fixture{}
		tally.Start(f.now, wire.RecordID{}, &group)
		// A Tally has only one acknowledgement window.
		for windowNumber := read.windowNumber; read.windowNumber == windowNumber && !read.IsDone(); {
			f.unanswered = slices.DeleteFunc(f.unanswered, func(m message) bool {
				return !m.Kind.IsLookup() || read.findRequest(m.tag).target != nil // A Tally sends no write-back.
			})
			if len(f.unanswered) == 0 {
				break
			}
			index := random.IntN(len(f.unanswered))
			m := f.unanswered[index]
			f.unanswered = slices.Delete(f.unanswered, index, index+1)
			reply := makeRandomReply(random, m.Request)
			request := TallyRequest{Member: m.member, Kind: m.Kind, AsksValue: m.ValueChoice != wire.ValueNone}
			tally.AddOutcome(f.now, request, reply, nil)
			read.HandleReply(f.now, m.tag, reply)
			decided := tally.Decide()
			if (decided != nil) != read.IsDone() {
				t.Fatalf("seed %d: the Tally has decided: %t, expected %t", seed, decided != nil, read.IsDone())
			}
			if decided == nil {
				continue
			}
			decisionCounts[m.Kind]++
			actual, expected := decided.Result(), read.Result()
			if actual.Version != expected.Version || !bytes.Equal(actual.Value, expected.Value) {
				t.Fatalf("seed %d: result is %v, %q; expected %v, %q", seed, actual.Version, actual.Value, expected.Version, expected.Value)
			}
			if actual, expected := decided.Observations().Mismatched, read.Observations().Mismatched; actual != expected {
				t.Fatalf("seed %d: Mismatched is %b, expected %b", seed, actual, expected)
			}
		}
	}
	if decisionCounts[wire.KindRead] < seedCount/10 || decisionCounts[wire.KindFetch] < seedCount/100 {
		t.Errorf("decisions by the kind of the last reply are %v, expected at least a tenth and a hundredth of %d", decisionCounts, seedCount)
	}
}

type acceptingVerifier struct{}

func (acceptingVerifier) ProvesErasure(wire.RecordID, wire.Version) bool { return true }

func TestTallyLeavesErasuresAndLateRepliesToARead(t *testing.T) {
	erasure := wire.NewErasure(wire.ErasureSignature{1})
	for name, test := range map[string]struct {
		firstCommitted wire.Version
		isLate         bool
		needsRead      bool
	}{
		"ordinary":     {firstCommitted: makeVersion(1)},
		"one erasure":  {firstCommitted: erasure, needsRead: true},
		"late replies": {firstCommitted: makeVersion(1), isLate: true, needsRead: true},
	} {
		f := startFixture(t, newRead(), 9, 1)
		f.group.Erasures = acceptingVerifier{}
		var tally Tally
		tally.Start(f.now, wire.RecordID{}, &f.group)
		if test.isLate {
			f.now += quorum.AckWindow
		}
		for member := range 9 {
			reply := attachValue(makeReport(1), 1)
			reply.Kind = wire.KindRead
			if member == 0 {
				reply.Committed = test.firstCommitted
			}
			tally.AddOutcome(f.now, TallyRequest{Member: member, Kind: wire.KindRead, AsksValue: true}, &reply, nil)
		}
		if actual := tally.Decide() == nil && tally.FindShortfall().NeedsRead; actual != test.needsRead {
			t.Errorf("%s: the Tally needs a Read: %t, expected %t", name, actual, test.needsRead)
		}
	}
}
