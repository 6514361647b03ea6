package engine

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
)

// slowLink is a mockLink that delivers no value, and nothing that is queued behind one.
type slowLink struct {
	*mockLink
	// isTransmitting says that the first queued request cannot be discarded.
	isTransmitting bool
}

func (f *fixture) installSlowLinks(isTransmitting bool, members ...int) (links []*slowLink) {
	for _, member := range members {
		link := &slowLink{f.links[member], isTransmitting}
		f.GetPeer(f.options.Store.Map().Servers[member]).Link = link
		links = append(links, link)
	}
	return links
}

func (l *slowLink) Flush() {
	if countQueuedBytes(l) == 0 {
		l.mockLink.Flush()
	}
}

func (l *slowLink) Abort(err error) {
	if requests := l.queued; len(requests) > 0 {
		l.queued = nil
		l.fixture.AfterFunc(0, func() { l.receiver.HandleFailure(requests[0].ID, requests[len(requests)-1].ID, err) })
	}
}

func (l *slowLink) CountAbandonedBytes(isAwaited func(uint64) bool) (byteCount int) {
	for _, request := range l.queued {
		if !isAwaited(request.ID) {
			byteCount += len(request.Value)
		}
	}
	return byteCount
}

func (l *slowLink) DiscardAbandoned(isAwaited func(uint64) bool) (ids []uint64) {
	first := l.queued[0]
	l.queued = slices.DeleteFunc(l.queued, func(request *wire.Request) bool {
		if isAwaited(request.ID) || (l.isTransmitting && request == first) {
			return false
		}
		ids = append(ids, request.ID)
		return true
	})
	l.fixture.AfterFunc(0, l.Flush)
	return ids
}

func countQueuedBytes(links ...*slowLink) (byteCount int) {
	for _, link := range links {
		byteCount += link.CountAbandonedBytes(func(uint64) bool { return false })
	}
	return byteCount
}

func (f *fixture) startStore(value []byte) *testOperation {
	options := &register.StoreOptions{Version: wire.Version{Counter: 100}, Value: value}
	return f.startOperation(&testOperation{Operation: Operation{Store: options}}, DefaultTimeout)
}

// 0.6 stress-1, stress-6
func TestCopiesOfFinishedWritesShareOneBudget(t *testing.T) {
	f, value := newFixture(t, Limits{}), make([]byte, 120_000)
	links, peakBytes := f.installSlowLinks(false, 7, 8), 0
	for range 300 {
		requireEqual(t, "error of the write", f.waitFor(f.startStore(value)), nil)
		peakBytes = max(peakBytes, countQueuedBytes(links...))
	}
	if peakBytes < unreservedBudgetBytes/2 || peakBytes > unreservedBudgetBytes+2*sweepIntervalBytes {
		t.Errorf("the slow members' queues have held up to %d bytes, expected about %d", peakBytes, unreservedBudgetBytes)
	}
}

func TestTransfersInProgressAreAbortedBeyondTheBudget(t *testing.T) {
	f := newFixture(t, Limits{})
	links := f.installSlowLinks(true, 7, 8)
	f.memory.runningBytes.Store(unreservedBudgetBytes - wire.MaxStoredBytes)
	requireEqual(t, "error of the write", f.waitFor(f.startStore(make([]byte, wire.MaxValueBytes))), nil)
	requireEqual(t, "number of queued bytes", countQueuedBytes(links...), wire.MaxValueBytes)
}

// 0.6 stress-2
func TestStalledOperationDisplacesTheCopiesOfFinishedWrites(t *testing.T) {
	for _, isTransmitting := range []bool{false, true} {
		f := newFixture(t, Limits{})
		links := f.installSlowLinks(isTransmitting, 7, 8)
		for range 3 {
			requireEqual(t, "error of a large write", f.waitFor(f.startStore(make([]byte, 1<<20))), nil)
		}
		f.runFor(3 * time.Second)
		requireEqual(t, "error of a write that needs no slow member", f.waitFor(f.startWrite(DefaultTimeout)), nil)
		requireEqual(t, "number of queued bytes", countQueuedBytes(links...), 6<<20)
		f.links[0].alter = dropEveryReply
		requireEqual(t, "error of a write that needs a slow member", f.waitFor(f.startWrite(4*time.Second)), nil)
	}
}

// 0.6 stress-4
func TestSecondCopiesOfDownloadsShareOneBudget(t *testing.T) {
	const readCount, downloadTime = 20, 900 * time.Millisecond
	f := newFixture(t, Limits{})
	f.setValue(make([]byte, wire.MaxValueBytes))
	downloadCount := 0
	f.alterAllLinks(func(_ *wire.Request, reply *wire.Reply) time.Duration {
		if len(reply.Value) == 0 {
			return 0
		}
		downloadCount++
		return downloadTime
	})
	var reads []*testOperation
	for index := range readCount {
		operation := Operation{Record: wire.RecordID{byte(index)}, Read: register.ReadOptions{MaxValueBytes: wire.MaxStoredBytes}}
		reads = append(reads, f.startOperation(&testOperation{Operation: operation}, DefaultTimeout))
	}
	for _, read := range reads {
		f.requireValue(read, string(f.value))
	}
	if maxCount := readCount + maxExtraDownloadBytes/wire.MaxValueBytes; downloadCount <= readCount || downloadCount > maxCount {
		t.Errorf("%d reads have started %d downloads, expected some more, and at most %d", readCount, downloadCount, maxCount)
	}
	requireEqual(t, "runningBytes", f.memory.runningBytes.Load(), 0)
}

// 0.6 stress-3
func TestUnvouchedTablesShareOneBudget(t *testing.T) {
	f, table := newFixture(t, Limits{}), make([]byte, wire.MaxTableBytes)
	digest := wire.ComputeTableDigest(table)
	f.alterAllLinks(dropEveryReply)
	f.links[0].alter = func(request *wire.Request, reply *wire.Reply) time.Duration {
		if request.TableChoice == wire.TableAny {
			reply.Versions, reply.Table = []wire.Version{{Counter: 100, TableDigest: digest}}, table
		}
		return 0
	}
	for index := range 20 {
		options := register.ReadOptions{NeedsTable: true, MaxValueBytes: wire.MaxSmallValueBytes}
		f.startOperation(&testOperation{Operation: Operation{Record: wire.RecordID{byte(index)}, Read: options}}, time.Second)
	}
	f.runFor(rpc.StallTime)
	requireEqual(t, "runningBytes", int(f.memory.runningBytes.Load()), maxUnvouchedBytes/len(table)*len(table))
	f.runFor(time.Second)
	requireEqual(t, "runningBytes after the reads", f.memory.runningBytes.Load(), 0)
}
