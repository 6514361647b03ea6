package simulation

import (
	"errors"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/register"
	"pickett.example/maskstore/internal/repair/membership"
)

// membershipChange is one run of the administrator's command.
type membershipChange struct {
	host   *host
	target []cluster.Server
	isDone bool
}

// startChange provisions the new servers of target, and applies it until it succeeds or its host stops.
func (s *simulation) startChange(target []cluster.Server) *membershipChange {
	for _, description := range target {
		if server := s.serversByID[description.ID]; server.disk == nil {
			server.provision(false)
		}
	}
	change := &membershipChange{host: s.addHost(pki.RoleAdmin, s.adminStore), target: target}
	s.tracef("%s changes the membership to %v", change.host.name, target)
	change.host.Go(func() {
		err := register.ErrUnavailable
		for errors.Is(err, register.ErrUnavailable) && change.host.err == nil {
			err = membership.Apply(change.host, membership.Options{Target: target, SigningKey: signingKey})
		}
		if change.isDone = err == nil; err != nil && change.host.err == nil {
			s.reportViolation(ViolationFailure, "the membership change failed: %v", err)
		}
	})
	return change
}

// scheduleMembershipChanges starts up to three changes. Each kills the last one, and resumes it or has another target.
func (r *run) scheduleMembershipChanges() {
	r.duration += r.drawUniformDuration(6 * time.Second)
	for range 1 + r.random.IntN(3) {
		r.scheduleFault(r.drawUniformDuration(r.duration*2/3), func() {
			target := r.drawTarget()
			if r.change != nil && !r.change.isDone {
				r.counts[CountAgentCrashes]++
				r.change.host.stop()
				target = drawElement(r.random, target, r.change.target)
			}
			for _, server := range r.selectServers((*server).isRunning) {
				server.takeSnapshot()
			}
			r.change = r.startChange(target)
		})
	}
}

// drawTarget returns the first membership again, or one that adds, removes or replaces one or two servers.
func (r *run) drawTarget() []cluster.Server {
	target := slices.Clone(r.adminStore.Map().Servers)
	if r.change != nil && r.drawBool(0.4) {
		return r.initialMap.Servers
	}
	for range drawElement(r.random, 1, 1, 2) {
		absent := slices.DeleteFunc(slices.Clone(r.servers), func(s *server) bool { return slices.Contains(target, s.Server) })
		if len(absent) > 0 && r.drawBool(0.9) {
			target = append(target, drawElement(r.random, absent...).Server)
		}
		index := r.random.IntN(len(target))
		if reduced := slices.Delete(slices.Clone(target), index, index+1); cluster.ValidateServers(reduced, r.thresholds.GroupSize) == nil {
			target = reduced
		}
	}
	return target
}
