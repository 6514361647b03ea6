package simulation

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/coordinator/engine"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/healing"
)

// maxEventCount ends a run that makes no progress in simulated time.
const maxEventCount = 5_000_000

// Options apply to every seed.
type Options struct {
	Mutation Mutation
	// Transport is TransportBySeed if it is empty.
	Transport Transport
	Ballots   Ballots
	// ChecksOnlyResults turns off the check of the servers' states, so that only a wrong result is a violation.
	ChecksOnlyResults bool
	// HasPatches adds patches to the workload of every seed, and not only of every fourth.
	HasPatches bool
	// HasSteadyWriters keeps new writes arriving during the progress checks. It finds starvation, but is off
	// by default because its load exceeds the capacity of some seeds (journal/simulation-campaigns.md).
	HasSteadyWriters bool
	// HasLargeChanges gives every seed membership changes of up to six servers, and of regions and owners.
	HasLargeChanges bool
	// HasSmallTables gives request tables so small a capacity that most seeds exceed it, and repeats more requests.
	HasSmallTables bool
	// OmitsValues makes the reads of the workload and of the progress check request only the version, as a watch does.
	OmitsValues bool
	// Trace, if set, receives one line for each message, fault and operation.
	Trace io.Writer
}

// ViolationKind classifies a Violation.
type ViolationKind string

// The kinds of violation.
const (
	ViolationStaleRead       ViolationKind = "stale read"
	ViolationForgedRead      ViolationKind = "forged read"
	ViolationLostWrite       ViolationKind = "lost write"
	ViolationInflatedCounter ViolationKind = "inflated counter"
	ViolationExcluded        ViolationKind = "stable version excluded"
	ViolationTwoWinners      ViolationKind = "two winners"
	ViolationLowBallot       ViolationKind = "low ballot"
	ViolationRepeatedRequest ViolationKind = "repeated request"
	ViolationNotLinearizable ViolationKind = "not linearizable"
	ViolationFalseAccusation ViolationKind = "false accusation"
	ViolationNoProgress      ViolationKind = "no progress"
	ViolationMalformed       ViolationKind = "malformed message"
	ViolationFailure         ViolationKind = "unexpected error"
	ViolationPanic           ViolationKind = "panic"
)

// IsWrongAnswer reports whether a client got, or could have got, an answer that breaks a promise.
func (k ViolationKind) IsWrongAnswer() bool {
	return slices.Contains([]ViolationKind{
		ViolationStaleRead, ViolationForgedRead, ViolationLostWrite, ViolationInflatedCounter, ViolationExcluded, ViolationTwoWinners, ViolationNotLinearizable,
		ViolationLowBallot, ViolationRepeatedRequest,
	}, k)
}

// Violation is the first broken promise of a run.
type Violation struct {
	Seed        uint64        `json:"seed"`
	Kind        ViolationKind `json:"kind"`
	At          time.Duration `json:"simulated_nanoseconds"`
	Description string        `json:"description"`
}

func (v *Violation) Error() string {
	return fmt.Sprintf("seed %d: %s at %v: %s", v.Seed, v.Kind, v.At.Round(time.Microsecond), v.Description)
}

// Result is the outcome of one seed.
type Result struct {
	Violation   *Violation // nil if the run passed
	Counts      Counts
	Fingerprint uint64 // a hash of every reply, in order
}

// simulation is the state of one run.
type simulation struct {
	scheduler
	settings
	transportState
	transport         Transport
	ballots           Ballots
	seed              uint64
	mutation          Mutation
	allowsLostWrites  bool // only a panic or a forgery is a violation
	checksOnlyResults bool
	hasLargeChanges   bool
	hasPatches        bool
	tableCapacity     requesttable.Capacity            // zero for the default
	keptWriteCount    int                              // see getFinishedRequests
	finishedRequests  []*requesttable.FinishedRequests // of all hosts
	omitsValues       bool
	healing           healing.Options // of the agents of drawRun
	queues            queueSettings
	trace             io.Writer

	initialMap  *cluster.Map
	thresholds  quorum.Thresholds
	servers     []*server
	serversByID map[string]*server
	hosts       []*host
	agents      []*host
	adminStore  *cluster.Store // has the latest map
	changeCount int            // the calls of startChange
	records     []*record
	// inventedRecords are outside the workload: that of a removal race.
	inventedRecords []*record
	adversary       adversary
	ignoredServers  serverSet // the administrator has given up their copies
	// hasSilentServers means that recover runs during faults, so that it may rightly advise giving up a correct server.
	hasSilentServers bool
	stabilitySamples []stabilitySample
	handleRefusedMap func(*server) // nil in a script

	rules []*linkRule
	// interceptMessage sees each message before the rules do.
	interceptMessage func(message)
	frameBuffer      []byte

	coroutines       []*coroutine
	idleCoroutines   []*coroutine
	runningCoroutine *coroutine

	counts      Counts
	fingerprint *xxh3.Hasher
	violation   *Violation
}

// settings are the properties of a run's environment that are not faults with a start and an end.
type settings struct {
	network            networkProfile
	clockDrift         time.Duration // relative to nominalClockRate
	hasFrozenWallClock bool
	planSource         planSource
	engineLimits       engine.Limits
	maxSyncDuration    time.Duration
	segmentBytes       int
	retention          time.Duration
	maxPendingCount    int
	allowsRefusals     bool // more than b members may shed a call
	skipsMaintenance   bool // of the servers, which would take most of the time of a long script
	// refusesBatches makes repair read every record by vote, as it does those with large values.
	refusesBatches   bool
	minValueBytes    int
	adminClockOffset time.Duration
}

// Run executes one seed.
func Run(seed uint64, options Options) Result {
	s := newSimulation(seed, options)
	s.runProtected(func() {
		run := s.drawRun()
		run.hasSteadyWriters = options.HasSteadyWriters
		run.injectFaults()
		run.checkLiveness()
	})
	s.close()
	s.countTransportTotals()
	s.counts[CountEvents] = s.eventCount
	s.counts[CountSimulatedSeconds] = int(s.now.Round(time.Second) / time.Second)
	defer s.releaseMemory()
	return Result{Violation: s.violation, Counts: s.counts, Fingerprint: s.fingerprint.Sum64()}
}

// releaseMemory cuts the references of a finished run. The product's pooled objects keep some into it, and the
// next run takes those objects, so each run would otherwise keep all earlier ones alive.
func (s *simulation) releaseMemory() {
	for _, h := range s.hosts {
		*h = host{}
	}
	for _, finished := range s.servers {
		*finished = server{}
	}
	*s = simulation{}
}

func newSimulation(seed uint64, options Options) *simulation {
	s := &simulation{
		scheduler: scheduler{random: rand.New(rand.NewPCG(seed, seed*0x9e3779b97f4a7c15))},
		settings:  settings{maxSyncDuration: time.Millisecond, segmentBytes: 2048},
		seed:      seed, mutation: options.Mutation, checksOnlyResults: options.ChecksOnlyResults, trace: options.Trace,
		serversByID: map[string]*server{}, counts: Counts{}, fingerprint: xxh3.New(),
	}
	s.hasLargeChanges = options.HasLargeChanges
	s.hasPatches = options.HasPatches || seed%patchSeedInterval == patchSeedInterval-1
	s.omitsValues = options.OmitsValues
	s.transport, s.hostsByCertificate = options.Transport, map[string]*host{}
	if options.HasSmallTables {
		s.tableCapacity = s.drawSmallCapacity()
	}
	s.ballots = options.Ballots.resolveForSeed(seed)
	s.adversary = adversary{sim: s, period: time.Hour, isColluding: true}
	s.adversary.random = rand.New(&s.adversary.source)
	return s
}

// close checks the histories and ends every task, so that no coroutine outlives the run.
func (s *simulation) close() {
	s.checkHistories()
	for _, h := range s.hosts {
		h.stop()
	}
	for _, c := range s.coroutines {
		c.close()
	}
}

func (s *simulation) runFor(duration time.Duration) {
	for deadline := s.now + duration; s.violation == nil && s.runNextEvent(deadline); {
		if s.eventCount > maxEventCount {
			s.reportViolation(ViolationNoProgress, "the run exceeds %d events", maxEventCount)
		}
	}
}

// runUntil reports whether isDone, which it polls, became true within timeout.
func (s *simulation) runUntil(timeout time.Duration, isDone func() bool) bool {
	const pollInterval = 100 * time.Millisecond
	for deadline := s.now + timeout; s.violation == nil; s.runFor(pollInterval) {
		if isDone() {
			return true
		}
		if s.now >= deadline {
			break
		}
	}
	return false
}

func (s *simulation) reportViolation(kind ViolationKind, format string, arguments ...any) {
	isIgnored := s.allowsLostWrites && kind != ViolationPanic && kind != ViolationForgedRead
	if s.violation == nil && !isIgnored {
		s.violation = &Violation{Seed: s.seed, Kind: kind, At: s.now, Description: fmt.Sprintf(format, arguments...)}
	}
}

func (s *simulation) tracef(format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%10.6f %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) traceMessage(m message) {
	if s.trace == nil {
		return
	}
	request, reply := m.request, m.reply
	switch {
	case reply == nil:
		s.tracef("  %s -> %s %v epoch=%d record=%x version=%v %v minimum=%v %s", m.host.name, m.server.ID,
			request.Kind, request.Map.Epoch, request.Record[:1], formatVersion(request.Version), formatVersions(request.Versions),
			request.Minimum, formatControlRequest(request.Control))
	case reply.Control != nil:
		control := *reply.Control
		control.SignedMap = nil
		s.tracef("  %s <- %s %v %v %v epoch=%d %v", m.host.name, m.server.ID, reply.Kind, reply.Status, reply.State, reply.Map.Epoch, control)
	default:
		s.tracef("  %s <- %s %v %v %v record=%x counter=%d committed=%v %v marked=%b promise=%v value=%v bytes=%d+%d",
			m.host.name, m.server.ID, reply.Kind, reply.Status, reply.State, request.Record[:1], reply.Counter, formatVersion(reply.Committed),
			formatVersions(reply.Versions), reply.Marked, reply.Promise, reply.ValueVersion, len(reply.Value), len(reply.Table))
	}
}

func formatControlRequest(control *wire.ControlRequest) string {
	if control == nil {
		return ""
	}
	return fmt.Sprintf("map=%t partitions=%v boot=%d undecided=%v decided=%v",
		len(control.SignedMap) > 0, control.Partitions, control.BootID, control.Undecided, control.Decided)
}
