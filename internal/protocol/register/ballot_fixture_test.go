package register

import "pickett.example/maskstore/internal/protocol/wire"

const ownNonce = 7

var testTable = []byte("table")

func makeBallot(round, nonce uint64) wire.RecordBallot {
	return wire.RecordBallot{Term: wire.FirstTerm, Round: round, Nonce: nonce}
}

// makeEdit returns the version of makeValue(counter) with testTable, in another writer's exclusive ballot.
func makeEdit(counter, round uint64) wire.Version {
	version := makeVersion(counter)
	version.RecordBallot, version.TableDigest = makeBallot(round, 1), wire.ComputeTableDigest(testTable)
	return version
}

// makeFullPage returns a page with the value and the table of its highest version.
func makeFullPage(committed wire.Version, pending ...wire.Version) wire.Reply {
	reply := wire.Reply{Committed: committed, Versions: pending, ValueVersion: committed, Table: testTable}
	if len(pending) > 0 {
		reply.ValueVersion = pending[len(pending)-1]
	}
	reply.Value = makeValue(reply.ValueVersion.Counter)
	return reply
}

func attachPromise(reply wire.Reply, promise wire.RecordBallot) wire.Reply {
	reply.Promise = promise
	return reply
}

func makePreemption(promise wire.RecordBallot) wire.Reply {
	return wire.Reply{Status: wire.StatusPreempted, Promise: promise}
}

// restartOperation restarts the operation with the current f.group.
func (f *fixture) restartOperation() *fixture {
	f.unanswered = nil
	f.operation.Start(f.now, f.group)
	return f
}

// findRequest returns the latest unanswered request of kind, or nil.
func (f *fixture) findRequest(kind wire.Kind) (request *wire.Request) {
	for _, m := range f.unanswered {
		if m.Kind == kind {
			request = m.Request
		}
	}
	return request
}

func (f *fixture) tickUntilRequest(kind wire.Kind) *wire.Request {
	f.t.Helper()
	for range 10 {
		if request := f.findRequest(kind); request != nil {
			return request
		}
		f.tick()
	}
	f.t.Fatalf("the operation sent no %v", kind)
	return nil
}
