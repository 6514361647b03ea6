package replica

import (
	"fmt"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// testTerm is the floor that startBallotFixture sets.
const testTerm = 3

var testRecord = newWrite(0, 1).record

// signWithBallots returns spec as a map that has ballots from epoch 1 on.
func signWithBallots(t testingT, spec cluster.Map) *cluster.Map {
	t.Helper()
	spec.BallotEpoch = 1
	signed, err := cluster.SignMap(spec, signingKey)
	requireNoError(t, err)
	return signed
}

func newBallotOptions(t testingT) Options {
	options := newOptions(t)
	options.BootstrapMap = signWithBallots(t, *options.BootstrapMap)
	return options
}

// startBallotFixture returns an active replica that has ballots and floors.
func startBallotFixture(t testingT) *fixture {
	t.Helper()
	f := startFixture(t, newBallotOptions(t))
	f.setAllFloors(testTerm)
	return f
}

// restartWithFloors reopens the replica, and returns it to service.
func (f *fixture) restartWithFloors() {
	f.t.Helper()
	f.reopen()
	f.activateAll()
	f.setAllFloors(testTerm + 2)
}

func listAllTerms(term uint64) []wire.PartitionTerm {
	return convertSlice(allPartitions, func(partition uint32) wire.PartitionTerm {
		return wire.PartitionTerm{Partition: partition, Term: term}
	})
}

func newSetFloor(bootID, term uint64) wire.Request {
	return wire.Request{Kind: wire.KindSetFloor, SetFloor: &wire.SetFloorRequest{BootID: bootID, Terms: listAllTerms(term)}}
}

func newAdvance(term uint64) wire.Request {
	return wire.Request{Kind: wire.KindAdvance, Advance: &wire.AdvanceRequest{Terms: listAllTerms(term)}}
}

func (f *fixture) setAllFloors(term uint64) {
	f.t.Helper()
	f.call(newSetFloor(f.getBootID(), term))
}

// getTerms has a report only for the partition of testRecord.
func (f *fixture) getTerms() *wire.TermsReply {
	f.t.Helper()
	return f.call(wire.Request{Kind: wire.KindReportTerms, ReportTerms: &wire.ReportTermsRequest{Partitions: []uint32{0}}}).Terms
}

func (f *fixture) requireTerm(state wire.TermState, term, floor uint64) {
	f.t.Helper()
	requireEqual(f.t, "term report", f.getTerms().Reports[0], wire.TermReport{State: state, Term: term, Floor: floor})
}

func newBallot(round, nonce uint64) wire.RecordBallot {
	return wire.RecordBallot{Term: testTerm, Round: round, Nonce: nonce}
}

// newBallotWrite returns a version of testRecord in the shared ballot of testTerm.
func newBallotWrite(counter uint64) write {
	w := newWrite(0, counter)
	w.version.RecordBallot = newBallot(0, 0)
	return w
}

// newPlainStore returns the Store of a version of testRecord that has no request table.
func newPlainStore(ballot wire.RecordBallot, counter uint64) wire.Request {
	w := newWrite(0, counter)
	w.version.RecordBallot = ballot
	return wire.Request{Kind: wire.KindStore, Record: w.record, Version: w.version, Value: w.value}
}

// newEditStore is newPlainStore with a request table.
func newEditStore(ballot wire.RecordBallot, counter uint64) wire.Request {
	return attachTable(newPlainStore(ballot, counter), fmt.Appendf(nil, "table of counter %d.", counter))
}

func attachTable(store wire.Request, table []byte) wire.Request {
	store.Table = table
	store.Version.TableDigest = wire.ComputeTableDigest(table)
	return store
}

func toInstall(store wire.Request) wire.Request {
	store.Kind = wire.KindInstall
	return store
}

func newPrepare(nonce uint64) wire.Request {
	return wire.Request{Kind: wire.KindPrepare, Record: testRecord, Minimum: wire.RecordBallot{Nonce: nonce}}
}

func newQuery(nonce uint64) wire.Request {
	return wire.Request{Kind: wire.KindQuery, Record: testRecord, Minimum: wire.RecordBallot{Nonce: nonce}}
}

// requireStatus sends request, syncs, and requires that its reply has the expected status.
func (f *fixture) requireStatus(role pki.Role, request wire.Request, expected wire.Status) *wire.Reply {
	f.t.Helper()
	recorder := f.send(role, request)
	if recorder.reply == nil {
		requireNoError(f.t, f.Sync(f.now))
	}
	requireEqual(f.t, request.Kind.String()+" status", recorder.reply.Status, expected)
	return recorder.reply
}

func (f *fixture) callAsClient(request wire.Request) *wire.Reply {
	f.t.Helper()
	return f.requireStatus(pki.RoleClient, request, wire.StatusOK)
}

func (f *fixture) requirePreempted(store wire.Request) *wire.Reply {
	f.t.Helper()
	return f.requireStatus(pki.RoleClient, store, wire.StatusPreempted)
}

func (f *fixture) commitStore(store wire.Request) {
	f.commit(write{record: store.Record, version: store.Version})
}

func (f *fixture) completeWrite(store wire.Request) {
	f.t.Helper()
	f.callAsClient(store)
	f.commitStore(store)
}

// fetchStored fetches the version of store, with its value and its table.
func (f *fixture) fetchStored(store wire.Request) *wire.Reply {
	f.t.Helper()
	return f.callAsClient(wire.Request{
		Kind: wire.KindFetch, Record: store.Record, Versions: []wire.Version{store.Version},
		ValueChoice: wire.ValueHighest, TableChoice: wire.TableAny, AsksInspections: true,
	})
}

func (f *fixture) requirePayload(store wire.Request) {
	f.t.Helper()
	reply := f.fetchStored(store)
	requireEqual(f.t, "value version", reply.ValueVersion, store.Version)
	requireEqual(f.t, "value", string(reply.Value), string(store.Value))
	requireEqual(f.t, "table", string(reply.Table), string(store.Table))
}

// removeAbandoned marks and removes the version of store, as an agent does.
func (f *fixture) removeAbandoned(store wire.Request) {
	f.t.Helper()
	request := wire.Request{Kind: wire.KindMark, Record: store.Record, Versions: []wire.Version{store.Version}, Control: &wire.ControlRequest{}}
	marked := f.call(request).Control
	request.Kind = wire.KindRemove
	request.Control = &wire.ControlRequest{BootID: marked.BootID, MarkNumber: marked.MarkNumber}
	f.call(request)
	requireEqual(f.t, "held version count", len(f.fetchStored(store).Versions), 0)
}
