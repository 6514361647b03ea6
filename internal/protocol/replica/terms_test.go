package replica

import (
	"encoding/json"
	"testing"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestRestartedServerRefusesWritesUntilItHasAFloor(t *testing.T) {
	f := startBallotFixture(t)
	lostPromise := f.callAsClient(newPrepare(1)).Promise
	earlierBootID := f.getBootID()
	f.reopen()
	f.activateAll()
	f.requireTerm(wire.TermKept, testTerm, 0)
	requireEqual(t, "floorless count", int(f.getTerms().FloorlessCount), testPartitionCount)
	requireEqual(t, "Read status", f.sendRead(pki.RoleClient, testRecord).Status, wire.StatusOK)
	f.requireStatus(pki.RoleRepair, newSetFloor(earlierBootID, testTerm), wire.StatusStaleBootID)
	f.requireStatus(pki.RoleClient, newSetFloor(f.getBootID(), testTerm), wire.StatusForbidden)
	f.call(newAdvance(testTerm + 2))
	for _, request := range []wire.Request{newQuery(2), newPrepare(2), newPlainStore(newBallot(0, 0), 1)} {
		f.requireStatus(pki.RoleClient, request, wire.StatusNoFloor)
	}
	f.setAllFloors(testTerm + 2)
	f.setAllFloors(testTerm) // A slower agent must not lower the floor.
	f.requireTerm(wire.TermFloored, testTerm+2, testTerm+2)
	f.requirePreempted(newEditStore(lostPromise, 1))
}

func TestAdvanceRaisesNewPromisesAndRefusesNoStore(t *testing.T) {
	f := startBallotFixture(t)
	promise := f.callAsClient(newPrepare(1)).Promise
	changeCount := f.getTerms().ChangeCount
	f.requireStatus(pki.RoleClient, newAdvance(testTerm+1), wire.StatusForbidden)
	if advanced := f.call(newAdvance(testTerm + 1)).Terms; advanced.ChangeCount == changeCount {
		t.Errorf("ChangeCount is still %d after an Advance", changeCount)
	}
	f.callAsClient(newEditStore(promise, 1))
	requireEqual(t, "promise", f.callAsClient(newPrepare(2)).Promise, wire.RecordBallot{Term: testTerm + 1, Round: 1, Nonce: 2})
}

func TestTermOfEachPartitionSurvivesARestart(t *testing.T) {
	f := startBallotFixture(t)
	terms := []wire.PartitionTerm{{Partition: 1, Term: 1 << 40}, {Partition: 3, Term: 7}, {Partition: 0, Term: 1}}
	f.call(wire.Request{Kind: wire.KindAdvance, Advance: &wire.AdvanceRequest{Terms: terms}})
	f.reopen()
	reply := f.call(wire.Request{Kind: wire.KindReportTerms, ReportTerms: &wire.ReportTermsRequest{Partitions: allPartitions}})
	actual := convertSlice(reply.Terms.Reports, func(report wire.TermReport) uint64 { return report.Term })
	requireEqual(t, "terms", actual, []uint64{testTerm, 1 << 40, testTerm, 7})
}

func TestEmptyDiskHasALostTermUntilItGetsAFloor(t *testing.T) {
	f := openFixture(t, newBallotOptions(t))
	f.activateAll()
	f.call(newAdvance(testTerm))
	f.reopen()
	f.requireTerm(wire.TermLost, testTerm, 0)
	f.setAllFloors(testTerm)
	f.reopen()
	f.requireTerm(wire.TermKept, testTerm, 0)
}

func TestOldDiskLosesItsTerm(t *testing.T) {
	f := startBallotFixture(t)
	f.call(newCommandRequest(&wire.MarkStaleDisk{BootID: f.getBootID()}))
	f.requireTerm(wire.TermLost, testTerm, 0)
	f.reopen()
	f.requireTerm(wire.TermLost, testTerm, 0)
}

func TestPromisesSurviveAMapChangeButNotALeaveOfTheGroup(t *testing.T) {
	f := startBallotFixture(t)
	f.callAsClient(newPrepare(1))
	f.sendMap(signWithBallots(t, *signMap(t, 2, withServer, nil)))
	f.requirePreempted(newPlainStore(newBallot(0, 0), 1))

	f.sendMap(signWithBallots(t, *signMap(t, 3, withoutServer, withServer)))
	f.requireStatus(pki.RoleRepair, newAdvance(testTerm+1), wire.StatusNotMember)
	earlierBootID := f.getBootID()
	f.requireStatus(pki.RoleRepair, newSetFloor(earlierBootID, testTerm), wire.StatusNotMember)
	f.sendMap(signWithBallots(t, *signMap(t, 4, withServer, withoutServer)))
	f.requireStatus(pki.RoleRepair, newSetFloor(earlierBootID, testTerm), wire.StatusStaleBootID)
	f.requireTerm(wire.TermLost, testTerm, 0)
}

func TestServerWithoutBallotsRefusesTheirRequests(t *testing.T) {
	f := startFixture(t, newOptions(t))
	for _, request := range []wire.Request{newQuery(1), newPrepare(1), newPlainStore(newBallot(0, 0), 1)} {
		f.requireStatus(pki.RoleAdmin, request, wire.StatusNoFloor)
	}
	for _, request := range []wire.Request{newAdvance(2), newSetFloor(f.getBootID(), wire.FirstTerm)} {
		f.requireStatus(pki.RoleAdmin, request, wire.StatusInvalid)
	}
}

func (f *fixture) getMetadataFormat() int {
	f.t.Helper()
	var stored metadata
	requireNoError(f.t, json.Unmarshal(f.log.Metadata(), &stored))
	return stored.FormatVersion
}

func TestActivationKeepsEarlierVersionsAndRefusesFurtherOnes(t *testing.T) {
	f := startFixture(t, newOptions(t))
	f.requireTerm(wire.TermKept, wire.FirstTerm, 0)
	earlier := newPlainStore(wire.RecordBallot{}, 1)
	f.completeWrite(earlier)
	requireEqual(t, "metadata format before the activation", f.getMetadataFormat(), 2)

	f.sendMap(signWithBallots(t, *signMap(t, 2, withServer, nil)))
	requireEqual(t, "metadata format", f.getMetadataFormat(), 3)
	f.setAllFloors(wire.FirstTerm)
	f.requirePayload(earlier)
	f.requirePreempted(newPlainStore(wire.RecordBallot{}, 2))
	f.completeWrite(newPlainStore(f.callAsClient(newQuery(1)).Promise, 2))
}

func TestMapWithoutBallotsCannotFollowOneWithThem(t *testing.T) {
	f := startFixture(t, newOptions(t))
	f.sendMap(signWithBallots(t, *signMap(t, 2, withServer, nil)))
	control := &wire.ControlRequest{SignedMap: signMap(t, 3, withServer, nil).Signed()}
	f.requireStatus(pki.RoleAdmin, wire.Request{Kind: wire.KindExchange, Control: control}, wire.StatusInvalid)
	requireEqual(t, "epoch", f.Map().Epoch, 2)
}
