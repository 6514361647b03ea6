package engine

import (
	"errors"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

func newSheddingFixture(t *testing.T, busyCount int, cutoff wire.Priority) *fixture {
	f := newFixtureWithMap(t, DefaultLimits, 1)
	for _, link := range f.links[:busyCount] {
		link.cutoff = cutoff | wire.SustainedFlag
	}
	return f
}

func TestRefusalsOfBMembersFailNoCall(t *testing.T) {
	f := newSheddingFixture(t, 2, 1)
	for _, link := range f.links[2:] { // The calls outlast every time that a refusal could start.
		link.roundTrip = 800 * time.Millisecond
	}
	for range 5 {
		f.requireValue(f.startRead(DefaultTimeout), "old")
	}
}

func TestRefusedReadFailsAtOnceAndTheNextSendsNothing(t *testing.T) {
	f := newSheddingFixture(t, len(roundTripsMilliseconds), 1)
	for _, maxLatency := range []time.Duration{30 * time.Millisecond, 0} {
		read := f.startRead(DefaultTimeout)
		if err := f.waitFor(read); !errors.Is(err, register.ErrUnavailable) || !errors.Is(err, register.ErrOverloaded) || read.latency > maxLatency {
			t.Errorf("the read ended after %v with %v, expected a refusal within %v", read.latency, err, maxLatency)
		}
		f.runFor(50 * time.Millisecond)
		requireEqual(t, "number of Reads", f.requestCounts[wire.KindRead], len(f.links))
	}
	requireEqual(t, "error of a Store", f.waitFor(f.startWrite(DefaultTimeout)), nil)
	f.requireReleased()
}

// Every caller either gets all its answers or none, so the servers waste no work on half of a chart.
func TestCallersOfOneClientAreShedIndependently(t *testing.T) {
	const callerCount, readCount = 100, 3
	f := newSheddingFixture(t, len(roundTripsMilliseconds), 1+wire.MaxCallPriority/2)
	var reads []*testOperation
	for number := range callerCount * readCount {
		read := &testOperation{Operation: Operation{Record: newRecordID(number), Caller: uint64(number / readCount)}}
		reads = append(reads, f.startOperation(read, DefaultTimeout))
	}
	f.runFor(time.Second)
	servedCount := 0
	for number, read := range reads {
		requireEqual(t, "number of OnDone calls", read.doneCount, 1)
		requireEqual(t, "whether a caller's read failed like its first", read.Err != nil, reads[number-number%readCount].Err != nil)
		if read.Err == nil {
			servedCount++
		}
	}
	if share := float64(servedCount) / float64(len(reads)); share < 0.35 || share > 0.65 {
		t.Errorf("a share of %.2f of the reads succeeded, expected about half", share)
	}
	f.requireReleased()
}

func TestBriefSheddingFailsNoCall(t *testing.T) {
	f := newSheddingFixture(t, len(roundTripsMilliseconds), wire.MaxCallPriority-5)
	read := &testOperation{}
	for f.getPriority(f.now, read.Caller) < wire.MaxCallPriority-5 {
		read.Caller++
	}
	f.startOperation(read, DefaultTimeout)
	f.runFor(100 * time.Millisecond)
	for _, link := range f.links {
		link.cutoff = 0
	}
	f.requireValue(read, "old")
}

func TestCallIsRetriedUntilTheOverloadIsSustainedOrItsLongTimeoutRunsLow(t *testing.T) {
	for cutoff, timeout := range map[wire.Priority]time.Duration{1: DefaultTimeout, 1 | wire.SustainedFlag: time.Minute} {
		f := newFixtureWithMap(t, DefaultLimits, 1)
		setCutoffs := func(cutoff wire.Priority) {
			for _, link := range f.links {
				link.cutoff = cutoff
			}
		}
		setCutoffs(cutoff)
		read := f.startRead(timeout)
		f.runFor(5 * time.Second)
		if count, limit := f.requestCounts[wire.KindRead], 11*len(f.links); count > limit {
			t.Errorf("the call sent %d Reads in 5 s, expected at most %d", count, limit)
		}
		setCutoffs(0)
		f.requireValue(read, "old")
	}
}

// Servers of release 0.7.0 would reject a priority.
func TestCallsHaveNoPriorityBeforeTheUpgradeIsFinished(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	for _, link := range f.links {
		link.cutoff = 1
	}
	f.requireValue(f.startRead(DefaultTimeout), "old")
}
