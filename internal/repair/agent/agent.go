// Package agent is the repair agent. It catches up servers after a restart or a membership change,
// copies the writes that active servers have missed, and removes abandoned writes.
package agent

import (
	"cmp"
	"errors"
	"log/slog"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/distribution"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/detection"
	"pickett.example/maskstore/internal/repair/healing"
	"pickett.example/maskstore/internal/repair/ownership"
	"pickett.example/maskstore/internal/repair/positions"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/repair/terms"
)

const (
	// By default an unreachable or recovering server is polled every minPollInterval.
	// For active servers the interval grows with the cluster.
	pollIntervalPerServer = 10 * time.Millisecond
	minPollInterval       = 200 * time.Millisecond
	maxPollInterval       = time.Second

	// formerServerPollCount polls bring a removed server the map that lets it delete its copies.
	formerServerPollCount = 5

	defaultAntiEntropyInterval = 10 * time.Second
)

// Options configure an Agent. A zero field selects its default. Only Positions, PositionSigner and AcceptsUnorderedDisks affect safety.
type Options struct {
	Logger *slog.Logger
	// PollInterval is the time between two Status requests to one server.
	PollInterval time.Duration
	// AntiEntropyInterval is the time between two comparisons of every partition.
	AntiEntropyInterval time.Duration
	// AbandonedWriteAge is how long x active members exclude a pending version before it is removed.
	AbandonedWriteAge time.Duration
	// CommitSweepInterval is the pause between two searches for lost Commits. Zero disables them, as a command needs none.
	CommitSweepInterval time.Duration
	// PageSize is the number of records in one List reply.
	PageSize int
	// Positions lets the agent detect old disks. If it is nil, a catch-up masks only one in each group.
	Positions positions.Store
	// PositionSigner is required with Positions.
	PositionSigner positions.Signer
	// AcceptsUnorderedDisks takes an unknown directory for the later one, if the entry of its server has no number.
	AcceptsUnorderedDisks bool
	// Healing, if it has a ReplaceAfter, replaces dead servers under a map that allows amendments. No configuration
	// sets it yet; see journal/self-healing.md.
	Healing healing.Options
	// SaveOldDisks, if set, receives the servers at several sites that were activated on old disks.
	// It must not block, and is called again until it reports that the finding is durable.
	SaveOldDisks func(serverIDs []string) (isSaved bool)
}

// Agent catches up every server that is not active, repairs active ones, and names those that lie.
// Several agents divide the partitions, but each polls every server, so that each can detect an old disk.
type Agent struct {
	*scan.Replicator
	// routine serves anti-entropy and the samples, which only add versions to servers.
	routine   *scan.Replicator
	env       remote.Environment
	detector  *detection.Detector
	options   Options
	logger    *slog.Logger
	watches   map[string]*watch // by server ID; never iterated
	roster    ownership.Roster
	openRound *summaryRound
	lastRound *summaryRound // the latest that has begun, until it ends
	forkFence forkFence
	copyJob   *runningCopyJob      // may be nil
	terms     *terms.Keeper        // that of the last map with ballots, or nil
	exchanger *positions.Exchanger // nil without Options.Positions
	// usesOnlyActiveSources is set in a command, which has no saved positions and so cannot detect an old disk.
	usesOnlyActiveSources bool

	activatedPartitionCount uint64
	removedVersionCount     uint64
	priorityCopyCount       int // see refillBudget
}

// watch is the agent's state for one server.
type watch struct {
	isRunning bool
	status    *wire.ServerStatus // nil if the last poll failed
	mapID     wire.MapID         // the server's map at the last successful poll
	catchUp   *catchUp
	pass      *catchUpPass // the latest that has begun its scans, or nil
	// nextEarlyCopyAt limits the work that a server can cause by changing its boot ID.
	nextEarlyCopyAt time.Duration
	refills         refillBudget

	checkedBootID uint64        // at the last comparison of the server's disk with the saved position
	directoryID   uint64        // likewise
	openingID     uint64        // likewise
	checkedAt     time.Duration // likewise
	// mergedOpeningID is the latest opening after whose first poll the agent has merged the servers' tables.
	mergedOpeningID   uint64
	isMerging         bool
	hasOldDisk        bool
	foundOldAt        time.Duration // when the old disk was found, or answered again after oldDiskTimeout
	isDiskIntact      bool          // see isOpeningIntact
	isRolledBack      bool          // its position has fallen without a restart
	oldDirectoryID    uint64        // of the last old disk that was found before its activation
	foundLateAt       time.Duration // see saveLateFinding
	lateFindingEndsAt time.Duration // likewise
	directoryNumber   wire.DirectoryNumber
	isNumberRequested bool
	hasUnorderedDisk  bool // see orderUnknownDirectory
	// acceptance is sent with the next poll, so that the server may drop its BeforeRepair. It may be nil.
	acceptance *wire.AcceptDisk

	pace         task.Pacer      // of anti-entropy
	backlog      backlogEstimate // of the latest anti-entropy sweep
	isRepairing  bool
	removalQueue removalQueue

	isCheckingMissedWrites bool
}

// New returns an agent that does nothing until Run.
func New(env remote.Environment, options Options) *Agent {
	options.AntiEntropyInterval = cmp.Or(options.AntiEntropyInterval, defaultAntiEntropyInterval)
	options.AbandonedWriteAge = cmp.Or(options.AbandonedWriteAge, defaultAbandonedWriteAge)
	replicator := scan.NewReplicator(env)
	replicator.PageSize = min(cmp.Or(options.PageSize, scan.DefaultPageSize), wire.MaxListEntryCount)
	agent := &Agent{
		Replicator: replicator,
		env:        env,
		options:    options,
		logger:     cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		watches:    map[string]*watch{},
	}
	if options.Positions != nil {
		agent.CheckReply = agent.checkSource
		agent.exchanger = positions.NewExchanger(env, agent.Caller, options.Positions, options.PositionSigner)
	}
	routine, routineEnvironment := replicator.NewRoutineReplicator()
	agent.routine = routine
	agent.detector = detection.NewDetector(routineEnvironment, routine.Caller)
	return agent
}

// Run is the agent's main task. It returns when the environment stops.
func (a *Agent) Run() {
	a.env.Go(a.runAntiEntropy)
	a.env.Go(a.runHeartbeats)
	a.env.Go(a.runMissedWriteChecks)
	a.env.Go(a.runVoterChecks)
	if options := a.options.Healing; options.ReplaceAfter > 0 {
		options.Logger = a.logger
		a.env.Go(healing.New(a.env, options).Run)
	}
	if a.exchanger != nil {
		a.env.Go(a.exchanger.Run)
	}
	if a.options.CommitSweepInterval > 0 {
		a.env.Go(a.runCommitSweeps)
	}
	for a.env.Err() == nil {
		for _, server := range remote.GetServers(a.env.Store().Map()) {
			if watch := a.getWatch(server.ID); !watch.isRunning {
				watch.isRunning = true
				a.env.Go(func() { a.watchServer(server, watch) })
			}
		}
		a.waitForPoll(false)
	}
}

func (a *Agent) getWatch(serverID string) *watch {
	if a.watches[serverID] == nil {
		a.watches[serverID] = &watch{refills: newRefillBudget(&a.priorityCopyCount)}
	}
	return a.watches[serverID]
}

// waitForPoll sleeps until a multiple of the shortest interval, so that the polls of
// all servers share their thread wake-ups, which cost more than the requests.
func (a *Agent) waitForPoll(isUrgent bool) {
	tick := cmp.Or(a.options.PollInterval, minPollInterval)
	interval := tick
	if !isUrgent && a.options.PollInterval == 0 {
		interval = min(max(pollIntervalPerServer*time.Duration(len(a.env.Store().Map().Servers)), tick), maxPollInterval)
	}
	task.Sleep(a.env, interval.Truncate(tick)-a.env.Now()%tick)
}

// watchServer polls one server for as long as the map names it. Each server has
// its own tasks, so a silent or lying one delays no other.
func (a *Agent) watchServer(server cluster.Server, watch *watch) {
	for remainingPollCount := formerServerPollCount; a.env.Err() == nil; {
		if current, ok := FindServer(a.env.Store().Map(), server.ID); ok {
			server, remainingPollCount = current, formerServerPollCount
		} else if remainingPollCount--; remainingPollCount < 0 {
			break
		}
		offeredVersion := a.env.Store().Revocations().GetVersion()
		reply, err := a.pollAndCheckDisk(server, watch)
		if err == nil {
			watch.status, watch.mapID = &reply.Control.Server, reply.Map
			if a.updateCatchUp(watch, server, reply); watch.catchUp != nil {
				watch.catchUp.deliveredVersion = offeredVersion
			}
			a.pollTerms(server)
		} else {
			if (watch.status != nil || errors.Is(err, distribution.ErrInvalidUpdate)) && a.env.Err() == nil {
				a.logger.Warn("server is unreachable", "server", server.ID, "error", err)
			}
			watch.status = nil
		}
		if errors.Is(err, distribution.ErrInvalidUpdate) {
			task.Sleep(a.env, maxRetryDelay) // Verifying a forged document of megabytes delays every other task.
		}
		a.waitForPoll(watch.status == nil || watch.catchUp != nil)
	}
	watch.cancelCatchUp()
	watch.isRunning, watch.status = false, nil
}

// pollTerms lets a server that has answered its poll get its floors, and take part in the advances of its groups.
func (a *Agent) pollTerms(server cluster.Server) {
	clusterMap := a.env.Store().Map()
	awaitsForkFence := clusterMap.IsSuspended() && a.forkFence.fencedMap != clusterMap.ID()
	if !clusterMap.UsesBallots() || awaitsForkFence {
		return
	}
	if a.terms == nil || a.terms.Map() != clusterMap {
		a.terms = terms.NewKeeper(a.env, a.Caller, clusterMap)
		a.terms.GetAdvanceDelay = func(partition uint32) time.Duration { return a.roster.GetAdvanceDelay(partition) }
		if a.options.Positions != nil {
			a.terms.HasIntactDisk = a.hasIntactDisk
		}
	}
	a.terms.PollServer(server.ID)
}

// updateCatchUp starts, keeps or cancels the server's catch-up, according to its Status reply.
func (a *Agent) updateCatchUp(watch *watch, server cluster.Server, reply *wire.Reply) {
	clusterMap, status := a.env.Store().Map(), &reply.Control.Server
	index, isMember := clusterMap.FindServer(server.ID)
	switch current := watch.catchUp; {
	case reply.Map != clusterMap.ID() || !isMember:
		watch.cancelCatchUp()
	case status.RecoveringCount == 0 && status.IncompleteCount == 0 && status.UndecidedCount == 0:
		if current != nil {
			a.logger.Info("server is active", "server", server.ID, "records", status.RecordCount)
		}
		watch.cancelCatchUp()
	case current == nil || current.bootID != reply.Control.BootID || current.clusterMap != clusterMap:
		if current == nil {
			a.logger.Info("catch-up starts", "server", server.ID, "epoch", clusterMap.Epoch,
				"recovering_partitions", status.RecoveringCount, "incomplete_partitions", status.IncompleteCount)
		}
		watch.cancelCatchUp()
		watch.catchUp = &catchUp{agent: a, clusterMap: clusterMap, target: clusterMap.Servers[index], bootID: reply.Control.BootID}
		a.env.Go(watch.catchUp.run)
		if now := a.env.Now(); now >= watch.nextEarlyCopyAt {
			watch.nextEarlyCopyAt = now + maxRetryDelay
			a.env.Go(watch.catchUp.copyDuringWait)
		}
	}
}

func (w *watch) cancelCatchUp() {
	if w.catchUp != nil {
		w.catchUp.isCanceled, w.catchUp = true, nil
	}
}

// FindServer looks in the current membership first, and then in the previous one.
func FindServer(clusterMap *cluster.Map, serverID string) (cluster.Server, bool) {
	if index, ok := clusterMap.FindServer(serverID); ok {
		return clusterMap.Servers[index], true
	}
	for _, server := range clusterMap.PreviousServers {
		if server.ID == serverID {
			return server, true
		}
	}
	return cluster.Server{}, false
}
