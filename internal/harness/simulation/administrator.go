package simulation

import (
	"errors"
	"slices"
	"time"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/repair/verdict"
	"pickett.example/maskstore/internal/storage/memfs"
)

// This file and settle.go run the production recover and settle commands. The simulated administrator sees
// only their output, and so cannot tell a forgery from a client's value, or a liar from a correct server.

// maxRecoveryAttemptCount allows for two failures of each liar, and for two refusals.
const maxRecoveryAttemptCount = 10

// One in lostGroupSeedInterval seeds runs scheduleLostGroup.
const lostGroupSeedInterval = 25

// startOfRun is the wall time at which every run begins, on the administrator's clock.
var startOfRun = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// command is one run of settle or recover.
type command struct {
	host   *host
	isDone bool
	err    error
}

func (s *simulation) startCommand(run func(admin *host) error) *command {
	c := &command{host: s.addHost(pki.RoleAdmin, s.adminStore)}
	c.host.Go(func() {
		c.err = run(c.host)
		c.isDone = true
		s.tracef("%s ends: %v", c.host.name, c.err)
	})
	return c
}

// runRecover runs the command once. The simulated administrator has no backup.
func (h *host) runRecover(options recovery.RecoverOptions) (recovery.Summary, error) {
	if err := h.finishUpgrade(); err != nil {
		return recovery.Summary{}, err
	}
	options.Publish, options.AcceptsDataLoss = membership.NewPublisher(h, signingKey), true
	for _, id := range options.IgnoredIDs {
		h.sim.serversByID[id].wasIgnored = true
	}
	h.sim.counts[CountRepeatedRecoveries] += min(h.store.Map().Recovery.CountSuspendedPartitions(), 1)
	observer := &listingObserver{host: h}
	defer trackRecoverableAttempts(h.sim.records)()
	summary, err := recovery.Recover(observer, options)
	if errors.Is(err, recovery.ErrUncheckedSurvivors) && (observer.recovering == 0 || (observer.active|observer.recovering).Len() <= h.sim.thresholds.Exclusion) {
		h.sim.reportViolation(ViolationFailure, "recover leaves a group to the agents, although only servers %b are active and %b recovering", observer.active, observer.recovering)
	}
	return summary, err
}

// listingObserver records the partition states that servers have listed to a command.
type listingObserver struct {
	*host
	active, recovering serverSet
}

// Send implements remote.Environment.
func (o *listingObserver) Send(to cluster.Server, request *wire.Request, timeout time.Duration, done func(*wire.Reply, error)) {
	if request.Kind != wire.KindList {
		o.host.Send(to, request, timeout, done)
		return
	}
	o.host.Send(to, request, timeout, func(reply *wire.Reply, err error) {
		switch {
		case err != nil || reply.Status != wire.StatusOK:
		case reply.State == wire.StateActive:
			o.active.Add(o.sim.serversByID[to.ID].index)
		case reply.State == wire.StateRecovering:
			o.recovering.Add(o.sim.serversByID[to.ID].index)
		}
		done(reply, err)
	})
}

// resumePartitions ends the suspension that an interrupted recover has left.
func (s *simulation) resumePartitions() {
	if s.adminStore.Map().Recovery.CountSuspendedPartitions() == 0 {
		return
	}
	c := s.startCommand(func(admin *host) error {
		return recovery.ResumePartitions(s.adminStore.Map(), membership.NewPublisher(admin, signingKey))
	})
	s.runUntil(interventionDelay, func() bool { return c.isDone })
}

func newRecoverOptions(pageSize int) recovery.RecoverOptions {
	return recovery.RecoverOptions{PageSize: pageSize, ReportRecord: func(recovery.RecoveredRecord) error { return nil }}
}

// startRecover repeats recover until it succeeds, and follows the advice in its errors: it gives
// up unreadable data and a server that has failed twice, and accepts missing records unless the agents activate the group.
func (s *simulation) startRecover(pageSize int, ignoredIDs ...string) *command {
	options := newRecoverOptions(pageSize)
	options.IgnoredIDs = slices.Clone(ignoredIDs)
	return s.startCommand(func(admin *host) (err error) {
		var failedIDs []string
		hasWaitedForAgents := false
		for range maxRecoveryAttemptCount {
			if s.hasSilentServers {
				ignoredIDs = options.IgnoredIDs
			}
			for _, id := range ignoredIDs {
				s.ignoredServers.Add(s.serversByID[id].index)
			}
			admin.acceptsLostWrites = true
			s.forgetLostWrites()
			var summary recovery.Summary
			if summary, err = admin.runRecover(options); err == nil || admin.err != nil {
				break
			}
			s.tracef("%s repeats recover: %v", admin.name, err)
			for _, id := range summary.FailedIDs {
				if slices.Contains(failedIDs, id) {
					options.IgnoredIDs = append(options.IgnoredIDs, id)
				}
			}
			failedIDs = append(failedIDs, summary.FailedIDs...)
			if errors.Is(err, recovery.ErrUncheckedSurvivors) && !hasWaitedForAgents {
				hasWaitedForAgents = true
				task.Sleep(admin, interventionDelay)
				continue
			}
			if errors.Is(err, recovery.ErrReadErrors) {
				if !slices.ContainsFunc(s.servers, func(server *server) bool { return server.isByzantine || server.hasDiskFault }) {
					s.reportViolation(ViolationFailure, "recover reports read errors, although no disk had a fault: %v", err)
				}
				options.DiscardsUnreadable = true
			}
			options.AllowsMissingRecords = options.AllowsMissingRecords || errors.Is(err, recovery.ErrTooFewSurvivors) || errors.Is(err, recovery.ErrUncheckedSurvivors)
		}
		return err
	})
}

// hasMissedRecovery reports whether the server refuses the latest map, unless it has no record.
func (s *server) hasMissedRecovery() bool {
	return s.isRunning() && s.replica.Map().Epoch < s.sim.adminStore.Map().Recovery.MinEpochs[s.ID]
}

func (s *server) hasEverMissedRecovery() bool {
	return s.hadDirectoryBeforeRecovery || s.hasMissedRecovery()
}

// hasUnreadCopies reports whether the server has records in an incomplete partition that its own map suspends.
func (s *server) hasUnreadCopies() bool {
	if !s.isRunning() {
		return false
	}
	members := s.replica.Map().GetPartitionsOf(s.ID)
	for partition := range uint32(s.replica.Map().PartitionCount) {
		if !s.replica.Map().Recovery.IsPartitionSuspended(partition) {
			continue
		}
		reply := s.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindSummarize, Control: &wire.ControlRequest{Partitions: []uint32{partition}}})
		if reply.Status != wire.StatusOK {
			continue
		}
		summary := &reply.Control.Summaries[0]
		if verdict.IsIncomplete(summary) && summary.RecordCount > 0 && (slices.Contains(members, partition) || recovery.IsUnreadFormerCopy(summary)) {
			return true
		}
	}
	return false
}

// needsAnotherRecovery reports whether an interrupted recover has left a suspension that a server would refuse to end.
func (r *run) needsAnotherRecovery() bool {
	return r.adminStore.Map().Recovery.CountSuspendedPartitions() > 0 &&
		slices.ContainsFunc(r.servers, func(s *server) bool { return !s.isLying && s.hasUnreadCopies() })
}

// refusesMap requires that the server has received the latest map.
func (s *server) refusesMap() bool {
	return s.hasMissedRecovery() || s.isRunning() && s.replica.Map().Epoch < s.sim.adminStore.Map().Recovery.ResumedEpoch && s.hasUnreadCopies()
}

// emptyRefusingServer follows the advice of a server that has refused a map.
func (r *run) emptyRefusingServer(s *server) {
	disk := s.disk
	r.schedule(time.Second, func() {
		if s.disk != disk || !s.refusesMap() {
			return
		}
		if !s.isByzantine && !s.wasIgnored && !s.hasOldDisk {
			r.reportViolation(ViolationFailure, "%s refuses the map, although it was neither ignored nor given an old disk", s.ID)
		}
		r.counts[CountMissedRecoveries]++
		r.tracef("%s has missed a recovery, and is emptied", s.ID)
		r.lostDisks.Add(s.index)
		r.ignoredServers.Remove(s.index)
		s.replaceDisk(memfs.New())
		s.start()
	})
}

// scheduleLostGroup loses most disks of the first record's group while some clients are paused. The administrator
// recovers it, perhaps in two attempts, and perhaps without a server that returns later with its data.
func (r *run) scheduleLostGroup() {
	r.duration, r.maxLostDiskCount, r.hasSilentServers = 45*time.Second, len(r.servers), true
	correct := slices.DeleteFunc(r.getMembers(r.initialMap, r.records[0].id), func(s *server) bool { return s.isByzantine })
	correct = drawSample(r.random, correct, len(correct))
	r.scheduleFault(r.drawDuration(time.Second, 15*time.Second), func() {
		for _, client := range r.clients {
			client.pause(drawElement(r.random, 0, 15*time.Second+r.drawUniformDuration(15*time.Second)), r.stopsClocks())
		}
		var ignoredIDs []string
		if absent := correct[0]; r.drawBool(0.3) {
			ignoredIDs, correct = []string{absent.ID}, correct[1:]
			r.addTimedRule(refuseMessage, 20*time.Second, func(m message) bool { return m.server == absent })
		}
		sparesLagging := r.drawBool(0.5)
		for _, server := range correct[r.random.IntN(2):] {
			if !sparesLagging || !r.lagging.Contains(server.index) {
				r.wipeDisk(server)
				server.start()
			}
		}
		first := r.startRecover(r.agentOptions.PageSize, ignoredIDs...)
		if r.drawBool(0.3) {
			r.scheduleFault(r.drawDuration(time.Millisecond, 16*time.Second), func() {
				first.host.stop()
				r.startRecover(r.agentOptions.PageSize, ignoredIDs...)
			})
		}
	})
}

// runNeedlessCommand runs settle or recover in the middle of other faults, without options. Neither may
// lose a write then, because a correct server still holds each.
func (r *run) runNeedlessCommand() {
	if r.maxLostDiskCount > r.thresholds.GroupSize-r.thresholds.WriteQuorum {
		return
	}
	var c *command
	if r.drawBool(0.5) {
		// A liar can make status show any ID.
		id := drawElement(r.random, r.records...).id
		id[len(id)-1] = drawElement(r.random, 0, byte(r.random.IntN(relatedIDCount)))
		c = r.startSettle(r.drawCandidate, id)
	} else {
		c = r.startCommand(func(admin *host) error {
			_, err := admin.runRecover(newRecoverOptions(r.agentOptions.PageSize))
			return err
		})
	}
	r.interruptSometimes(c)
}
