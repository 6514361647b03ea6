package simulation

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/sketch"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

// strategy is how the Byzantine servers answer. The adaptive strategies see every server's state
// and every version written, acknowledge every Store, and answer under whichever map the caller has.
type strategy string

const (
	imitateOldest   strategy = "imitate-oldest"   // support the correct member that is furthest behind
	imitateInactive strategy = "imitate-inactive" // tell an agent that its target is up to date
	imitateNewest   strategy = "imitate-newest"   // support a partial write
	commitNewest    strategy = "commit-newest"    // report a partial write as committed
	inventState     strategy = "invent-state"     // any mix of old, recent and forged versions
	staySilent      strategy = "stay-silent"      // acknowledge Stores and nothing else
	useBehavior     strategy = "use-behavior"     // one of byzantine.Behaviors
)

var strategies = []strategy{imitateOldest, imitateInactive, imitateNewest, commitNewest, inventState, staySilent, useBehavior}

// adversary controls all Byzantine servers.
type adversary struct {
	sim *simulation
	// selectStrategy and the lies draw from random, which is seeded again for each
	// request. Colluding servers get the same seed for one caller, record and period.
	selectStrategy func(*call) strategy
	behaviors      []byzantine.Behavior
	period         time.Duration
	isColluding    bool
	feignsRecovery bool
	// inventsInspections attacks only progress, so it is off while faults need the liars' acknowledgements.
	inventsInspections bool
	positionTables     []wire.PositionTable // see replayPositions
	proposals          [][]byte             // see inventVote
	// controlsAllVotes makes every server answer with supportEveryBallot. The promises must hold even then.
	controlsAllVotes bool
	source           rand.PCG
	random           *rand.Rand
}

func (a *adversary) handleCall(c *call) {
	s, request := a.sim, c.request
	seed := uint64(c.host.index)<<32 | uint64(request.Record[0])<<8
	if !a.isColluding {
		seed |= uint64(c.server.index)
	}
	a.source.Seed(s.seed^(seed*0x9e3779b97f4a7c15), uint64(s.now/a.period)*0xd1342543de82ef95)
	selected := a.selectStrategy(c)
	reply := &wire.Reply{}
	switch kind := request.Kind; {
	case selected == useBehavior:
		a.applyBehavior(c)
		return
	case kind.IsUpload() || kind == wire.KindInstallBatch || kind == wire.KindCommit || isActivationStep(kind) || kind == wire.KindExchange:
		// The real replica keeps up, because the server becomes honest at the end of some runs.
		c.server.execute(pki.RoleRepair, request, responderFunc(func(*wire.Reply) {}))
		reply.Superseded, reply.Map = a.random.IntN(2) == 0, c.host.store.Map().ID()
	case selected == staySilent:
		return
	case kind == wire.KindSearchChunks:
		reply.Chunks = a.inventChunkAnswer(request.Chunks)
	case kind == wire.KindTicket:
		reply.Ticket = a.inventTicketReply(request)
	case kind == wire.KindReportTerms || kind == wire.KindAdvance || kind == wire.KindSetFloor || kind == wire.KindReinstate:
		reply.Terms = a.inventTerms(c, selected)
	case kind == wire.KindReportOpeningTerms:
		reply.Terms = a.inventTerms(c, selected)
	case request.Minimum.IsExclusive():
		reply = a.answerWriter(c, selected)
	case kind == wire.KindFetchBatch:
		reply.Batch = a.inventBatch(c, selected)
	case kind == wire.KindVote:
		reply.Vote = a.inventVote(c, selected)
	case kind == wire.KindHeartbeat:
		reply.AgentIDs = a.inventAgentIDs()
	case kind == wire.KindRefuteMissedWrites:
		reply.Control = &wire.ControlReply{MissedWrites: []wire.MissedWrite{{Counter: math.MaxUint64}}}
	case kind == wire.KindExchangePositions:
		reply.Positions = a.replayPositions(request.Positions.Table)
	case kind.IsCommand(): // It acknowledges, and changes nothing.
	case kind == wire.KindStatus:
		reply.Map = request.Map
	case kind == wire.KindMark || kind == wire.KindRemove:
		reply.Control = &wire.ControlReply{MarkNumber: 1}
	case kind == wire.KindSummarize:
		reply.Control = &wire.ControlReply{}
		for _, partition := range request.Control.Partitions {
			reply.Control.Summaries = append(reply.Control.Summaries, a.imitateSummary(selected, partition))
		}
	case kind == wire.KindSketch:
		reply.Control = &wire.ControlReply{Sketch: a.imitateSketch(c, selected)}
	case kind == wire.KindList:
		reply = a.imitateListing(c, selected)
	case selected == inventState:
		reply = a.inventReply(c)
	default:
		reply = a.imitateReply(c, selected)
	}
	if ballotEpoch := s.adminStore.Map().BallotEpoch; ballotEpoch != 0 && request.Map.Epoch >= ballotEpoch {
		a.addBallotLies(c, selected, reply)
	}
	reply.Kind, reply.ID, reply.State, reply.Marked = request.Kind, request.ID, wire.StateActive, 0
	if request.AsksInspections && a.inventsInspections { // Such a reply never counts, and asks for a new acknowledgement window.
		reply.LatestInspection, reply.MissedByNumber = wire.Inspection{OpeningID: 1, Number: uint64(s.now)}, math.MaxUint64
	} else {
		reply.MissedByNumber = 0
	}
	if a.feignsRecovery && a.random.IntN(2) == 0 {
		feignRecovery(reply, drawElement(a.random, wire.StateRecovering, wire.StateIncomplete))
	}
	if request.Kind != wire.KindCommit {
		c.Respond(reply)
	}
}

// inventAgentIDs omits every real agent.
func (a *adversary) inventAgentIDs() []wire.AgentID {
	ids := make([]wire.AgentID, drawElement(a.random, 0, 1, 100))
	for index := range ids {
		ids[index] = wire.AgentID(index + 1)
	}
	return ids
}

// feignRecovery makes the agents treat a liar as a target, and turn to recovering sources sooner.
func feignRecovery(reply *wire.Reply, state wire.State) {
	reply.State = state
	switch reply.Kind {
	case wire.KindStatus:
		reply.Control = &wire.ControlReply{BootID: uint64(state), Server: wire.ServerStatus{RecoveringCount: 1}}
	case wire.KindSummarize:
		for index := range reply.Control.Summaries {
			reply.Control.Summaries[index].State = state
		}
	}
}

func (a *adversary) applyBehavior(c *call) {
	c.server.liar.SetBehavior(drawElement(a.random, a.behaviors...))
	c.server.liar.Handle(byzantine.Call{
		Now: a.sim.now, Caller: pki.Identity{ID: c.host.name, Role: c.host.role}, Request: c.request, Connection: c,
		Replica: func(role pki.Role, request *wire.Request, respond func(*wire.Reply)) {
			c.server.execute(role, request, responderFunc(respond))
		},
		Schedule: a.sim.schedule,
	})
}

// imitate returns the reply to request of the correct server that the strategy selects by its state of the record.
func (a *adversary) imitate(selected strategy, id wire.RecordID, request wire.Request) *wire.Reply {
	var states []recordState
	for _, server := range a.sim.servers {
		if state, isMember := server.readState(id, pki.RoleRepair); isMember && !server.isByzantine {
			states = append(states, state)
		}
	}
	if len(states) == 0 {
		return &wire.Reply{Control: &wire.ControlReply{}}
	}
	slices.SortStableFunc(states, func(a, b recordState) int { return a.getHighest().Compare(b.getHighest()) })
	model := states[0]
	switch selected {
	case imitateNewest, commitNewest:
		model = states[len(states)-1]
	case inventState:
		model = drawElement(a.random, states...)
	case imitateInactive:
		model = states[max(0, slices.IndexFunc(states, func(r recordState) bool { return r.state != wire.StateActive }))]
	}
	request.TicketID = 0 // A look at a correct server takes no turn.
	if reply := model.server.callDirectly(pki.RoleRepair, request); reply.Status == wire.StatusOK {
		return reply
	}
	return &wire.Reply{Control: &wire.ControlReply{}}
}

func (a *adversary) imitateReply(c *call, selected strategy) *wire.Reply {
	reply := a.imitate(selected, c.request.Record, *c.request)
	if count := len(reply.Versions); selected == commitNewest && count > 0 {
		reply.Committed = slices.MaxFunc(append(reply.Versions, reply.Committed), wire.Version.Compare)
		if c.request.Kind == wire.KindRead || c.request.Kind == wire.KindPrepare {
			reply.Versions = nil
		}
	}
	return reply
}

// drawRecordOf returns a written record of partition, by which to select the server to imitate.
func (a *adversary) drawRecordOf(partition uint32) wire.RecordID {
	for _, r := range drawSample(a.random, a.sim.records, len(a.sim.records)) {
		if len(r.writes) > 0 && a.sim.initialMap.GetPartition(r.id) == partition {
			return r.id
		}
	}
	return a.sim.initialMap.GetFirstRecordID(partition)
}

func (a *adversary) imitateSummary(selected strategy, partition uint32) wire.Summary {
	request := wire.Request{Kind: wire.KindSummarize, Control: &wire.ControlRequest{Partitions: []uint32{partition}}}
	for _, summary := range a.imitate(selected, a.drawRecordOf(partition), request).Control.Summaries {
		return wire.Summary{Hash: summary.Hash, RecordCount: summary.RecordCount}
	}
	return wire.Summary{}
}

// imitateSketch hides the imitated server's undecided records. An invented sketch has further records, or does not decode.
func (a *adversary) imitateSketch(c *call, selected strategy) *wire.Sketch {
	imitated := a.imitate(selected, a.drawRecordOf(c.request.Sketch.Partition), *c.request).Control.Sketch
	if imitated == nil || len(imitated.Cells) == 0 {
		imitated = sketch.New(int(c.request.Sketch.CellCount))
	}
	imitated.UndecidedIDs = nil
	if selected != inventState {
		return imitated
	}
	for range a.random.IntN(len(imitated.Cells)) {
		sketch.AddVersion(imitated, wire.ShortID(a.random.Uint32()), a.random.Uint64())
	}
	imitated.RecordCount = drawElement(a.random, imitated.RecordCount, 0, math.MaxUint32)
	return imitated
}

func (a *adversary) imitateListing(c *call, selected strategy) *wire.Reply {
	reply := a.imitate(selected, a.drawRecordOf(c.request.Control.Partitions[0]), *c.request)
	reply.Control.BootID = 0 // as in the liar's other replies
	entries := reply.Control.Entries
	for index := range entries {
		if entries[index].State, entries[index].Marked = wire.StateActive, nil; selected == inventState {
			entries[index].Committed, entries[index].Pending = a.inventVersions(a.sim.getRecord(entries[index].Record))
		}
	}
	if selected == inventState && len(entries) > 0 && a.random.IntN(2) == 0 {
		// A page that ends early, or at a record that does not exist.
		reply.Control.Entries, reply.Control.More = entries[:1], true
		entries[0].Record[len(wire.RecordID{})-1] += byte(a.random.IntN(2))
	}
	return reply
}

// inventBatch returns a prefix of the requested payloads. Some are forged, empty, or those of other versions.
func (a *adversary) inventBatch(c *call, selected strategy) *wire.Batch {
	records := c.request.Batch.Records
	batch := cmp.Or(a.imitate(selected, records[0], *c.request).Batch, &wire.Batch{})
	if selected != inventState {
		return batch
	}
	batch.Payloads = batch.Payloads[:a.random.IntN(len(batch.Payloads)+1)]
	for index := range batch.Payloads {
		r := a.sim.getRecord(records[index])
		switch other := a.drawWrite(r); a.random.IntN(3) {
		case 0:
			batch.Payloads[index].Value = other.value
		case 1:
			batch.Payloads[index].Table = r.ballots.tables[other.version.TableDigest]
		}
	}
	return batch
}

// drawWrite returns the zero version, a forgery, or a version that a client wrote, mostly a recent one.
func (a *adversary) drawWrite(r *record) write {
	switch choice := a.random.IntN(10); {
	case choice == 0:
		return forgeWrite(r.id, drawElement(a.random, r.floor.Counter, r.floor.Counter+1, r.floor.Counter+1<<32, math.MaxUint64-1, math.MaxUint64), nil)
	case choice == 1 || len(r.writes) == 0:
		return write{}
	case choice == 2:
		return drawElement(a.random, r.writes...)
	default:
		return drawElement(a.random, r.writes[max(0, len(r.writes)-3):]...)
	}
}

func (a *adversary) inventVersions(r *record) (committed wire.Version, pending []wire.Version) {
	committed = a.alterBallot(r, a.drawWrite(r).version)
	for range a.random.IntN(4) {
		if version := a.alterBallot(r, a.drawWrite(r).version); committed.Less(version) {
			pending = append(pending, version)
		}
	}
	slices.SortFunc(pending, wire.Version.Compare)
	return committed, slices.Compact(pending)
}

func (a *adversary) inventReply(c *call) *wire.Reply {
	r, reply := a.sim.getRecord(c.request.Record), &wire.Reply{}
	reply.Committed, reply.Versions = a.inventVersions(r)
	reply.Counter = reply.Committed.Counter
	if c.request.Kind == wire.KindFetch {
		reply.Versions = slices.Compact(slices.SortedFunc(slices.Values(c.request.Versions), wire.Version.Compare))
	}
	if a.random.IntN(4) > 0 {
		reply.ValueVersion = drawElement(a.random, append(slices.Clone(reply.Versions), reply.Committed)...)
		var isWritten bool
		if reply.Value, isWritten = r.findValue(reply.ValueVersion); !isWritten || a.random.IntN(8) == 0 {
			reply.Value = forgeWrite(r.id, reply.ValueVersion.Counter, nil).value
		}
	}
	return reply
}

// forgeWrite returns a value that no client wrote, with a matching digest.
func forgeWrite(id wire.RecordID, counter uint64, nonce []byte) write {
	value := append(binary.BigEndian.AppendUint64(append([]byte("forged"), id[:]...), counter), nonce...)
	return write{wire.Version{Counter: counter, UnixNano: math.MaxInt64, Digest: sha256.Sum256(value)}, value}
}

// plainKeyring implements byzantine.Keyring for the simulation, whose values are not encrypted.
type plainKeyring struct{}

func (plainKeyring) Open(wire.RecordID, wire.Version, []byte) (envelope.Plaintext, error) {
	return envelope.Plaintext{}, nil
}

func (plainKeyring) SealWithNonce(id wire.RecordID, counter uint64, _ int64, _ envelope.Plaintext, nonce [24]byte) (wire.Version, []byte) {
	forged := forgeWrite(id, counter, nonce[:])
	return forged.version, forged.value
}
