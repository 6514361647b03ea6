package register

import (
	"math/rand/v2"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// makePage returns the page at cursor of a member whose pending versions have the given ascending counters.
func makePage(cursor wire.Version, committed uint64, pending []uint64) wire.Reply {
	end := len(pending)
	for end > 0 && !cursor.IsZero() && (cursor.Counter < pending[end-1] || cursor.Less(makeVersion(pending[end-1]))) {
		end--
	}
	reply := makeReport(committed, pending[max(end-wire.PageSize, 0):end]...)
	reply.IsTruncated = end > wire.PageSize
	return reply
}

// excludesByDefinition states the four conditions of docs/protocol.md, "Pages".
func excludesByDefinition(reply *wire.Reply, cursor, version wire.Version) bool {
	return reply.Committed.Less(version) && (cursor.IsZero() || !cursor.Less(version)) &&
		(!reply.IsTruncated || !version.Less(reply.Versions[0])) && !slices.Contains(reply.Versions, version)
}

func TestBoundMatchesItsDefinition(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	const maxCounter = 60
	for range 1000 {
		read := newRead()
		f := startFixture(t, read, 9, 0)
		var excluders [maxCounter + 1]quorum.Set
		for member := range 5 + random.IntN(5) {
			request, cursor := sentRequest{member: member}, wire.Version{}
			for range 1 + random.IntN(3) {
				committed, density := random.Uint64N(20), 1+random.IntN(8)
				var pending []uint64
				for counter := committed + 1; counter <= maxCounter; counter++ {
					if random.IntN(density) == 0 {
						pending = append(pending, counter)
					}
				}
				reply := makePage(cursor, committed, pending)
				read.addPage(&request, &reply)
				for counter := range excluders {
					if excludesByDefinition(&reply, cursor, makeVersion(uint64(counter))) {
						excluders[counter].Add(member)
					}
				}
				cursor = makeVersion(1 + random.Uint64N(maxCounter))
				request.cursor = new(cursor)
			}
		}
		expected := uint64(maxCounter)
		for excluders[expected].Len() >= f.group.Thresholds.Exclusion {
			expected--
		}
		if read.updateBound(); read.bound != makeVersion(expected) {
			t.Fatalf("bound is %v, expected %v", read.bound, makeVersion(expected))
		}
	}
}

func TestMembersThatCommittedAHigherVersionCountAsHolders(t *testing.T) {
	f := startFixture(t, newRead(), 9, 3)
	f.answer(wire.KindRead, attachValue(makeReport(1, 2), 2), 0, 1, 2, 3, 4)
	f.answer(wire.KindRead, makeReport(3), 5)
	f.checkDone(false)
	f.answer(wire.KindRead, makeReport(3), 6)
	f.checkRead(2, 1)
}

func TestHigherPendingVersionDoesNotCountAsHolding(t *testing.T) {
	f := startFixture(t, newRead(), 9, 3)
	f.answer(wire.KindRead, attachValue(makeReport(1, 2), 2), 0, 1, 2)
	for member := 3; member < 9; member++ {
		f.answer(wire.KindRead, makeReport(1, uint64(member)), member)
	}
	f.checkDone(false)
}
