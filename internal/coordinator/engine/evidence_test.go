package engine

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// measureP99 returns the simulated read latency of callers that each pause for interval between reads.
func (f *fixture) measureP99(callerCount int, interval time.Duration) time.Duration {
	var latencies []time.Duration
	for caller := range callerCount {
		var readOnce func()
		readOnce = func() {
			read := &testOperation{Operation: Operation{Record: wire.RecordID{byte(caller)}}}
			read.next = func() {
				requireEqual(f.t, "error", read.Err, nil)
				latencies = append(latencies, read.latency)
				f.AfterFunc(interval, readOnce)
			}
			f.startOperation(read, DefaultTimeout)
		}
		f.AfterFunc(time.Duration(caller)*time.Millisecond, readOnce)
	}
	for len(latencies) < 200*callerCount {
		f.runFor(time.Second)
	}
	slices.Sort(latencies)
	return latencies[len(latencies)*99/100]
}

func TestLiarsDelayReadsNoMoreThanStoppedServers(t *testing.T) {
	slowtest.SkipIfShort(t)
	delayEveryTenth := func(delay time.Duration) func(*wire.Request, *wire.Reply) time.Duration {
		replyCount := 0
		return func(*wire.Request, *wire.Reply) time.Duration {
			if replyCount++; replyCount%10 == 0 {
				return delay
			}
			return 0
		}
	}
	behaviors := map[string]func(*wire.Request, *wire.Reply) time.Duration{
		"drops a tenth":  delayEveryTenth(dropReply),
		"delays a tenth": delayEveryTenth(minRequestTimeout - 50*time.Millisecond),
		"withholds values": func(_ *wire.Request, reply *wire.Reply) time.Duration {
			reply.ValueVersion, reply.Value, reply.ValueBytes = wire.Version{}, nil, wire.MaxStoredBytes
			return 0
		},
		"floods pages": func(request *wire.Request, reply *wire.Reply) time.Duration {
			for version := request.Cursor; request.Kind == wire.KindRead && len(reply.Versions) < wire.PageSize; {
				version = version.GetPredecessor()
				reply.Versions, reply.IsTruncated = slices.Insert(reply.Versions, 0, version), true
			}
			return 0
		},
	}
	stoppedLatency := roundTripsMilliseconds[6] * time.Millisecond
	for name, alter := range behaviors {
		for callerCount, interval := range map[int]time.Duration{1: time.Second, 16: time.Millisecond} {
			f := newFixture(t, DefaultLimits)
			f.setValue(make([]byte, 40<<10))
			f.links[0].alter, f.links[1].alter = alter, alter
			if actual := f.measureP99(callerCount, interval); actual > stoppedLatency {
				t.Errorf("%s, %d callers: p99 is %v, expected at most %v", name, callerCount, actual, stoppedLatency)
			}
		}
	}
}

func TestProvenLiarIsNoLongerAsked(t *testing.T) {
	f, requestCount, accusationCounts := newFixture(t, DefaultLimits), 0, map[int]int{}
	for member, link := range f.links {
		link.alter = func(request *wire.Request, _ *wire.Reply) time.Duration {
			if request.Kind == wire.KindExchange {
				accusationCounts[member] += len(request.Control.Accusations)
			}
			return 0
		}
	}
	f.links[0].alter = func(_ *wire.Request, reply *wire.Reply) time.Duration {
		requestCount++
		reply.Committed.Counter++
		return 0
	}
	for range 10 {
		f.requireValue(f.startRead(time.Second), "old")
		f.runFor(time.Second)
	}
	requireEqual(t, "number of requests, which are one Read, its Fetch as a spare and the audit,", requestCount, 3)
	requireEqual(t, "FalseCommits", f.Evidence()[0].FalseCommits, 1)

	requireEqual(t, "number of members that an idle client has told", len(accusationCounts), len(f.links)-1)
	for range 2 * len(f.links) {
		f.Exchange(f.options.Store.Map().Servers[1], nil, func(*wire.Reply, error) {})
		f.runFor(time.Second)
	}
	requireEqual(t, "number of accusations to the polled member", accusationCounts[1], 2)
}

func TestSlowReadOfAContendedRecordCausesNoAudit(t *testing.T) {
	for queueingDelay, expectedCount := range map[time.Duration]int{0: 18, slowJobTime: 9} {
		f := newFixture(t, DefaultLimits)
		newer := f.version
		newer.Counter++
		for member, link := range f.links {
			link.alter = func(_ *wire.Request, reply *wire.Reply) time.Duration {
				if member == 0 && f.requestCounts[wire.KindRead] == 1 {
					reply.Committed = newer
				} else if member == 1 || member == 2 {
					reply.Versions = []wire.Version{{Counter: newer.Counter + uint64(member)}}
				}
				return queueingDelay
			}
		}
		f.requireValue(f.startRead(time.Second), "old")
		f.runFor(time.Second)
		requireEqual(t, "number of Reads", f.requestCounts[wire.KindRead], expectedCount)
	}
}

func TestInvalidMapsAreFetchedRarely(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	f.links[0].alter = func(request *wire.Request, reply *wire.Reply) time.Duration {
		if reply.Control = (&wire.ControlReply{SignedMap: []byte("invalid")}); request.Kind != wire.KindExchange {
			reply.Status = wire.StatusWrongMap
		}
		return 0
	}
	f.measureP99(1, time.Millisecond)
	requireEqual(t, "number of Exchanges", f.requestCounts[wire.KindExchange], 0)

	// The operations now stall, and so ask the only server that refuses the map.
	for _, link := range f.links[1:] {
		link.alter = dropEveryReply
	}
	f.runFor(invalidExchangeInterval)
	requireEqual(t, "number of Exchanges", f.requestCounts[wire.KindExchange], 1)
}

func TestSmallValueOnlyReadTransfersNoLargeValue(t *testing.T) {
	const maxBytes = wire.MaxSmallValueBytes + wire.MaxStoredBytes - wire.MaxValueBytes // a small value in the largest envelope
	f := newFixture(t, DefaultLimits)
	f.alterAllLinks(func(_ *wire.Request, reply *wire.Reply) time.Duration {
		requireEqual(t, "the reply has a large value", len(reply.Value) > maxBytes, false)
		return 0
	})
	for _, valueBytes := range []int{wire.MaxSmallValueBytes, wire.MaxSmallValueBytes + 1, maxBytes, maxBytes + 1} {
		f.setValue(make([]byte, valueBytes))
		read := &testOperation{}
		read.Read.MaxValueBytes = wire.MaxSmallValueBytes
		requireEqual(t, "error", f.waitFor(f.startOperation(read, time.Second)), nil)
		requireEqual(t, "RequiredValueBytes is set", read.ReadResult.RequiredValueBytes > 0, valueBytes > maxBytes)
	}
}

func TestReadWithTheRequiredLimitTakesOneRound(t *testing.T) {
	const valueBytes = 1 << 20
	for _, isSizeStated := range []bool{true, false} {
		f := newFixture(t, DefaultLimits)
		f.setValue(make([]byte, valueBytes))
		f.alterAllLinks(func(_ *wire.Request, reply *wire.Reply) time.Duration {
			if !isSizeStated { // as if every member had a higher pending version with a small value
				reply.ValueBytes = 1
			}
			return 0
		})
		readWithLimit := func(maxValueBytes int) register.ReadResult {
			read := &testOperation{}
			read.Read.MaxValueBytes = maxValueBytes
			requireEqual(t, "error", f.waitFor(f.startOperation(read, DefaultTimeout)), nil)
			return read.ReadResult
		}
		for _, maxValueBytes := range []int{wire.MaxSmallValueBytes, valueBytes - 1} {
			requireEqual(t, "RequiredValueBytes", readWithLimit(maxValueBytes).RequiredValueBytes, valueBytes)
		}
		result := readWithLimit(valueBytes)
		requireEqual(t, "length of the value", len(result.Value), valueBytes)
		requireEqual(t, "Rounds", result.Rounds, 1)
	}
}

func TestOversizedReplyAfterTheResultExcludesItsServer(t *testing.T) {
	f, readCount := newFixture(t, DefaultLimits), 0
	f.links[8].alter = func(_ *wire.Request, reply *wire.Reply) time.Duration {
		readCount++
		reply.ValueVersion, reply.Value = f.version, make([]byte, wire.MaxSmallValueBytes)
		return 0
	}
	for range 3 {
		f.requireValue(f.startRead(DefaultTimeout), "old")
		f.runFor(time.Second)
	}
	requireEqual(t, "number of Reads that the server received", readCount, 1)
	requireEqual(t, "MalformedReplies", f.Evidence()[8].MalformedReplies, 1)
}

func TestReadContinuesOnceItsValueIsReserved(t *testing.T) {
	const valueBytes = 1 << 20
	for _, hasMemory := range []bool{true, false} {
		f := newFixture(t, DefaultLimits)
		f.setValue(make([]byte, valueBytes))
		isReserved := false
		f.alterAllLinks(func(_ *wire.Request, reply *wire.Reply) time.Duration {
			requireEqual(t, "a value was sent without a reservation", len(reply.Value) > 0 && !isReserved, false)
			return 0
		})
		read := &testOperation{}
		read.Read.MaxValueBytes = wire.MaxSmallValueBytes
		read.TryReserve = func(requiredBytes int) bool {
			requireEqual(t, "the size to reserve", requiredBytes, valueBytes)
			isReserved = hasMemory
			return hasMemory
		}
		requireEqual(t, "error", f.waitFor(f.startOperation(read, DefaultTimeout)), nil)
		requireEqual(t, "the read has the value", len(read.ReadResult.Value) == valueBytes, hasMemory)
		requireEqual(t, "RequiredValueBytes is set", read.ReadResult.RequiredValueBytes > 0, !hasMemory)
	}
}
