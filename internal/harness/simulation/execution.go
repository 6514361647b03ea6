package simulation

import (
	"errors"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair"
)

// requestTimeout is when the transport gives up on a silent server.
const requestTimeout = 5 * time.Second

var (
	errMapChanged = errors.New("the cluster map changed")
	errCrashed    = errors.New("the client crashed")
)

// execution drives one register operation, as the coordinator does over real connections.
type execution struct {
	host      *host
	record    *record
	operation register.Operation
	kind      operationKind
	pinnedMap wire.MapID
	// crashAfter is the number of requests after which the caller crashes, or negative.
	crashAfter int
	onDone     func()

	lowerBound wire.Version // the record's floor at the start
	clusterMap *cluster.Map
	members    []*server

	isDone  bool
	err     error
	version wire.Version
}

// operationKind distinguishes the operations that are checked or mutated differently.
type operationKind string

const (
	kindRead        operationKind = "read"
	kindCatchUpRead operationKind = "catch-up read"
	kindWrite       operationKind = "write"
	kindImport      operationKind = "import"
)

func (h *host) newRead(r *record, options register.ReadOptions) *execution {
	e := &execution{host: h, record: r, operation: register.NewRead(r.id, options), kind: kindRead, pinnedMap: options.Map, crashAfter: -1}
	if options.CatchUp != nil {
		e.kind = kindCatchUpRead
	}
	return e
}

func (h *host) newWrite(r *record, valueBytes int, isImport bool) *execution {
	options := register.WriteOptions{Import: isImport, IsPruned: true, Seal: func(counter uint64) (wire.Version, []byte) {
		return h.sim.createVersion(r, counter, valueBytes)
	}}
	e := &execution{host: h, record: r, operation: register.NewWrite(r.id, options), kind: kindWrite, crashAfter: -1}
	if isImport {
		e.kind = kindImport
	}
	return e
}

// Read implements repair.Environment.
func (h *host) Read(id wire.RecordID, options register.ReadOptions, timeout time.Duration) (register.ReadResult, error) {
	e, finished := h.newRead(h.sim.getRecord(id), options), h.NewSignal()
	e.onDone = finished.Notify
	e.start(timeout)
	finished.Wait(repair.NoDeadline)
	if err := errors.Join(h.err, e.err); err != nil {
		return register.ReadResult{}, errors.Join(register.ErrUnavailable, err)
	}
	return e.operation.(*register.Read).Result(), nil
}

// start begins the operation. A timeout of 0 means none.
func (e *execution) start(timeout time.Duration) *execution {
	h := e.host
	if h.err != nil {
		return e
	}
	e.lowerBound = e.record.floor
	h.sim.tracef("%s starts a %s of %v", h.name, e.kind, e.record)
	if timeout > 0 {
		h.scheduleAt(h.Now()+timeout, func() { e.finish(errTimeout) })
	}
	e.tick()
	return e
}

// tick starts the operation, restarts it under a new map, or lets it hedge or retry.
func (e *execution) tick() {
	h := e.host
	switch clusterMap := h.store.Map(); {
	case e.isDone:
		return
	case e.pinnedMap != wire.MapID{} && e.pinnedMap != clusterMap.ID():
		e.finish(errMapChanged)
		return
	case clusterMap != e.clusterMap:
		e.clusterMap, e.members = clusterMap, h.sim.getMembers(clusterMap, e.record.id)
		e.operation.Start(h.Now(), register.Group{
			Map: clusterMap.ID(), Thresholds: h.sim.mutation.alterThresholds(clusterMap.Thresholds(), e.kind),
			Plan: h.sim.drawPlan(e), Sender: e, Seed: h.Random(),
		})
	default:
		e.operation.Tick(h.Now())
	}
	if e.checkProgress(); !e.isDone {
		h.scheduleAt(e.operation.NextTick(), e.tick)
	}
}

// Send implements register.Sender.
func (e *execution) Send(member int, tag uint32, request *wire.Request) error {
	if e.crashAfter == 0 {
		return nil
	}
	e.crashAfter--
	c := &call{server: e.members[member], request: request, acceptsDuplicates: true}
	if !c.server.isRunning() && e.host.sim.drawBool(0.5) {
		return errRefused
	}
	if request.Kind != wire.KindCommit {
		c.done = func(reply *wire.Reply, err error) { e.handleOutcome(c.server, tag, reply, err) }
	}
	e.host.sendCall(c, requestTimeout+time.Duration(len(e.members))*e.host.sim.network.getTransferTime(request.Value))
	return nil
}

func (e *execution) handleOutcome(from *server, tag uint32, reply *wire.Reply, err error) {
	switch {
	case e.isDone:
		return
	case err != nil:
		e.operation.HandleFailure(e.host.Now(), tag, err)
	default:
		if reply.Status == wire.StatusWrongMap {
			e.host.exchangeMaps(from)
		}
		e.operation.HandleReply(e.host.Now(), tag, reply)
	}
	e.checkProgress()
}

func (h *host) exchangeMaps(with *server) {
	if h.exchanging.Contains(with.index) {
		return
	}
	h.exchanging.Add(with.index)
	h.Go(func() {
		repair.NewSession(h).ExchangeMaps([]cluster.Server{with.Server})
		h.exchanging.Remove(with.index)
	})
}

// checkProgress treats a crash during the final Commits as one just after the result was returned.
func (e *execution) checkProgress() {
	if e.operation.IsDone() {
		e.finish(nil)
	} else if e.crashAfter == 0 {
		e.finish(errCrashed)
	}
}

func (e *execution) finish(err error) {
	if e.isDone {
		return
	}
	e.isDone, e.err = true, err
	e.host.sim.checkOutcome(e)
	if e.onDone != nil {
		e.onDone()
	}
}

// drawPlan returns any plan that the register accepts, however unreasonable: a plan must never affect a result.
func (s *simulation) drawPlan(e *execution) register.Plan {
	thresholds := s.thresholds
	plan := register.Plan{AskCount: thresholds.GroupSize, ValueCount: thresholds.Vouch, AsksPendingValues: true, HedgeDelay: 100 * time.Millisecond}
	for member := range thresholds.GroupSize {
		plan.Order = append(plan.Order, uint8(member))
	}
	if !s.hasRandomPlans {
		return plan
	}
	plan.Order = drawSample(s.random, plan.Order, len(plan.Order))
	plan.AskCount = drawElement(s.random, thresholds.Exclusion, thresholds.Exclusion+1, thresholds.WriteQuorum, thresholds.GroupSize)
	plan.ValueCount = drawElement(s.random, 0, 1, thresholds.Vouch, thresholds.GroupSize)
	plan.AsksPendingValues = s.drawBool(0.5)
	plan.Silent = quorum.Set(s.random.Uint64() & s.random.Uint64())
	if e.kind != kindCatchUpRead || s.drawBool(0.5) {
		plan.HedgeDelay = s.drawDuration(500*time.Microsecond, 500*time.Millisecond)
	}
	return plan
}
