package register

import (
	"slices"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

// makeBurstPage returns the first page of a member that has every version from 2 to highest pending.
func makeBurstPage(highest uint64) wire.Reply {
	var pending []uint64
	for counter := range highest - 1 {
		pending = append(pending, 2+counter)
	}
	return makePage(wire.Version{}, 1, pending)
}

func TestReadInABurstDoesNotWaitForFollowUps(t *testing.T) {
	f := startWithFollowUps(t)
	f.answer(wire.KindRead, attachValue(makeReport(1), 1), 0, 1, 2)
	f.answer(wire.KindRead, attachValue(makeBurstPage(20), 20), 3, 4, 5, 6)
	f.checkUnanswered(wire.KindStore, 0, 1, 2, 7, 8)
}

func TestDisjointPagesNeedOneFurtherRound(t *testing.T) {
	const bound = 100
	f := startFixture(t, newRead(), 9, 0)
	for member := range 9 {
		f.answer(wire.KindRead, makeBurstPage(uint64(20+20*member)), member)
	}
	if fetch := f.unanswered[0]; !slices.Contains(fetch.Versions, makeVersion(bound)) {
		t.Fatalf("the %v names %v, expected counter %d among them", fetch.Kind, fetch.Versions, bound)
	}
	f.answer(wire.KindFetch, attachValue(makeReport(1, bound), bound), 0, 1, 2, 3)
	f.answer(wire.KindFetch, makeReport(1, bound), 5, 6)
	f.checkRead(bound, 2)
}

func TestWriteOmitsOnlyASupersededCommit(t *testing.T) {
	members := []int{0, 1, 2, 3, 4, 5, 6, 7, 8}
	for supersededCount, expected := range map[int][]int{4: members, 5: nil} {
		f := startStoring(t)
		f.operation.(*Store).group.Plan.OmitsSupersededCommit = true
		f.answer(wire.KindStore, wire.Reply{Superseded: true}, members[:supersededCount]...)
		f.answer(wire.KindStore, wire.Reply{}, members[supersededCount:7]...)
		f.checkDone(true)
		f.checkUnanswered(wire.KindCommit, expected...)
	}
}

func TestByzantineMembersCannotSuppressAReadsCommit(t *testing.T) {
	members := []int{0, 1, 2, 3, 4, 5, 6, 7, 8}
	for higherCount, expected := range map[int][]int{2: members, 3: nil} {
		read := newRead()
		f := startFixture(t, read, 9, 3)
		read.group.Plan.OmitsSupersededCommit = true
		f.answer(wire.KindRead, makeReport(1), 7)
		f.answer(wire.KindRead, attachValue(makeReport(1, 2), 2), members[:7-higherCount]...)
		f.answer(wire.KindRead, makeReport(1, 2, 3), members[7-higherCount:7]...)
		f.checkRead(2, 1)
		f.checkUnanswered(wire.KindCommit, expected...)
	}
}
