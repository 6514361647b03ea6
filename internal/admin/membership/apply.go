package membership

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/task"
)

const (
	pollInterval = 250 * time.Millisecond
	// contactTimeout is how long the servers that a step cannot begin without may stay unreachable.
	contactTimeout = 15 * time.Second
)

// ErrNoAnswer means that a server which the target adds or moves did not answer, so that step has not begun.
var ErrNoAnswer = errors.New("no answer")

// Phase names the part of an epoch that is in progress.
type Phase string

// The phases of an epoch, in order.
const (
	PhaseCopy    Phase = "copy ahead"
	PhasePublish Phase = "publish"  // the map is durable on this host and has not been sent
	PhaseFence   Phase = "fence"    // the previous groups confirm the map
	PhaseCatchUp Phase = "catch-up" // the repair agents activate the new members
)

// Progress counts the partitions that have completed a phase.
type Progress struct {
	Epoch      uint64
	Phase      Phase
	DoneCount  int
	TotalCount int
	// WaitingFor names the servers that the phase waits for, if they are known.
	WaitingFor []string
}

// Options are the arguments of Apply.
type Options struct {
	Target     []cluster.Server
	SigningKey ed25519.PrivateKey
	// StateDirectory, if set, records that servers have got copies outside their groups.
	StateDirectory string
	// StoppedIDs name the revoked servers, and the former hosts of moved ones, that the administrator has stopped permanently.
	StoppedIDs []string
	// ReportProgress may be nil. It does not block.
	ReportProgress func(Progress)
	// SendMapToAgents, if set, is called once the store's map has the target's addresses.
	// An agent that knows only the former ones cannot get the map from any server.
	SendMapToAgents func()
	// PrepareClosing, if set, must succeed before the closing epoch, after which no map names the removed servers.
	PrepareClosing func() error
	// SitesToRevoke becomes the closing map's.
	SitesToRevoke []string
	// Agents copy the records ahead of each epoch, through PollCopyJob. Without any, this host does.
	Agents      []cluster.Server
	PollCopyJob func(cluster.Server, agent.CopyJob) (agent.CopyProgress, error)
}

type change struct {
	Options
	env        remote.Environment
	replicator *scan.Replicator
	// current is the map on which this change builds. A map with other servers in the store is a conflict.
	current *cluster.Map
	faulty  []cluster.Server // members that failed to catch up
	// lacksAgent says that no agent could copy to some joining server in the latest copyAhead.
	lacksAgent bool
	// overridesStalledVote lets signAndSend publish a map on which too few sites vote, at the risk of a fork.
	overridesStalledVote bool
}

func newChange(env remote.Environment, options Options) *change {
	if options.ReportProgress == nil {
		options.ReportProgress = func(Progress) {}
	}
	return &change{Options: options, env: env, replicator: scan.NewReplicator(env)}
}

// Apply changes the cluster's membership to options.Target, and returns once the closing epoch is sent.
// Repair agents must be running. The caller holds the lock from LockChanges.
//
// The only state that it needs is the map in env.Store, and every map is durable there before it is sent.
// So calling Apply again resumes an interrupted change, also toward another target.
func Apply(env remote.Environment, options Options) error {
	for {
		// Agents may amend the map until the first step is signed. The change then plans again.
		err := newChange(env, options).run()
		if !errors.Is(err, cluster.ErrConflict) || !env.Store().Map().IsAmendment() || env.Err() != nil {
			return err
		}
	}
}

func (c *change) run() error {
	if err := c.declareStoppedServers(); err != nil {
		return err
	}
	if err := c.confirmCurrentMap(); err != nil {
		return c.suggestStoppedFlag(err)
	}
	c.current = c.env.Store().Map()
	if err := c.finishOpenVote(); err != nil {
		return err
	}
	if err := validateTarget(c.current, c.Target); err != nil {
		return err
	}
	if moved := findAddressChanges(c.current, c.Target); len(moved) > 0 {
		if err := c.contactServers(moved, "a server must answer at its new address before the map names it"); err != nil {
			return err
		}
		if err := c.retryContact(c.requireFormerHosts); err != nil {
			return err
		}
		if err := c.publish(updateAddresses(c.current.Membership(), c.Target), updateAddresses(c.current.PreviousMembership(), c.Target)); err != nil {
			return err
		}
	}
	if c.SendMapToAgents != nil {
		if err := c.confirmCurrentMap(); err != nil { // An agent must not get the losing map of a fork.
			return err
		}
		c.SendMapToAgents()
	}
	for {
		if err := c.finishStep(); err != nil {
			return err
		}
		failed := c.findFailedDepartures()
		if err := c.checkConflict(); err != nil { // A suspension may have ended during those requests.
			return err
		}
		draft, err := planStep(c.current, c.Target, c.env.Store().Revocations(), failed)
		if err != nil {
			return err
		}
		if draft == nil {
			return cmp.Or(c.publishClosingEpoch(), c.getFaultyMembersError())
		}
		if err := c.startStep(draft); err != nil {
			return err
		}
	}
}

// findFailedDepartures asks the departing servers for their state, if several depart.
func (c *change) findFailedDepartures() (failed failedDepartures) {
	departing := subtractServers(c.current.Servers, c.Target)
	if len(departing) < 2 {
		return failed
	}
	for index, status := range c.replicator.FetchStatuses(departing) {
		if status == nil {
			failed.silent = append(failed.silent, departing[index])
		} else if !canStore(status) {
			failed.unwritable = append(failed.unwritable, departing[index])
		}
	}
	return failed
}

func (c *change) startStep(draft *cluster.Map) error {
	if err := c.checkRecoverySuspension(draft.Membership(), draft.PreviousMembership()); err != nil {
		return err
	}
	staying := draft.Membership().ListTargetServers()
	added := subtractServers(staying, c.current.Membership().ListTargetServers())
	if err := c.contactServers(added, "a new server must be running, with a valid certificate, before it joins"); err != nil {
		return err
	}
	var failed []cluster.Server
	// Copying ahead keeps the leaving member in service meanwhile, which is no gain if it is quarantined.
	isRevoked := func(server cluster.Server) bool { return isSiteRevoked(c.env.Store().Revocations(), server.Site) }
	if !slices.ContainsFunc(listDepartingMembers(c.current, staying), isRevoked) {
		if err := c.saveCopyEpoch(); err != nil {
			return err
		}
		failed = c.copyAhead(draft)
	}
	if err := c.waitForSources(draft); err != nil {
		return err
	}
	if err := c.retryCheck(func() error { return c.requireWritableGroups(draft, failed) }); err != nil {
		return err
	}
	if err := c.retryContact(func() error { return c.requireFloors(draft) }); err != nil {
		return err
	}
	return c.publish(draft.Membership(), draft.PreviousMembership())
}

// finishStep returns once the current epoch's new members are active or faulty, and no group can answer under an older map.
//
// It does not wait for a new member that the target drops again, so a dead one cannot block the change for good.
// Once the previous epoch is fenced, such a member is no worse than one with a wiped disk, and it leaves next.
func (c *change) finishStep() error {
	joins := findJoins(c.current)
	unfenced := joins
	err := c.pollPhase(PhaseFence, countPartitions(unfenced), func() (int, []string) {
		unfenced = c.replicator.FenceJoins(c.current, unfenced)
		return countPartitions(unfenced), nil
	})
	if err != nil {
		return err
	}
	targetByID := indexByID(c.Target)
	joins = slices.DeleteFunc(joins, func(join scan.Join) bool { return targetByID[join.Server.ID].ID == "" })
	return c.waitForNewMembers(joins)
}

// pollPhase calls poll until it reports no remaining partition.
func (c *change) pollPhase(phase Phase, totalCount int, poll func() (remainingCount int, waitingFor []string)) error {
	for totalCount > 0 {
		remainingCount, waitingFor := poll()
		if err := c.checkConflict(); err != nil {
			return err
		}
		c.ReportProgress(Progress{Epoch: c.current.Epoch, Phase: phase, DoneCount: totalCount - remainingCount, TotalCount: totalCount, WaitingFor: waitingFor})
		if remainingCount == 0 {
			break
		}
		task.Sleep(c.env, pollInterval)
		replies := c.replicator.ExchangeMaps(c.current.Servers)
		if len(findForks(c.env, c.env.Store().Map(), c.current.Servers, replies)) > 0 {
			return cluster.ErrFork
		}
	}
	return nil
}

// publishClosingEpoch drops PreviousServers, which lets servers delete their copies outside their groups.
func (c *change) publishClosingEpoch() error {
	// An unreadable file may hide copies too.
	if CheckFinished(c.StateDirectory, c.current) != nil || CheckNoOutsideCopies(c.env) != nil {
		if err := c.retryCheck(func() error { return c.requireCompleteGroups(listAllPartitions(c.current)) }); err != nil {
			return err
		}
		if err := c.prepareClosing(); err != nil {
			return err
		}
		if err := c.publish(c.current.Membership(), cluster.Membership{}); err != nil {
			return err
		}
	}
	return c.confirmCurrentMap()
}

// prepareClosing first excludes a fork and a conflict, whose end may undo the change.
func (c *change) prepareClosing() error {
	if c.PrepareClosing == nil {
		return nil
	}
	if err := c.confirmCurrentMap(); err != nil {
		return err
	}
	if err := c.checkConflict(); err != nil {
		return err
	}
	return c.PrepareClosing()
}

// publish makes the next epoch, with the given memberships.
func (c *change) publish(next, previous cluster.Membership) error {
	if err := c.confirmCurrentMap(); err != nil {
		return err
	}
	if err := c.checkConflict(); err != nil {
		return err
	}
	if err := c.checkRecoverySuspension(next, previous); err != nil {
		return err
	}
	spec := c.current.NewSuccessorWith(next, previous)
	if len(previous.Servers) == 0 && spec.RequiresRelease8() {
		spec.SitesToRevoke = c.SitesToRevoke
	}
	if err := c.signAndSend(spec); !errors.Is(err, cluster.ErrConflict) {
		return err
	}
	hasStep := func(m *cluster.Map) bool { return m.Membership().Equal(next) && m.PreviousMembership().Equal(previous) }
	if latest := c.env.Store().Map(); hasStep(latest) && !hasStep(c.current) {
		c.current = latest // Another process has finished the vote on this step.
		return nil
	}
	// Another process signed this epoch first. If it only activated a value key, the change continues.
	if err := c.checkConflict(); err != nil {
		return err
	}
	return c.publish(next, previous)
}

// sendMap makes the next map durable, and only then sends it.
func (c *change) sendMap(next *cluster.Map) error {
	if err := c.env.Store().PublishMap(next); err != nil {
		return err
	}
	recipients := append(remote.GetServers(next), subtractServers(c.current.PreviousServers, remote.GetServers(next))...)
	c.current = c.env.Store().Map()
	c.ReportProgress(Progress{Epoch: next.Epoch, Phase: PhasePublish})
	c.replicator.SendNewMap(recipients)
	if c.current.RequiresRelease8() { // The vote of this epoch has only now begun, so nobody has lost any of it.
		c.newVote().RejoinVoters(rejoinGracePeriod)
	}
	return nil
}

// checkConflict fails if another process has changed the servers. It adopts a map that differs only in its value key.
func (c *change) checkConflict() error {
	if err := c.env.Store().Reload(); err != nil {
		return err
	}
	latest := c.env.Store().Map()
	isUnchanged := latest.Membership().Equal(c.current.Membership()) && latest.PreviousMembership().Equal(c.current.PreviousMembership())
	if latest.HasChangedServersSince(c.current.Epoch) || !isUnchanged {
		return fmt.Errorf("%w: the cluster has epoch %d, expected %d: another administrator is changing the membership",
			cluster.ErrConflict, latest.Epoch, c.current.Epoch)
	}
	c.current = latest
	return c.env.Err()
}

// confirmCurrentMap returns once a write quorum of every group has this host's map. A server that skips an
// epoch has to catch up before it votes again, so going on earlier could take a group out of service.
// A host whose state is outdated also learns the later epochs here, instead of signing one a second time.
func (c *change) confirmCurrentMap() error {
	return c.retryContact(func() error {
		clusterMap := c.env.Store().Map()
		servers := updateAddresses(clusterMap.Membership(), c.Target).Servers
		replies := c.replicator.ExchangeMaps(servers)
		latest := c.env.Store().Map()
		if latest.IsSuspended() || len(findForks(c.env, latest, servers, replies)) > 0 {
			return cluster.ErrFork
		}
		hasConfirmed := func(index int) bool { return hasMap(replies[index], latest) || c.isStopped(servers[index]) }
		if err := requireWriteQuorums(clusterMap, servers, hasConfirmed); err != nil {
			return err
		}
		if c.env.Store().Map() != clusterMap {
			return fmt.Errorf("epoch %d is outdated", clusterMap.Epoch)
		}
		return nil
	})
}

// requireWriteQuorums returns an error unless a write quorum of every group has confirmed.
// servers are in the map's order.
func requireWriteQuorums(clusterMap *cluster.Map, servers []cluster.Server, hasConfirmed func(index int) bool) error {
	for partition := range uint32(clusterMap.PartitionCount) {
		var unconfirmed []cluster.Server
		for _, index := range clusterMap.GetGroup(partition) {
			if !hasConfirmed(int(index)) {
				unconfirmed = append(unconfirmed, servers[index])
			}
		}
		if len(unconfirmed) > clusterMap.GroupSize-clusterMap.Thresholds().WriteQuorum {
			return fmt.Errorf("partition %d has no write quorum in epoch %d: no answer from %s",
				partition, clusterMap.Epoch, FormatServers(unconfirmed))
		}
	}
	return nil
}

// contactServers returns once each of servers is running and has the current map. An error starts with requirement.
func (c *change) contactServers(servers []cluster.Server, requirement string) error {
	return c.retryContact(func() error {
		var unreachable []cluster.Server
		replies := c.replicator.ExchangeMaps(servers)
		if len(findForks(c.env, c.env.Store().Map(), servers, replies)) > 0 {
			return fmt.Errorf("%w, with --inventory and this inventory", cluster.ErrFork)
		}
		for index, reply := range replies {
			if !hasMap(reply, c.env.Store().Map()) {
				unreachable = append(unreachable, servers[index])
			}
		}
		if len(unreachable) > 0 {
			return fmt.Errorf("%s: %w from %s", requirement, ErrNoAnswer, FormatServers(unreachable))
		}
		return nil
	})
}

func (c *change) retryContact(attempt func() error) error {
	for deadline := c.env.Now() + contactTimeout; ; task.Sleep(c.env, pollInterval) {
		err := attempt()
		if err == nil || c.env.Err() != nil {
			return c.env.Err()
		}
		if errors.Is(err, cluster.ErrFork) || errors.Is(err, cluster.ErrConflict) {
			return err
		}
		if c.env.Now() >= deadline {
			return fmt.Errorf("%w: %w", register.ErrUnavailable, err)
		}
	}
}

// retryCheck repeats a check whose requests name the current map, which it therefore sends first.
func (c *change) retryCheck(check func() error) error {
	return c.retryContact(func() error {
		c.replicator.ExchangeMaps(c.current.Servers)
		if err := c.checkConflict(); err != nil {
			return err
		}
		return check()
	})
}

func hasMap(reply *wire.Reply, clusterMap *cluster.Map) bool {
	return reply != nil && reply.Map == clusterMap.ID()
}

func listPartitions(joins []scan.Join) (partitions []uint32) {
	for _, join := range joins {
		partitions = append(partitions, join.Partitions...)
	}
	slices.Sort(partitions)
	return partitions
}

func listAllPartitions(clusterMap *cluster.Map) []uint32 {
	partitions := make([]uint32, clusterMap.PartitionCount)
	for index := range partitions {
		partitions[index] = uint32(index)
	}
	return partitions
}

func countPartitions(joins []scan.Join) (count int) {
	for _, join := range joins {
		count += len(join.Partitions)
	}
	return count
}
