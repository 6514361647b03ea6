package simulation

import (
	"errors"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/task"
)

// membershipChange is one run of the administrator's command.
type membershipChange struct {
	host   *host
	target []cluster.Server
	isDone bool
	// faultyMembersErr is set if the change went on without some members.
	faultyMembersErr error
}

// startChange provisions the new servers of target, and applies it until it succeeds or its host stops.
func (s *simulation) startChange(target []cluster.Server) *membershipChange {
	for _, description := range target {
		if server := s.serversByID[description.ID]; server.disk == nil {
			server.provision(false)
		}
	}
	s.changeCount++
	change := &membershipChange{host: s.addHost(pki.RoleAdmin, s.adminStore), target: target}
	s.tracef("%s changes the membership to %v", change.host.name, target)
	change.host.Go(func() {
		err := register.ErrUnavailable
		change.host.repeatFinishUpgrade()
		for errors.Is(err, register.ErrUnavailable) && change.host.err == nil {
			err = membership.Apply(change.host, membership.Options{Target: target, SigningKey: signingKey})
			if errors.Is(err, cluster.ErrAwaitsRestore) && s.adminStore.Map().Recovery.IsAwaitingRestore() {
				task.Sleep(change.host, time.Second)
				err = register.ErrUnavailable
			}
			if errors.Is(err, cluster.ErrConflict) && s.changeCount > 1 { // The sites have decided a step of a killed run.
				err = register.ErrUnavailable
			}
			if (errors.Is(err, membership.ErrNoAnswer) || errors.Is(err, membership.ErrCannotStore)) && slices.ContainsFunc(target, s.isLyingOutsider) {
				target = s.adminStore.Map().Membership().ListTargetServers() // A server that refuses the map cannot be added.
			}
		}
		if errors.Is(err, membership.ErrFaultyMembers) {
			s.counts[CountFaultyMembers]++
			change.faultyMembersErr, err = err, nil
		}
		isForcedFork := s.adversary.controlsAllVotes && (errors.Is(err, cluster.ErrFork) || errors.Is(err, cluster.ErrConflict))
		if change.isDone = err == nil; err != nil && change.host.err == nil && !isForcedFork {
			s.reportViolation(ViolationFailure, "the membership change failed: %v", err)
		}
	})
	return change
}

// checkFaultyMembers requires that a change which began after the faults names only Byzantine servers as faulty.
func (r *run) checkFaultyMembers() {
	if r.change == nil || r.change.faultyMembersErr == nil {
		return
	}
	for _, correct := range r.selectServers(func(s *server) bool { return !s.isByzantine }) {
		if strings.Contains(r.change.faultyMembersErr.Error(), membership.FormatServers([]cluster.Server{correct.Server})) {
			r.reportViolation(ViolationFalseAccusation, "the membership change blames the correct server %s: %v", correct.ID, r.change.faultyMembersErr)
		}
	}
}

func (s *simulation) isLyingOutsider(server cluster.Server) bool {
	isServer := func(other cluster.Server) bool { return other.ID == server.ID }
	isMember := slices.ContainsFunc(s.adminStore.Map().Membership().ListTargetServers(), isServer)
	return !isMember && s.serversByID[server.ID].isLying
}

// scheduleMembershipChanges starts up to three changes, at any times or a catch-up apart.
func (r *run) scheduleMembershipChanges() {
	changeCount, interval := 1+r.random.IntN(3), drawElement(r.random, 0, 2*quorum.AckWindow, 4*quorum.AckWindow)
	r.duration += r.drawUniformDuration(3*quorum.AckWindow) + time.Duration(changeCount-1)*interval
	for index := range changeCount {
		delay := r.drawUniformDuration(r.duration * 2 / 3)
		if interval > 0 {
			delay = time.Duration(index)*interval + r.drawUniformDuration(quorum.AckWindow)
		}
		r.scheduleFault(delay, r.changeMembership)
	}
	if r.drawBool(0.7) {
		r.withholdMaps()
	}
}

// changeMembership kills the last change if it is unfinished, and resumes it or starts another.
func (r *run) changeMembership() {
	target := r.drawTarget()
	if r.change != nil && !r.change.isDone {
		r.counts[CountAgentCrashes]++
		r.change.host.stop()
		if target = drawElement(r.random, target, r.change.target); !slices.Equal(target, r.change.target) {
			r.redirectedChangeCount++
		}
	}
	for _, server := range r.selectServers((*server).isRunning) {
		server.takeSnapshot()
	}
	r.change = r.startChange(target)
}

// withholdMaps keeps the latest map from the lagging servers, from those that it removes from the first
// record's group, or from both. With both, the old group can still answer clients on the old map.
func (r *run) withholdMaps() {
	lagging, includesDeparted := drawElement(r.random, 0, r.lagging), r.drawBool(0.8)
	firstMembers := getServerSet(r.getMembers(r.initialMap, r.records[0].id)...)
	r.tracef("servers %b get no map; nor do departed ones: %t", lagging, includesDeparted)
	r.addTimedRule(r.drawAction(), drawElement(r.random, r.drawUniformDuration(r.duration), time.Hour), func(m message) bool {
		if m.reply != nil || m.request.Kind != wire.KindExchange || len(m.request.Control.SignedMap) == 0 || m.server.isByzantine {
			return false
		}
		departed := firstMembers &^ getServerSet(r.getMembers(r.adminStore.Map(), r.records[0].id)...)
		return lagging.Contains(m.server.index) || includesDeparted && departed.Contains(m.server.index)
	})
}

// drawTarget returns the first membership again, or one that adds, removes or replaces a few servers.
func (r *run) drawTarget() []cluster.Server {
	var target []cluster.Server
	for _, server := range r.adminStore.Map().Membership().ListTargetServers() {
		target = append(target, server.WithoutDomains())
	}
	if r.change != nil && r.drawBool(0.5) {
		return r.initialMap.Servers
	}
	removesServers := r.drawBool(0.6) // otherwise new servers only displace members, who may return later
	changeCount := drawElement(r.random, 1, 1, 2)
	if r.hasLargeChanges {
		changeCount = standbyCount
	}
	for range changeCount {
		absent := slices.DeleteFunc(slices.Clone(r.servers), func(s *server) bool { return slices.Contains(target, s.Server) })
		if len(absent) > 0 && r.drawBool(0.9) {
			target = append(target, drawElement(r.random, absent...).Server)
		}
		index := r.random.IntN(len(target))
		if reduced := slices.Delete(slices.Clone(target), index, index+1); cluster.ValidateServers(reduced, r.thresholds.GroupSize) == nil && removesServers {
			target = reduced
		}
	}
	if r.hasLargeChanges {
		r.drawDomains(target)
	}
	return target
}

// drawDomains gives each site of servers a region and an owner, or none.
func (r *run) drawDomains(servers []cluster.Server) {
	drawName := func() string { return drawElement(r.random, "", "a", "b", "c", "d", "e") }
	domainsBySite := map[string]cluster.Domains{}
	for _, server := range servers {
		domainsBySite[server.Site] = cluster.Domains{Region: drawName(), Owner: drawName()}
	}
	for index, server := range servers {
		servers[index].Domains = domainsBySite[server.Site]
	}
}
