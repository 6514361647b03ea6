package simulation

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

// This file models the scenarios of a hot record without CPU time, so that their latencies repeat exactly.
// Each pair of a workstation and a server has its own round trip of 2 to 30 ms, as in the harness.

const (
	hotValueBytes   = 2048
	slowRoundTrip   = 400 * time.Millisecond
	restartInterval = 4 * time.Second
	stallOffset     = time.Second
)

// hotWorkload is the load on one record of a group of ten. The rates are per second.
type hotWorkload struct {
	name                          string
	duration                      time.Duration
	clientCount                   int
	readRate                      float64
	putRate, editRate, patchRate  float64
	burstWriterCount, editorCount int // each of them writes without a pause
	isEdited                      bool
	lie                           byzantine.Behavior // of one server, unless empty
	hasNoisyServer                bool               // it is paused for 20 to 200 ms, a fifth of the time
	groupSize                     int                // 10 if zero
	hasPausedServer               bool
	hasRestarts                   bool          // of another server in every fourth second
	hasSlowServer                 bool          // its round trips are slowRoundTrip longer
	isLocal                       bool          // divides the round trips by 20
	serverMegabits                int           // per second; 0 for no limit
	clockSkew                     time.Duration // the largest difference between two workstations' clocks

	hasSecondLiar bool
	hasRequestIDs bool // in the patches and the conditional writes
	updateRate    float64
	patchBytes    int
	valueBytes    int           // 0 means hotValueBytes
	stall         time.Duration // of three members, from stallOffset on
	// With allowsFailures, a failed operation is no error. Its latency is in hotResult.failures.
	allowsFailures bool
	// measuredFrom omits the operations that arrive earlier from the latencies.
	measuredFrom time.Duration
}

// hotResult has the latencies of a hotWorkload in ms, and the messages of its reads in both directions.
type hotResult struct {
	reads, puts, edits, failures []float64
	// appliedCount counts the measured edits that were no conflict. writerMessageCount includes the reads of edits.
	appliedCount, writerMessageCount int
	receivedBytes                    int // by the readers
	// limits has the round trip to the q-th nearest correct member, for each read.
	limits                                     []float64
	secondRoundCount, messageCount, frameBytes int
}

// hotRecordModel runs one hotWorkload.
type hotRecordModel struct {
	*loadScript
	workload hotWorkload
	// The readers never write, so that their messages can be counted.
	readers, writers []*workstation
	correct          []*server
	startedAt        time.Duration
	endsAt           time.Duration
	runningCount     int
	result           hotResult
}

func runHotWorkload(t testing.TB, seed uint64, workload hotWorkload) hotResult {
	layout := groupTopology
	layout.groupSize = cmp.Or(workload.groupSize, layout.groupSize)
	layout.serverCount = layout.groupSize
	m := &hotRecordModel{loadScript: newLoadScript(t, seed, layout, 1), workload: workload}
	m.workload.valueBytes = cmp.Or(workload.valueBytes, hotValueBytes)
	m.network.meanJitter = 100 * time.Microsecond
	m.startServerMaintenance()
	m.startAgent(agent.Options{})
	m.startAgent(agent.Options{})
	for range workload.clientCount {
		m.readers = append(m.readers, m.addWorkstation())
		m.writers = append(m.writers, m.addWorkstation())
	}
	if workload.editorCount > 0 { // Like the scenario's editor, the first one is near to half of the group.
		for index, milliseconds := range []time.Duration{15, 15, 3, 4, 6, 8, 11, 19, 26, 29} {
			m.writers[0].roundTrips[index] = milliseconds * time.Millisecond / m.getScale()
		}
	}
	if workload.isEdited {
		firstEdit := m.writers[0].newQueuedUpdate(m.records[0])
		firstEdit.valueBytes = workload.valueBytes
		m.measureCalls(firstEdit.start(0).progress)
	}
	// Every workstation has measured its round trips, but has not heard of the faults or of the latest inspections.
	for _, w := range slices.Concat(m.readers, m.writers) {
		for range 2 {
			m.schedule(m.drawUniformDuration(time.Second), func() { w.newRead(m.records[0], register.ReadOptions{}).start(0) })
		}
	}
	m.runFor(8 * time.Second)
	m.injectFaults()
	m.interceptMessage = m.countMessage
	m.startLoad()
	m.runFor(workload.duration)
	if !m.runUntil(operationTimeout, func() bool { return m.runningCount == 0 }) {
		t.Fatalf("%d operations have not ended: %v", m.runningCount, m.violation)
	}
	return m.result
}

func (m *hotRecordModel) addWorkstation() *workstation {
	h := m.addHost(pki.RoleClient, m.adminStore.CloneInMemory())
	h.clockOffset = time.Second + m.drawUniformDuration(m.workload.clockSkew)
	w := m.attachTransport(h)
	for range m.servers {
		roundTrip := 2*time.Millisecond + m.drawUniformDuration(28*time.Millisecond)
		w.roundTrips = append(w.roundTrips, roundTrip/m.getScale())
	}
	w.loadCookies(1000 * time.Hour)
	return w
}

func (m *hotRecordModel) getScale() time.Duration {
	if m.workload.isLocal {
		return 20
	}
	return 1
}

func (m *hotRecordModel) injectFaults() {
	m.correct = m.servers
	if m.workload.lie != "" {
		m.makeByzantine(m.correct[0])
		m.adversary.behaviors = []byzantine.Behavior{m.workload.lie}
		m.adversary.selectStrategy = func(*call) strategy { return useBehavior }
		m.correct = m.correct[1:]
	}
	if m.workload.hasSecondLiar {
		m.makeByzantine(m.correct[0])
		m.correct = m.correct[1:]
	}
	if stalledAt := m.now + stallOffset; m.workload.stall > 0 {
		m.addRule(dropMessage, func(sent message) bool {
			return m.now >= stalledAt && m.now < stalledAt+m.workload.stall && slices.Contains(m.correct[:3], sent.server)
		})
	}
	if m.workload.hasNoisyServer {
		m.pauseRepeatedly(m.correct[0])
	}
	if paused := m.correct[0]; m.workload.hasPausedServer {
		m.addRule(dropMessage, func(sent message) bool { return sent.server == paused })
		m.correct = m.correct[1:]
	}
	for index := 0; m.workload.hasRestarts && time.Duration(index)*restartInterval < m.workload.duration; index++ {
		m.schedule(time.Duration(index)*restartInterval, func() {
			m.correct[index].crash(false)
			m.schedule(time.Second/2, m.correct[index].start)
		})
	}
	if m.workload.hasSlowServer {
		for _, w := range slices.Concat(m.readers, m.writers) {
			w.roundTrips[m.correct[0].index] += slowRoundTrip
		}
	}
	if m.workload.serverMegabits != 0 {
		link := bottleneck{timePerByte: 8 * time.Microsecond / time.Duration(m.workload.serverMegabits), queueBytes: math.MaxInt32}
		for _, server := range m.servers {
			server.endpoint.uplink = link
			server.endpoint.downlink = link
		}
	}
}

func (m *hotRecordModel) pauseRepeatedly(noisy *server) {
	m.schedule(80*time.Millisecond+m.drawUniformDuration(720*time.Millisecond), func() {
		rule := m.addRule(holdMessage, func(sent message) bool { return sent.server == noisy })
		m.schedule(20*time.Millisecond+m.drawUniformDuration(180*time.Millisecond), func() {
			m.removeRule(rule)
			m.pauseRepeatedly(noisy)
		})
	})
}

func (m *hotRecordModel) countMessage(sent message) {
	isReader := sent.host.workstation != nil && (sent.host.index-m.readers[0].index)%2 == 0
	if m.now < m.startedAt+m.workload.measuredFrom {
		return
	}
	if !isReader {
		m.result.writerMessageCount++
		return
	}
	m.result.messageCount++
	if sent.reply != nil {
		replyBytes := len(wire.AppendReply(nil, sent.reply))
		m.result.frameBytes += replyBytes
		m.result.receivedBytes += replyBytes
	} else {
		m.result.frameBytes += len(wire.AppendRequest(nil, sent.request))
	}
}

func (m *hotRecordModel) startLoad() {
	m.startedAt = m.now
	m.endsAt = m.now + m.workload.duration
	m.scheduleArrivals(m.workload.readRate, m.startRead)
	m.scheduleArrivals(m.workload.putRate, func() { m.startPut(drawElement(m.random, m.writers...), func() {}) })
	m.scheduleArrivals(m.workload.editRate, func() { m.startEdit(drawElement(m.random, m.writers...), func() {}) })
	m.scheduleArrivals(m.workload.patchRate, func() {
		call := drawElement(m.random, m.writers...).newPatchCall(m.records[0])
		call.paddingBytes = m.workload.patchBytes
		call.valueBytes = m.workload.valueBytes
		if m.workload.hasRequestIDs {
			call.repetition = &repetition{id: m.random.Uint64() | 1}
			call.isNeverRepeated = true
		}
		m.measureLatency(call.start(operationTimeout).progress, &m.result.edits, func() {})
	})
	m.scheduleArrivals(m.workload.updateRate, func() {
		call := drawElement(m.random, m.writers...).newQueuedUpdate(m.records[0])
		m.measureLatency(call.start(operationTimeout).progress, &m.result.edits, func() {})
	})
	for _, w := range m.writers[:m.workload.burstWriterCount] {
		m.repeatUntilEnd(w, m.startPut)
	}
	for _, w := range m.writers[:m.workload.editorCount] {
		m.repeatUntilEnd(w, m.startEdit)
	}
}

// scheduleArrivals calls start at the times of a Poisson process.
func (m *hotRecordModel) scheduleArrivals(rate float64, start func()) {
	for offset := 0.0; rate > 0; {
		if offset += m.random.ExpFloat64() / rate; offset >= m.workload.duration.Seconds() {
			return
		}
		m.schedule(time.Duration(offset*float64(time.Second)), start)
	}
}

func (m *hotRecordModel) repeatUntilEnd(w *workstation, start func(w *workstation, onDone func())) {
	if m.now < m.endsAt {
		m.schedule(0, func() { start(w, func() { m.repeatUntilEnd(w, start) }) })
	}
}

func (m *hotRecordModel) measureLatency(e *execution, latencies *[]float64, onDone func()) {
	startedAt := m.now
	m.runningCount++
	e.onDone = func() {
		hasFailed := e.err != nil && !errors.Is(e.err, errConflict)
		if hasFailed && !m.workload.allowsFailures {
			m.t.Errorf("a %s has failed: %v", e.kind, e.err)
		}
		m.runningCount--
		switch latency := (m.now - startedAt).Seconds() * 1000; {
		case startedAt < m.startedAt+m.workload.measuredFrom:
		case hasFailed:
			m.result.failures = append(m.result.failures, latency)
		default:
			*latencies = append(*latencies, latency)
			if latencies == &m.result.edits && e.err == nil {
				m.result.appliedCount++
			}
		}
		onDone()
	}
}

func (m *hotRecordModel) startRead() {
	w := drawElement(m.random, m.readers...)
	var roundTrips []time.Duration
	for _, server := range m.correct {
		roundTrips = append(roundTrips, w.roundTrips[server.index])
	}
	slices.Sort(roundTrips)
	m.result.limits = append(m.result.limits, roundTrips[m.thresholds.WriteQuorum-1].Seconds()*1000)
	e, isMeasured := w.newRead(m.records[0], register.ReadOptions{}), m.now >= m.startedAt+m.workload.measuredFrom
	m.measureLatency(e, &m.result.reads, func() {
		if e.Trace.Rounds > 1 && isMeasured {
			m.result.secondRoundCount++
		}
	})
	e.start(operationTimeout)
}

func (m *hotRecordModel) startPut(w *workstation, onDone func()) {
	e := w.newWrite(m.records[0], m.workload.valueBytes)
	m.measureLatency(e, &m.result.puts, onDone)
	e.start(operationTimeout)
}

// startEdit reads the record, and then measures a write that expects the result.
func (m *hotRecordModel) startEdit(w *workstation, onDone func()) {
	read := w.newRead(m.records[0], register.ReadOptions{})
	m.measureLatency(read, new([]float64), func() {
		call := w.newConditionalCall(m.records[0], &read.version)
		call.valueBytes = m.workload.valueBytes
		if m.workload.hasRequestIDs {
			call.repetition = m.newRepetition(m.records[0], false)
		}
		m.measureLatency(call.start(operationTimeout).progress, &m.result.edits, onDone)
	})
	read.start(operationTimeout)
}

// getReadRatio returns the read p99 over the p99 of the network's limit.
func (r *hotResult) getReadRatio() float64 {
	return computeQuantile(r.reads, 0.99) / computeQuantile(r.limits, 0.99)
}

// hotWorkloads have the names of the scenarios that they model, if there is one.
var hotWorkloads = []hotWorkload{
	{name: "hot-edits", duration: 8 * time.Second, clientCount: 300, readRate: 1000, editorCount: 1, lie: byzantine.Forge, hasPausedServer: true},
	{name: "hot-edits-idle", duration: 8 * time.Second, clientCount: 2000, readRate: 250, editorCount: 1, lie: byzantine.Forge, hasPausedServer: true},
	{name: "hot-mixed", duration: 8 * time.Second, clientCount: 100, readRate: 400, putRate: 100, editRate: 2},
	{name: "hot-mixed-edited", duration: 8 * time.Second, clientCount: 100, readRate: 400, putRate: 100, editRate: 2, isEdited: true},
	{name: "hot-puts-faulty", duration: 8 * time.Second, clientCount: 100, readRate: 400, putRate: 100, lie: byzantine.Forge, hasPausedServer: true},
	{name: "patches", duration: 8 * time.Second, clientCount: 200, readRate: 400, patchRate: 100, isEdited: true, lie: byzantine.Forge},
	{name: "rare-edits", duration: time.Minute, clientCount: 200, readRate: 20, editRate: 3, lie: byzantine.Forge, hasPausedServer: true},
	{
		name: "slow-link-and-liar", duration: 8 * time.Second, clientCount: 64, readRate: 400, putRate: 10, editRate: 25,
		lie: byzantine.Inflate, hasSlowServer: true, isLocal: true,
	},
	{
		name: "slow-link-and-burst", duration: time.Second, clientCount: 64, readRate: 1000, editorCount: 8, burstWriterCount: 4,
		lie: byzantine.Inflate, hasSlowServer: true, isLocal: true,
	},
	{
		name: "burst-with-edits", duration: 2 * time.Second, clientCount: 400, readRate: 1800, editRate: 5, burstWriterCount: 200, serverMegabits: 100,
	},
	{
		name: "mixed-faulty", duration: 8 * time.Second, clientCount: 100, readRate: 400, putRate: 10, editRate: 25,
		lie: byzantine.Forge, hasPausedServer: true,
	},
	{
		name: "noisy-member", duration: 8 * time.Second, clientCount: 200, readRate: 400, patchRate: 50, isEdited: true,
		lie: byzantine.Forge, hasSecondLiar: true, hasNoisyServer: true,
	},
	{
		name: "noisy-member-of-11", duration: 8 * time.Second, clientCount: 200, readRate: 400, patchRate: 50, isEdited: true,
		lie: byzantine.Forge, hasSecondLiar: true, hasNoisyServer: true, groupSize: 11,
	},
	{name: "burst-with-restarts", duration: 12 * time.Second, clientCount: 40, readRate: 250, burstWriterCount: 20, hasPausedServer: true, hasRestarts: true},
	{name: "burst", duration: 2 * time.Second, clientCount: 400, readRate: 1800, putRate: 180, burstWriterCount: 200, serverMegabits: 100},
	{
		name: "burst-faulty", duration: 2 * time.Second, clientCount: 400, readRate: 1800, putRate: 180, burstWriterCount: 200, serverMegabits: 100,
		lie: byzantine.Forge, hasPausedServer: true, clockSkew: time.Second,
	},
	{name: "burst-edited", duration: 2 * time.Second, clientCount: 400, readRate: 1800, putRate: 180, burstWriterCount: 200, serverMegabits: 100, isEdited: true},
}

// BenchmarkHotRecordModel reports simulated times. Each iteration adds a seed to them.
func BenchmarkHotRecordModel(b *testing.B) {
	for _, workload := range slices.Concat(hotWorkloads, hottestWorkloads) {
		b.Run(workload.name, func(b *testing.B) {
			var total hotResult
			for seed := uint64(0); b.Loop(); seed++ {
				total.add(runHotWorkload(b, seed, workload))
			}
			for name, latencies := range map[string][]float64{"read": total.reads, "put": total.puts, "edit": total.edits, "failure": total.failures} {
				if len(latencies) > 0 {
					b.ReportMetric(computeQuantile(latencies, 0.5), name+"-p50-ms")
					b.ReportMetric(computeQuantile(latencies, 0.99), name+"-p99-ms")
				}
			}
			readCount := float64(len(total.reads))
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(total.getReadRatio(), "read-p99/limit")
			b.ReportMetric(100*float64(total.secondRoundCount)/readCount, "second-round-%")
			b.ReportMetric(float64(total.messageCount)/readCount, "messages/read")
			b.ReportMetric(float64(total.frameBytes)/1000/readCount, "kB/read")
			b.ReportMetric(float64(total.receivedBytes)/1000/readCount, "received-kB/read")
			writeCount := float64(len(total.puts) + len(total.edits))
			seconds := (workload.duration - workload.measuredFrom).Seconds() * float64(b.N)
			b.ReportMetric(float64(total.writerMessageCount)/(writeCount+float64(len(total.failures))), "messages/write")
			b.ReportMetric(writeCount/seconds, "writes/s")
			b.ReportMetric(float64(total.appliedCount)/seconds, "applied-edits/s")
			b.ReportMetric(float64(len(total.failures))/seconds, "failures/s")
		})
	}
}

func (r *hotResult) add(other hotResult) {
	r.reads = append(r.reads, other.reads...)
	r.puts = append(r.puts, other.puts...)
	r.edits = append(r.edits, other.edits...)
	r.failures = append(r.failures, other.failures...)
	r.appliedCount += other.appliedCount
	r.writerMessageCount += other.writerMessageCount
	r.receivedBytes += other.receivedBytes
	r.limits = append(r.limits, other.limits...)
	r.secondRoundCount += other.secondRoundCount
	r.messageCount += other.messageCount
	r.frameBytes += other.frameBytes
}
