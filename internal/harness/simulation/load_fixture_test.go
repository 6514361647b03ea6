package simulation

import (
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	operationsPerMinute = 48 // 0.8 a second
	writeInterval       = 11
	recordValueBytes    = 2000
	usedRecordCount     = 200
	operationTimeout    = 10 * time.Second
)

var contractTopology = topology{faults: 2, groupSize: 10, serverCount: 240, siteCount: 60, partitionCount: 1024}

// loadScript is one workstation with the production transport, in front of a cluster at round trips of 2 to 30 ms.
type loadScript struct {
	*simulation
	t           testing.TB
	workstation *workstation
	// liars are b members of every record's group. They are correct until a test says otherwise.
	liars          []*server
	operationCount int
	failureCount   int
}

// traffic is what a workstation did, per minute.
type traffic struct{ packetCount, dialCount, failureCount float64 }

func newLoadScript(t testing.TB, seed uint64, layout topology, recordCount int) *loadScript {
	s := &loadScript{simulation: newSimulation(seed, Options{ChecksOnlyResults: true, Ballots: BallotsFromStart}), t: t}
	if *printsTrace {
		s.trace = t.Output()
	}
	t.Cleanup(func() {
		if s.close(); s.violation != nil {
			t.Error(s.violation)
		}
	})
	s.segmentBytes, s.planSource, s.skipsMaintenance = 256<<10, productionPlans, true
	s.operationCount = 4 * int(seed) // A minute has four writes or five, and the seeds must not agree on that.
	s.createCluster(layout, 0)
	s.servers = s.servers[:layout.serverCount]
	for _, server := range s.servers {
		// The simulator's jitter adds about 2 ms.
		server.getEndpoint().roundTrip = s.drawUniformDuration(28 * time.Millisecond)
	}
	s.liars = drawSample(s.random, s.servers, layout.serverCount*layout.faults/layout.groupSize)
	s.writeRecords(recordCount)
	return s
}

// replaceWorkstation stops the last one, and starts one that has the current map and no cookie.
func (s *loadScript) replaceWorkstation() *workstation {
	if s.workstation != nil {
		s.workstation.stop()
	}
	s.workstation = s.attachTransport(s.addHost(pki.RoleClient, s.adminStore.CloneInMemory()))
	return s.workstation
}

// writeRecords selects partitions that have exactly b liars.
func (s *loadScript) writeRecords(recordCount int) {
	writer := s.addClient()
	for partition := range uint32(s.initialMap.PartitionCount) {
		members := s.getGroup(s.initialMap, partition)
		liars := slices.DeleteFunc(members, func(member *server) bool { return !slices.Contains(s.liars, member) })
		if len(liars) == s.thresholds.Faults && len(s.records) < recordCount {
			s.records = append(s.records, &record{id: s.initialMap.GetFirstRecordID(partition)})
			writer.newWrite(s.records[len(s.records)-1], recordValueBytes).start(0)
			s.runFor(20 * time.Millisecond)
		}
	}
	s.runFor(time.Second)
	if s.counts[CountWrites] != recordCount {
		s.t.Fatalf("%d records were written, expected %d", s.counts[CountWrites], recordCount)
	}
}

// runWorkload starts the operations of each minute at random times, and returns the averages.
func (s *loadScript) runWorkload(minuteCount int) traffic {
	w := s.workstation
	packetCount, dialCount, failureCount := w.sentPacketCount, s.counts[CountDials], s.failureCount
	for range minuteCount {
		for range operationsPerMinute {
			s.schedule(s.drawUniformDuration(time.Minute), s.startOperation)
		}
		s.runFor(time.Minute)
	}
	getAverage := func(count int) float64 { return float64(count) / float64(minuteCount) }
	return traffic{
		packetCount:  getAverage(w.sentPacketCount - packetCount),
		dialCount:    getAverage(s.counts[CountDials] - dialCount),
		failureCount: getAverage(s.failureCount - failureCount),
	}
}

func (s *loadScript) startOperation() {
	record := drawElement(s.random, s.records...)
	e := s.workstation.newRead(record, register.ReadOptions{})
	if s.operationCount++; s.operationCount%writeInterval == 0 {
		e = s.workstation.newWrite(record, recordValueBytes)
	}
	e.onDone = func() {
		if e.err != nil {
			s.failureCount++
		}
	}
	e.start(operationTimeout)
}

// publishMap gives servers a new map with the same members, as key activate does.
func (s *loadScript) publishMap(servers []*server) {
	current := s.adminStore.Map()
	next, err := cluster.SignMap(current.NewSuccessor(current.Servers, nil), signingKey)
	if err == nil {
		err = s.adminStore.PublishMap(next)
	}
	if err != nil {
		s.t.Fatal(err)
	}
	for _, server := range servers {
		request := wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{SignedMap: next.Signed()}}
		if reply := server.callDirectly(pki.RoleAdmin, request); reply.Map != next.ID() {
			s.t.Fatalf("%s has the map %v, expected %v", server.ID, reply.Map, next.ID())
		}
	}
}
