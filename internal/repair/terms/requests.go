package terms

import (
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
)

const (
	// The number of partitions in one request adapts, so that a slow link carries it within batchDuration.
	initialBatchSize = 2048
	minBatchSize     = 128
	maxBatchGrowth   = 4
	// batchDuration exceeds that of the summaries, whose queue would otherwise keep these batches at their minimum.
	batchDuration = remote.CallTimeout / 2
	// syncAllowance is the time beyond that which a request may spend on fsyncs. Smaller batches would only multiply those.
	syncAllowance = time.Second

	// changeInterval is the least time between two polls of a server after it has reported a change or has failed.
	changeInterval = time.Second
	// maxPollDelay bounds how long other work postpones a poll.
	maxPollDelay = time.Minute
	// crowdedPromiseCount promises make a server get higher floors, which free their memory.
	crowdedPromiseCount = wire.MaxPromiseCount / 2
)

// serverState says which request a Keeper may send to a server.
type serverState uint8

const (
	awaitingPoll serverState = iota // only a poll; the initial state, and the one after a failure
	idle                            // any request
	busy                            // none, until the outstanding one succeeds or fails
)

// server is what a Keeper knows about one server.
type server struct {
	cluster.Server
	members []*member
	state   serverState

	bootID      uint64 // of the last poll, and of every report in members
	changeCount uint64
	isCrowded   bool // the last poll showed at least crowdedPromiseCount promises

	isPollDue   bool
	polledAt    time.Duration
	nextPollAt  time.Duration
	mayHaveWork bool // false spares the search through members
	stepIndex   int  // in steps, of the one to try first
	batchSize   int
}

// startRequest sends s the request that it needs most, if any.
func (k *Keeper) startRequest(s *server) {
	request, members := s.selectRequest(k.env.Now())
	if request == nil {
		return
	}
	request.Map = k.clusterMap.ID()
	request.AsksTermChanges = k.HasIntactDisk != nil
	s.state = busy
	k.latestRequest++
	number := k.latestRequest
	k.env.Go(func() {
		defer k.hasWork.Notify()
		sentAt := k.env.Now()
		reply, err := k.caller.Call(s.Server, request)
		duration := k.env.Now() - sentAt
		if request.Kind != wire.KindReportTerms && err == nil && duration > batchDuration {
			duration = max(batchDuration, duration-syncAllowance)
		}
		s.adaptBatchSize(len(members), duration)
		s.state = idle
		switch {
		case err == nil && len(members) == 0:
			k.handlePoll(s, reply.Terms)
		case err == nil && reply.Terms.BootID == s.bootID:
			for index, m := range members {
				k.handleReport(m, reply.Terms.Reports[index], number)
			}
		default:
			s.state = awaitingPoll
			s.isPollDue = false
			s.nextPollAt = sentAt + changeInterval
		}
	})
}

// step is one kind of work that a server may need for some of its partitions.
type step struct {
	isNeeded   func(*member) bool
	newRequest func(*server, []*member) *wire.Request
}

var steps = [...]step{
	{(*member).needsReport, newReportRequest},
	{(*member).needsAdvance, newAdvanceRequest},
	{(*member).isFloorReady, newFloorRequest},
	{(*member).needsReinstatement, newReinstateRequest},
}

// selectRequest returns a request without a map ID, and the members whose partitions it names. A poll names none.
// It waits for the other work, whose changes would otherwise make it request every report again.
func (s *server) selectRequest(now time.Duration) (*wire.Request, []*member) {
	isPollOverdue := s.isPollDue && now >= s.polledAt+maxPollDelay
	if s.state == idle && s.mayHaveWork && !isPollOverdue {
		if request, members := s.selectStep(); request != nil {
			return request, members
		}
		s.mayHaveWork = false
	}
	if s.state != busy && s.isPollDue {
		return remote.NewReportTermsRequest(nil), nil
	}
	return nil, nil
}

// selectStep lets the steps take turns, so that one which fails or which a liar keeps causing does not displace the others.
func (s *server) selectStep() (*wire.Request, []*member) {
	for range steps {
		next := steps[s.stepIndex]
		s.stepIndex = (s.stepIndex + 1) % len(steps)
		if members := s.selectMembers(next.isNeeded); len(members) > 0 {
			return next.newRequest(s, members), members
		}
	}
	return nil, nil
}

func newReportRequest(_ *server, members []*member) *wire.Request {
	return remote.NewReportTermsRequest(listPartitions(members))
}

func listPartitions(members []*member) []uint32 {
	partitions := make([]uint32, len(members))
	for index, m := range members {
		partitions[index] = m.partition.index
	}
	return partitions
}

func newAdvanceRequest(_ *server, members []*member) *wire.Request {
	terms := listTerms(members, func(m *member) uint64 { return m.partition.nextTerm })
	return &wire.Request{Kind: wire.KindAdvance, Advance: &wire.AdvanceRequest{Terms: terms}}
}

func newFloorRequest(s *server, members []*member) *wire.Request {
	return remote.NewSetFloorRequest(s.bootID, listTerms(members, func(m *member) uint64 { return m.floor }))
}

func (s *server) selectMembers(isSelected func(*member) bool) (selected []*member) {
	for _, m := range s.members {
		if len(selected) < s.batchSize && isSelected(m) {
			selected = append(selected, m)
		}
	}
	return selected
}

func listTerms(members []*member, getTerm func(*member) uint64) []wire.PartitionTerm {
	terms := make([]wire.PartitionTerm, len(members))
	for index, m := range members {
		terms[index] = wire.PartitionTerm{Partition: m.partition.index, Term: getTerm(m)}
	}
	return terms
}

func (s *server) adaptBatchSize(partitionCount int, duration time.Duration) {
	if partitionCount == s.batchSize || (partitionCount > 0 && duration > batchDuration) {
		fittingCount := time.Duration(partitionCount) * batchDuration / max(duration, batchDuration/maxBatchGrowth)
		s.batchSize = max(minBatchSize, int(fittingCount))
	}
}

func (k *Keeper) handlePoll(s *server, reply *wire.TermsReply) {
	s.isPollDue = false
	s.polledAt = k.env.Now()
	hasRestarted := reply.BootID != s.bootID
	s.isCrowded = reply.PromiseCount >= crowdedPromiseCount
	if !hasRestarted && reply.ChangeCount == s.changeCount && !s.isCrowded {
		return
	}
	s.bootID = reply.BootID
	s.changeCount = reply.ChangeCount
	s.nextPollAt = k.env.Now() + changeInterval
	s.mayHaveWork = true
	for _, m := range s.members {
		m.outdatedUpTo = k.latestRequest
		if hasRestarted {
			m.reportedBy = 0
			m.cancelFloor()
		}
	}
}

func (k *Keeper) handleReport(m *member, report wire.TermReport, number requestNumber) {
	m.report = report
	m.report.IsUnchanged = report.IsUnchanged && k.HasIntactDisk != nil && k.HasIntactDisk(m.server.ID, m.server.bootID)
	m.reportedBy = number
	k.markChanged(m.partition)
	if m.isUnfenced() {
		if report.State == wire.TermLost {
			k.startFence()
			return
		}
		m.partition.joining = remote.NoMember // Whoever gave the member its first floor has fenced the previous group.
	}
	switch {
	case report.State != wire.TermFloored:
		m.requestFloor(k.latestRequest)
	case m.floor != 0 && report.Floor >= m.floor:
		m.cancelFloor()
	case m.server.isCrowded:
		m.requestFloor(k.latestRequest)
	default:
		m.cancelFloor() // Another agent was faster.
	}
}
