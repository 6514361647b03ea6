package proposer

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file models one record's group for hours of true time. The register is ideal, because the simulator covers that.
// The proposer, the members' measurements and their chunk indexes are those of the product.

// modelFlaw is a defect that the model's checks must detect.
type modelFlaw string

const (
	flawNone               modelFlaw = ""
	flawTrustsLiars        modelFlaw = "b reports expire a request"
	flawWallClockUptime    modelFlaw = "the uptime follows the wall clock"
	flawUptimeSpansAWipe   modelFlaw = "a wiped member keeps its uptime, and takes no sample"
	flawTrustsLyingSearch  modelFlaw = "b answers finish a search"
	flawTrustsLyingAbsence modelFlaw = "b reports replace a search"
)

type modelMember struct {
	isLiar      bool
	startedAt   time.Duration
	clockOffset time.Duration
	committed   wire.Version
	table       []byte // of committed
	held        requesttable.HeldSerials
	chunks      map[wire.RecordID]register.ReadResult
	index       *requesttable.ChunkIndex
}

// GetDigest implements requesttable.ChunkStore.
func (m *modelMember) GetDigest(id wire.RecordID) wire.ChunkDigest {
	digest := m.chunks[id].Version.Digest
	return wire.ChunkDigest(digest[:])
}

// ReadChunk implements requesttable.ChunkStore.
func (m *modelMember) ReadChunk(id wire.RecordID, digest wire.ChunkDigest) []byte {
	if m.GetDigest(id) != digest {
		return nil
	}
	return m.chunks[id].Value
}

// ReadTable implements requesttable.ChunkStore.
func (m *modelMember) ReadTable(wire.RecordID, wire.TableDigest) []byte { return m.table }

type modelGroup struct {
	random     *rand.Rand
	flaw       modelFlaw
	thresholds quorum.Thresholds
	members    []*modelMember
	// now is the true time.
	now            time.Duration
	epoch          uint64
	allowsRelease7 bool
	// faultRate is the probability of each kind of fault in a step of a call.
	faultRate float64
	// suspendWriter runs between two replies, or before a request. Other calls and faults happen meanwhile.
	suspendWriter func()

	promise wire.RecordBallot
	chosen  register.ReadResult
	// unchosen are above chosen. A ballot may adopt any of them, even if an earlier one has excluded it.
	unchosen []register.ReadResult
	// hasLostChunk means that a chosen table has named a chunk which the group lacks.
	hasLostChunk bool
	chunks       map[wire.RecordID]register.ReadResult

	chunkStoreCount, searchCount, chunkReadCount int
}

func newModelGroup(seed uint64, groupSize int) *modelGroup {
	g := &modelGroup{random: rand.New(rand.NewPCG(seed, 1)), epoch: 1, suspendWriter: func() {}}
	g.thresholds, _ = quorum.NewThresholds(2, groupSize)
	g.chunks = map[wire.RecordID]register.ReadResult{}
	for range groupSize {
		g.members = append(g.members, &modelMember{index: new(requesttable.ChunkIndex), chunks: maps.Clone(g.chunks)})
	}
	for _, index := range g.random.Perm(groupSize)[:g.thresholds.Faults] {
		g.members[index].isLiar = true
	}
	return g
}

func (g *modelGroup) drawFault() bool { return g.random.Float64() < g.faultRate }

// getVouchCount returns b+1, or b if the group has flaw.
func (g *modelGroup) getVouchCount(flaw modelFlaw) int {
	if g.flaw == flaw {
		return g.thresholds.Faults
	}
	return g.thresholds.Vouch
}

func (g *modelGroup) getUptime(m *modelMember) time.Duration {
	if g.flaw == flawWallClockUptime {
		return max(g.now+m.clockOffset-m.startedAt, 0)
	}
	return g.now - m.startedAt
}

func (g *modelGroup) commitOn(m *modelMember) {
	if m.committed.TableDigest != g.chosen.Version.TableDigest {
		serial := requesttable.ReadSerial(g.chosen.Table)
		m.held.RecordCommit(wire.RecordID{}, serial, g.getUptime(m))
	}
	m.committed = g.chosen.Version
	m.table = g.chosen.Table
}

// restartMember loses the member's memory, and then catches it up.
func (g *modelGroup) restartMember(m *modelMember, losesDisk bool) {
	m.held = requesttable.HeldSerials{}
	m.index = new(requesttable.ChunkIndex)
	m.chunks = maps.Clone(g.chunks)
	if losesDisk && g.flaw == flawUptimeSpansAWipe {
		m.committed = g.chosen.Version
		m.table = g.chosen.Table
		return
	}
	m.startedAt = g.now
	if losesDisk {
		m.committed = wire.Version{}
	}
	g.commitOn(m)
}

// drawQuorum returns between q and n members, in random order.
func (g *modelGroup) drawQuorum() []int {
	return g.random.Perm(len(g.members))[:g.thresholds.WriteQuorum+g.random.IntN(len(g.members)-g.thresholds.WriteQuorum+1)]
}

// modelWriter is the Environment of one call. Its clock stands still during a suspension.
type modelWriter struct {
	*modelGroup
	clock     time.Time
	stepCount int
}

const maxModelStepCount = 60

var errModelCrash = errors.New("the writer has crashed")

func (w *modelWriter) beginStep() error {
	if w.drawFault() {
		w.suspendWriter()
	}
	if w.stepCount++; w.stepCount > maxModelStepCount && w.faultRate > 0 {
		return register.SetOutcome(register.ErrUnavailable, errModelCrash)
	}
	return nil
}

func (w *modelWriter) describeRead(result register.ReadResult) register.ReadResult {
	result.Epoch = w.epoch
	return result
}

func (w *modelWriter) Read(id wire.RecordID, _ register.ReadOptions) (register.ReadResult, error) {
	err := w.beginStep()
	if id != (wire.RecordID{}) {
		w.chunkReadCount++
		return w.describeRead(w.chunks[id]), err
	}
	return w.describeRead(w.chosen), err
}

// Prepare takes the base at any moment of the round, so a member's report can be much older or newer than the base.
func (w *modelWriter) Prepare(_ wire.RecordID, options register.PrepareOptions) (register.PrepareResult, error) {
	if err := w.beginStep(); err != nil {
		return register.PrepareResult{}, err
	}
	result := register.PrepareResult{IsPromised: true, MaxStoredBytes: math.MaxInt, VouchCount: w.thresholds.Vouch}
	result.Clocks = make([]wire.Clocks, len(w.members))
	var reports []requesttable.HeldReport
	var absentSerials []uint64
	answering := w.drawQuorum()
	promisedIndex, suspendedIndex := w.random.IntN(len(answering)), w.random.IntN(len(answering))
	for index, member := range answering {
		if index == suspendedIndex && w.drawFault() {
			w.suspendWriter()
		}
		if index == promisedIndex {
			w.promiseBallot(options.Minimum.Nonce, &result)
		}
		m := w.members[member]
		result.Clocks[member].UnixMicro = uint64(modelStartTime.Add(w.now + m.clockOffset).UnixMicro())
		if !m.isLiar && m.committed.HasTable() {
			serial := m.held.GetHeldSerial(wire.RecordID{}, w.getUptime(m))
			reports = append(reports, requesttable.HeldReport{Serial: serial, Committed: m.committed.TableDigest})
			absentSerials = append(absentSerials, m.index.ProveAbsence(wire.RecordID{}, m.committed.TableDigest, options.AbsenceQueries, m))
		} else if m.isLiar {
			reports = append(reports, requesttable.HeldReport{Serial: wire.WholeTableHeld - 1})
			absentSerials = append(absentSerials, math.MaxUint64)
		}
	}
	result.HeldSerial = requesttable.VoteOnHeldSerial(reports, result.Base.Version.TableDigest, w.getVouchCount(flawTrustsLiars))
	if len(options.AbsenceQueries) > 0 {
		result.AbsentSerial = requesttable.SelectVouchedSerial(absentSerials, w.getVouchCount(flawTrustsLyingAbsence))
	}
	return result, nil
}

func (w *modelWriter) promiseBallot(nonce uint64, result *register.PrepareResult) {
	w.promise = wire.RecordBallot{Term: 1, Round: w.promise.Round + 1, Nonce: nonce}
	result.Ballot = w.promise
	index := w.random.IntN(1 + len(w.unchosen))
	result.IsBaseStable = index == 0 && !w.drawFault()
	result.Base = w.describeRead(append([]register.ReadResult{w.chosen}, w.unchosen...)[index])
	result.Committed = w.chosen.Version.Position()
	result.Counter = result.Base.Version.Counter
}

func (w *modelWriter) Store(id wire.RecordID, options register.StoreOptions) (register.StoreResult, error) {
	if err := w.beginStep(); err != nil || options.IsReplaced {
		return register.StoreResult{IsStored: err == nil}, err
	}
	stored := register.ReadResult{Version: options.Version, Value: options.Value, Table: bytes.Clone(options.Table)}
	switch {
	case id != wire.RecordID{}:
		return register.StoreResult{IsStored: w.storeChunk(id, stored)}, nil
	case options.Version.RecordBallot != w.promise:
		return register.StoreResult{}, nil
	case w.drawFault():
		w.unchosen = append(w.unchosen, stored)
		return register.StoreResult{}, nil
	}
	w.chosen = stored
	w.unchosen = nil
	w.checkChunks()
	for _, member := range w.drawQuorum() {
		w.commitOn(w.members[member])
	}
	if w.drawFault() {
		return register.StoreResult{}, register.SetOutcome(register.ErrOutcomeUnknown, errModelCrash)
	}
	return register.StoreResult{IsStored: true}, nil
}

func (g *modelGroup) checkChunks() {
	if g.faultRate == 0 {
		return
	}
	table, _ := requesttable.Decode(g.chosen.Table)
	readChunk := func(id wire.RecordID) ([]byte, error) { return g.chunks[id].Value, nil }
	for _, chain := range table.Chains {
		isComplete, _ := requesttable.VisitChunks(wire.RecordID{}, chain.ChunkChain, readChunk, func(*requesttable.Table) {})
		g.hasLostChunk = g.hasLostChunk || !isComplete
	}
}

func (w *modelWriter) storeChunk(id wire.RecordID, chunk register.ReadResult) (isStored bool) {
	if chunk.Version.Less(w.chunks[id].Version) || w.drawFault() {
		return false
	}
	w.chunkStoreCount++
	w.chunks[id] = chunk
	holders := w.drawQuorum()
	if w.faultRate == 0 {
		holders = w.random.Perm(len(w.members))
	}
	for _, member := range holders {
		w.members[member].chunks[id] = chunk
	}
	return true
}

// SendTicket gives every call its turn at once.
func (w *modelWriter) SendTicket(request *wire.Request) TicketAnswers {
	return modelAnswers{w, request.Chunks}
}

func (*modelWriter) RepeatTicket(*wire.Request, time.Duration, int) func() { return func() {} }
func (*modelWriter) Sleep(time.Duration) error                             { return nil }
func (w *modelWriter) Now() time.Time                                      { return w.clock }
func (w *modelWriter) Random() uint64                                      { return w.random.Uint64() }
func (w *modelWriter) RequiresRelease8() bool                              { return !w.allowsRelease7 }

type modelAnswers struct {
	writer *modelWriter
	lookup *wire.ChunkLookup
}

func (a modelAnswers) Thresholds() quorum.Thresholds {
	thresholds := a.writer.thresholds
	thresholds.Vouch = a.writer.getVouchCount(flawTrustsLyingSearch)
	return thresholds
}

func (modelAnswers) Generation() uint64 { return 0 }

func (a modelAnswers) Receive(_ time.Duration, handle func(*TicketAnswer) bool) (bool, error) {
	w := a.writer
	if a.lookup != nil {
		w.searchCount++
		if err := w.beginStep(); err != nil {
			return false, err
		}
	}
	for _, member := range w.drawQuorum() {
		answer := &TicketAnswer{Member: member}
		switch m := w.members[member]; {
		case a.lookup == nil:
			answer.Reply = &wire.TicketReply{State: wire.TicketIsNext}
		case m.isLiar:
			answer.Chunks = &wire.ChunkAnswer{}
		default:
			answer.Chunks = m.index.FindRequests(wire.RecordID{}, a.lookup, m)
		}
		if handle(answer) {
			return true, nil
		}
	}
	return false, nil
}
