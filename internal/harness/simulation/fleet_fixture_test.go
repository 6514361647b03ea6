package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

const (
	// fleetEditShare of the calls are edits, each a read and then a write.
	fleetEditShare = 0.1
	// fleetRecordCount keeps writers from meeting.
	fleetRecordCount = 1024
)

// fleetScript has many independent workstations, whose calls arrive at random times whatever the earlier ones do.
type fleetScript struct {
	*loadScript
	workstations []*workstation
	calls        []*fleetCall
}

type fleetCall struct {
	startedAt, duration      time.Duration
	isEdit, isDone, isFailed bool
	record                   *record
}

var fleetTopology = topology{faults: 2, groupSize: 10, serverCount: 12, partitionCount: 256}

func newFleetScript(t *testing.T, layout topology) *fleetScript {
	slowtest.SkipIfShort(t)
	s := &fleetScript{loadScript: newLoadScript(t, 1, layout, 0)}
	for _, server := range s.servers {
		server.endpoint.replayCacheSize = 1 << 15
	}
	s.allowsRefusals = true
	writer := s.addClient()
	for index := range uint32(fleetRecordCount) {
		id := s.initialMap.GetFirstRecordID(index % uint32(layout.partitionCount))
		id[4], id[5], id[6], id[7] = byte(s.random.Uint32()), byte(s.random.Uint32()), byte(index>>8), byte(index)
		s.records = append(s.records, &record{id: id})
		writer.newWrite(s.records[index], recordValueBytes).start(0)
		s.runFor(2 * time.Millisecond)
	}
	s.runFor(time.Second)
	for range fleetSize {
		w := s.attachTransport(s.addHost(pki.RoleClient, s.adminStore.CloneInMemory()))
		for range s.servers {
			w.roundTrips = append(w.roundTrips, s.drawUniformDuration(28*time.Millisecond))
		}
		w.loadCookies(1000 * time.Hour)
		s.workstations = append(s.workstations, w)
	}
	s.runFor(10 * time.Second) // A client that has just started dials every silent server.
	return s
}

func (s *fleetScript) startCall() {
	w := drawElement(s.random, s.workstations...)
	call := &fleetCall{startedAt: s.now, isEdit: s.drawBool(fleetEditShare), record: drawElement(s.random, s.records...)}
	s.calls = append(s.calls, call)
	finish := func(e *execution) {
		call.isDone, call.isFailed, call.duration = true, e.err != nil, s.now-call.startedAt
	}
	read := w.newRead(call.record, register.ReadOptions{})
	read.onDone = func() {
		if !call.isEdit || read.err != nil {
			finish(read)
			return
		}
		write := w.newWrite(call.record, recordValueBytes)
		write.onDone = func() { finish(write) }
		write.start(operationTimeout)
	}
	read.start(operationTimeout)
}

// fleetPhase is a period with one rate of calls.
type fleetPhase struct {
	calls                  []*fleetCall
	duration               time.Duration
	packetCount, dialCount int
}

func (s *fleetScript) countPackets() (packetCount int) {
	for _, w := range s.workstations {
		packetCount += w.sentPacketCount
	}
	return packetCount
}

// runPhase returns before its last calls have ended. See finishCalls.
func (s *fleetScript) runPhase(callsPerSecond float64, duration time.Duration) fleetPhase {
	callCount, packetCount, dialCount := len(s.calls), s.countPackets(), s.counts[CountDials]
	for end := s.now + duration; s.now < end && s.violation == nil; s.startCall() {
		s.runFor(time.Duration(s.random.ExpFloat64() / callsPerSecond * float64(time.Second)))
	}
	return fleetPhase{s.calls[callCount:], duration, s.countPackets() - packetCount, s.counts[CountDials] - dialCount}
}

func (s *fleetScript) finishCalls() {
	for s.violation == nil && slices.ContainsFunc(s.calls, func(call *fleetCall) bool { return !call.isDone }) {
		s.runFor(100 * time.Millisecond)
	}
}

// fleetFigures summarizes a phase. Times are in seconds.
type fleetFigures struct {
	successesPerSecond, failedShare float64
	editRatio                       float64 // the edits' share of the successful calls, over their share of all
	readP99, failureP99             float64 // of the successful reads, and of the failed calls
	packetsPerCall, dialsPerCall    float64
}

func (p fleetPhase) summarize() fleetFigures {
	var reads, failures []time.Duration
	editCount := 0
	for _, call := range p.calls {
		if call.isEdit {
			editCount++
		}
		if call.isFailed {
			failures = append(failures, call.duration)
		} else if !call.isEdit {
			reads = append(reads, call.duration)
		}
	}
	callCount, successCount := float64(len(p.calls)), float64(len(p.calls)-len(failures))
	return fleetFigures{
		successesPerSecond: successCount / p.duration.Seconds(),
		failedShare:        float64(len(failures)) / callCount,
		editRatio:          (1 - float64(len(reads))/max(successCount, 1)) * callCount / float64(editCount),
		readP99:            findP99Seconds(reads),
		failureP99:         findP99Seconds(failures),
		packetsPerCall:     float64(p.packetCount) / callCount,
		dialsPerCall:       float64(p.dialCount) / callCount,
	}
}

func findP99Seconds(durations []time.Duration) float64 {
	if len(durations) == 0 {
		return 0
	}
	slices.Sort(durations)
	return durations[len(durations)*99/100].Seconds()
}
