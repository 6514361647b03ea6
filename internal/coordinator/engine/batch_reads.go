package engine

import (
	"bytes"
	"sync"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/util/prefetch"
)

// This file runs the ordinary reads of a client that works in rounds. Such a read has no execution, timer or lock, only
// a slot in one array. It shares its plan with the batch, and has its request encoded once for all members. When its
// replies have arrived, a register.Tally that is still in the core's cache votes on them. A read that needs more than
// pages and Fetches starts again as an execution. See journal/client-rounds.md.

const (
	maxBatchRoundCount = 3
	maxSlotCount       = 1 << 16
)

// readBatch is the state of those reads. It belongs to the goroutine that leads the rounds, except for lateOutcomes.
type readBatch struct {
	engine *Engine
	now    time.Duration

	slots                  []batchRead
	freeSlots, activeSlots []uint16
	outcomes               []batchOutcome // of the round that is ending
	finished               []finishedRead
	startedCount           uint32

	plan       *batchPlan // of the latest read in the batch that is starting
	buffers    planBuffers
	voting     *batchRead      // the one whose Tally is deciding
	spareTally *register.Tally // that of the previous read in this round
	request    wire.Request
	frame      []byte
	// recipients have unsent frames.
	recipients []*server

	reply       wire.Reply
	decodedBody []byte // that of reply, or nil

	mutex sync.Mutex
	// lateOutcomes are the failures, and the replies that no round has held.
	lateOutcomes []batchOutcome
}

// batchRead is one slot.
type batchRead struct {
	job   *job // nil if the slot is free
	plan  *batchPlan
	tally *register.Tally // nil before the first vote
	// number distinguishes the reads that have used the slot.
	number     uint32
	roundCount uint8
	isNarrow   bool
	isStalled  bool
	priority   wire.Priority
	// lastOutcome is 1 plus the index of an element of readBatch.outcomes, or 0.
	lastOutcome int32

	asked              quorum.Set // for a page
	outstanding        quorum.Set // in the latest round
	refusing           quorum.Set // have refused or failed a request
	startedAt          time.Duration
	hedgeAt, handoffAt time.Duration
	record             wire.RecordID
}

// batchOutcome has one of body, reply and err.
type batchOutcome struct {
	tag      batchTag
	body     []byte
	reply    *wire.Reply
	err      error
	previous int32 // see batchRead.lastOutcome
}

type finishedRead struct {
	job    *job
	result register.ReadResult
	// operations are those of job, once it has ended.
	operations []*Operation
}

// batchTag identifies a request. From its highest bit it has the read's number, its slot, the member, the round and two flags.
type batchTag uint64

const (
	tagAsksValue batchTag = 1 << iota
	tagIsFetch
)

func (t batchTag) getNumber() uint32 { return uint32(t >> 32) }
func (t batchTag) getSlot() uint16   { return uint16(t >> 16) }

func (t batchTag) getRequest() register.TallyRequest {
	request := register.TallyRequest{Member: int(uint8(t >> 8)), Kind: wire.KindRead, Round: int(uint8(t) >> 2), AsksValue: t&tagAsksValue != 0}
	if t&tagIsFetch != 0 {
		request.Kind = wire.KindFetch
	}
	return request
}

var tallyPool = sync.Pool{New: func() any { return new(register.Tally) }}

// tryStart reports whether the batch has taken j. The probes remain executions, which ask every member.
func (b *readBatch) tryStart(now time.Duration, j *job) bool {
	e := b.engine
	b.startedCount++
	if !j.isBatchable || b.startedCount%probeInterval == 0 || now >= j.firstDeadline {
		return false
	}
	if b.plan == nil || !b.plan.covers(&j.record) {
		b.plan = b.newPlan(now, j.record)
	}
	p := b.plan
	if !p.isUsable || e.isStopped.Load() || len(b.activeSlots) == maxSlotCount {
		return false
	}
	slot := b.allocateSlot()
	o := &b.slots[slot]
	*o = batchRead{job: j, plan: p, number: b.startedCount, record: j.record, startedAt: now, roundCount: 1}
	o.handoffAt = min(now+p.handoffDelay, j.firstDeadline)
	if p.view.clusterMap.RequiresRelease8() {
		o.priority = e.getPriority(now, j.caller)
	}
	o.isNarrow = !e.planner.isContended(j.record)
	o.asked, o.hedgeAt = p.wide, now+p.wideHedgeDelay
	if o.isNarrow {
		o.asked, o.hedgeAt = p.narrow, now+p.group.Plan.HedgeDelay
	}
	// The read waits for all x members anyway, so they share the work of sending values.
	var provider quorum.Set
	provider.Add(int(p.group.Plan.Order[int(b.startedCount%probeInterval)%p.narrow.Len()]))
	b.sendLookups(slot, nil, o.asked, provider)
	return true
}

func (b *readBatch) allocateSlot() (slot uint16) {
	if last := len(b.freeSlots) - 1; last >= 0 {
		slot, b.freeSlots = b.freeSlots[last], b.freeSlots[:last]
	} else {
		slot, b.slots = uint16(len(b.slots)), append(b.slots, batchRead{})
	}
	b.activeSlots = append(b.activeSlots, slot)
	return slot
}

// sendLookups sends members and providers a Fetch of version, or a Read if that is nil.
func (b *readBatch) sendLookups(slot uint16, version *wire.Version, members, providers quorum.Set) {
	o, request := &b.slots[slot], &b.request
	tag := batchTag(o.number)<<32 | batchTag(slot)<<16 | batchTag(o.roundCount)<<2
	request.Kind, request.Map, request.Record, request.AsksInspections = wire.KindRead, o.plan.group.Map, o.record, true
	request.Versions, request.Priority = request.Versions[:0], o.priority
	if version != nil {
		tag |= tagIsFetch
		request.Kind, request.Versions = wire.KindFetch, append(request.Versions, *version)
	}
	request.ValueChoice, request.SmallValueOnly = wire.ValueNone, false
	b.queueRequest(o, request, members&^providers, tag)
	request.ValueChoice, request.SmallValueOnly = wire.ValueHighest, true
	b.queueRequest(o, request, providers, tag|tagAsksValue)
	o.outstanding |= members | providers
}

func (b *readBatch) queueRequest(o *batchRead, request *wire.Request, members quorum.Set, tag batchTag) {
	if members == 0 {
		return
	}
	b.frame = wire.AppendRequest(b.frame[:0], request)
	for member := range members.All {
		s := o.plan.members[member]
		if s.frames.GetCount() == 0 {
			b.recipients = append(b.recipients, s)
		}
		s.frames.Add(b.frame, uint64(tag)|uint64(member)<<8, rpc.IsAwaitable(request) && o.plan.relied.Contains(member))
	}
}

// Send implements register.Sender for the Commits of a Tally. The writer sends its own, so few reads need to.
func (b *readBatch) Send(member int, _ uint32, request *wire.Request) error {
	if b.voting.number%supersededCommitInterval == 0 {
		var members quorum.Set
		members.Add(member)
		b.queueRequest(b.voting, request, members, 0)
	}
	return nil
}

// sendFrames ends the start of a batch.
func (b *readBatch) sendFrames(now time.Duration) {
	for _, s := range b.recipients {
		isAwaited := s.frames.HasAwaitableFrame()
		s.peer.SendFrames(now, &s.frames, b, minRequestTimeout)
		b.engine.scheduler.markUnflushed(s, isAwaited)
	}
	b.recipients = b.recipients[:0]
	b.plan = nil
}

// HandleReply implements rpc.ReplyHandler.
func (b *readBatch) HandleReply(tag uint64, reply *wire.Reply) {
	b.addLateOutcome(batchOutcome{tag: batchTag(tag), reply: reply.Clone()})
}

// HandleFailure implements rpc.ReplyHandler.
func (b *readBatch) HandleFailure(tag uint64, err error) {
	b.addLateOutcome(batchOutcome{tag: batchTag(tag), err: err})
}

func (b *readBatch) addLateOutcome(outcome batchOutcome) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.engine.scheduler.getPhase() != noRound { // Otherwise every read has ended.
		b.lateOutcomes = append(b.lateOutcomes, outcome)
	}
}

// AddFrame implements rpc.FrameHandler.
func (b *readBatch) AddFrame(tag uint64, body []byte) {
	b.addOutcome(batchOutcome{tag: batchTag(tag), body: body})
}

func (b *readBatch) addOutcome(outcome batchOutcome) {
	if o := &b.slots[outcome.tag.getSlot()]; o.job != nil && o.number == outcome.tag.getNumber() {
		outcome.previous = o.lastOutcome
		b.outcomes = append(b.outcomes, outcome)
		o.lastOutcome = int32(len(b.outcomes))
	}
}

// HandleFrames implements rpc.FrameHandler. It votes once on each read that has new replies, and applies the timeouts.
func (b *readBatch) HandleFrames() {
	b.mutex.Lock()
	lateOutcomes := b.lateOutcomes
	b.lateOutcomes = nil
	b.mutex.Unlock()
	for _, outcome := range lateOutcomes {
		b.addOutcome(outcome)
	}
	b.now = b.engine.options.Clock.Now() // It follows the arrival of every reply that counts.
	activeSlots := b.activeSlots
	b.activeSlots = b.activeSlots[:0]
	for index, slot := range activeSlots {
		if index+1 < len(activeSlots) {
			b.prefetchRead(&b.slots[activeSlots[index+1]])
		}
		if o := &b.slots[slot]; b.advance(slot) {
			b.activeSlots = append(b.activeSlots, slot)
		} else {
			b.releaseSlot(slot, o)
		}
	}
	b.replaceSpareTally(nil)
	clear(b.outcomes)
	b.outcomes, b.decodedBody, b.reply.Value, b.reply.Table = b.outcomes[:0], nil, nil, nil
	b.finishReads()
}

func (b *readBatch) prefetchRead(o *batchRead) {
	prefetch.LoadValue(o.job)
	for index := o.lastOutcome; index != 0; index = b.outcomes[index-1].previous {
		prefetch.LoadSlice(b.outcomes[index-1].body, maxPrefetchedBodyBytes)
	}
}

// maxPrefetchedBodyBytes covers a page and the start of a value, whose rest the processor finds by itself.
const maxPrefetchedBodyBytes = 384

func (b *readBatch) releaseSlot(slot uint16, o *batchRead) {
	b.replaceSpareTally(o.tally)
	*o = batchRead{}
	b.freeSlots = append(b.freeSlots, slot)
}

func (b *readBatch) replaceSpareTally(tally *register.Tally) {
	if b.spareTally != nil {
		b.spareTally.Clear()
		tallyPool.Put(b.spareTally)
	}
	b.spareTally = tally
}

// advance reports whether the read in slot continues.
func (b *readBatch) advance(slot uint16) (isActive bool) {
	o := &b.slots[slot]
	isOverdue := b.now >= min(o.hedgeAt, o.handoffAt)
	if o.lastOutcome == 0 && !isOverdue {
		return true
	}
	b.addOutcomes(o)
	b.voting = o
	if read := o.tally.Decide(); read != nil {
		b.recordResult(o, read)
		return false
	}
	if !o.isStalled && b.now-o.startedAt >= o.plan.stallDelay {
		o.isStalled = true
		o.job.recordBatchStall(b.now, describeFailures(o.plan.members, o.tally.ListFailures(o.findLateMembers())))
	}
	isCollecting := o.roundCount > 1 || o.tally.GetReported().Len() < o.plan.group.Thresholds.WriteQuorum
	switch {
	case o.refusing.Len() > o.plan.group.Thresholds.Faults || b.now >= o.handoffAt || b.engine.isStopped.Load():
	case o.outstanding&o.plan.relied != 0 && isCollecting && !isOverdue:
		return true
	case isOverdue && o.outstanding != 0 && !b.mayHedge(o):
		return true
	case o.roundCount < maxBatchRoundCount && b.startNextRound(slot, isOverdue):
		return true
	}
	o.job.earlierRoundCount = int(o.roundCount)
	o.job.start(b.now)
	return false
}

func (o *batchRead) findLateMembers() quorum.Set {
	return o.outstanding | o.asked&^o.tally.GetReported()&^o.refusing
}

// mayHedge allows one hedge if a correct member is late. Further requests would only lengthen its queue.
func (b *readBatch) mayHedge(o *batchRead) bool {
	isCongested := o.findLateMembers().Len() > o.plan.group.Thresholds.Faults
	return (!isCongested || o.plan.wide&^o.asked != 0) && b.engine.retries.GetBalance(b.now) > 0
}

// addOutcomes passes the new outcomes of o to its Tally.
func (b *readBatch) addOutcomes(o *batchRead) {
	if o.tally == nil {
		if o.tally, b.spareTally = b.spareTally, nil; o.tally == nil {
			o.tally = tallyPool.Get().(*register.Tally)
		}
		o.tally.Start(o.startedAt, o.record, &o.plan.group)
	}
	for ; o.lastOutcome != 0; o.lastOutcome = b.outcomes[o.lastOutcome-1].previous {
		outcome := &b.outcomes[o.lastOutcome-1]
		request, reply, err := outcome.tag.getRequest(), outcome.reply, outcome.err
		if outcome.body != nil {
			reply, err = &b.reply, b.decodeReply(o.plan, request.Member, outcome.body)
		}
		if request.Round == int(o.roundCount) {
			o.outstanding.Remove(request.Member)
		}
		o.tally.AddOutcome(b.now, request, reply, err)
		if err != nil || reply.Status != wire.StatusOK {
			o.refusing.Add(request.Member)
		}
	}
}

// decodeReply sets b.reply. Most members send equal pages.
func (b *readBatch) decodeReply(p *batchPlan, member int, body []byte) error {
	peer := p.members[member].peer
	if !wire.DecodeEqualReply(body, b.decodedBody, &b.reply) {
		b.decodedBody = nil
		if err := peer.DecodeFrame(body, &b.reply); err != nil {
			return err
		}
		b.decodedBody = body
	}
	if b.reply.LatestInspection.Succeeds(p.inspections[member]) {
		peer.RecordInspection(b.reply.LatestInspection)
	}
	return nil
}

// startNextRound asks the remaining members for pages, and the others for what the best version lacks. A Fetch
// replaces the write-back: the writer's Stores were in flight, and have nearly always arrived a round later.
func (b *readBatch) startNextRound(slot uint16, isOverdue bool) (hasStarted bool) {
	o := &b.slots[slot]
	p, shortfall := o.plan, o.tally.FindShortfall()
	if shortfall.NeedsRead {
		return false
	}
	unasked := p.wide &^ o.asked
	if isOverdue && o.outstanding != 0 {
		o.tally.RecordHedge(o.outstanding)
		b.engine.retries.Overdraw(unasked.Len())
	}
	providerCount := 1
	if o.roundCount > 1 {
		providerCount = p.group.Thresholds.Vouch
	}
	o.roundCount++
	o.asked, o.outstanding, o.hedgeAt = o.asked|p.wide, 0, b.now+p.wideHedgeDelay
	if shortfall.Target == nil {
		b.sendLookups(slot, nil, unasked, p.selectMembers(unasked, providerCount))
	} else {
		b.sendLookups(slot, nil, unasked, 0)
		b.sendLookups(slot, shortfall.Target, shortfall.Voters, p.selectMembers(shortfall.Providers, providerCount))
	}
	return o.outstanding != 0
}

func (b *readBatch) recordResult(o *batchRead, read *register.Read) {
	p := o.plan
	b.engine.recordObservations(b.now, read, observedRead{
		record: o.record, view: p.view, members: p.members, load: loadSaturated, isNarrow: o.isNarrow, startedAt: o.startedAt,
	})
	b.finished = append(b.finished, finishedRead{job: o.job, result: read.Result()})
	result := &b.finished[len(b.finished)-1].result
	result.Epoch, result.Generation = p.view.clusterMap.Epoch, p.view.clusterMap.Recovery.GetGeneration(o.record)
}

// finishReads ends the jobs of all finished reads under one lock, and then wakes their callers.
func (b *readBatch) finishReads() {
	s := &b.engine.scheduler
	s.mutex.Lock()
	for index := range b.finished {
		f := &b.finished[index]
		f.operations = s.finishJobLocked(b.now, f.job)
		for _, o := range f.operations {
			prefetch.LoadValue(&o.ReadResult)
		}
	}
	s.mutex.Unlock()
	for index := range b.finished {
		f := &b.finished[index]
		for position, o := range f.operations {
			o.ReadResult, o.Trace = f.result, Trace{Rounds: f.result.Rounds}
			if position < len(f.operations)-1 {
				o.ReadResult.Value = bytes.Clone(f.result.Value)
			}
			o.OnDone()
		}
	}
	clear(b.finished)
	b.finished = b.finished[:0]
}
