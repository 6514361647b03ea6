package simulation

import (
	"strconv"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

// copyAheadCounts are the copies that a new server gets before the epoch in which it joins, by their sender.
type copyAheadCounts struct {
	byAgent   map[*host]int
	byCommand int
}

// replaceServer runs a change in which the command reaches the agents that isReachable accepts.
func (s *script) replaceServer(isReachable func(*host) bool) copyAheadCounts {
	s.t.Helper()
	s.departing, s.joining = s.servers[9], s.servers[10]
	s.joining.provision(false)
	counts, epoch := copyAheadCounts{byAgent: map[*host]int{}}, s.adminStore.Map().Epoch
	s.interceptMessage = func(m message) {
		if m.reply == nil || m.reply.Status != wire.StatusOK || m.server != s.joining || m.request.Map.Epoch != epoch {
			return
		}
		m.forEachUpload(func(*call) {
			if m.host.role == pki.RoleAdmin {
				counts.byCommand++
			} else {
				counts.byAgent[m.host]++
			}
		})
	}
	options := membership.Options{Target: s.getReplacedMembership()}
	for index := range s.agents {
		options.Agents = append(options.Agents, cluster.Server{ID: strconv.Itoa(index)})
	}
	options.PollCopyJob = func(polled cluster.Server, job agent.CopyJob) (agent.CopyProgress, error) {
		index, _ := strconv.Atoi(polled.ID)
		if h := s.agents[index]; h.err == nil && isReachable(h) {
			return h.agent.PollCopyJob(job)
		}
		return agent.CopyProgress{}, errRefused
	}
	s.require(s.runApply(options) == nil, "the change failed")
	return counts
}

func TestAgentsCopyAheadOfAChange(t *testing.T) {
	const recordCount = 1024
	isAlwaysReachable := func(*host) bool { return true }
	newFilledScript := func(t *testing.T) *script {
		s := newAgentsScript(t, 4)
		s.installRecords(recordCount, s.servers[:10])
		return s
	}
	t.Run("they divide the partitions", func(t *testing.T) {
		s := newFilledScript(t)
		counts := s.replaceServer(isAlwaysReachable)
		for _, h := range s.agents {
			s.require(counts.byAgent[h] == recordCount/4 && counts.byCommand == 0, "the copies are %+v, expected a quarter from each agent", counts)
		}
	})
	t.Run("the others take over from those that crash", func(t *testing.T) {
		s := newFilledScript(t)
		s.network.timePerByte = time.Millisecond // An agent's share takes 2 s.
		s.schedule(time.Second, func() {
			s.agents[0].stop()
			s.agents[1].stop()
		})
		counts, totalCount := s.replaceServer(isAlwaysReachable), 0
		for _, h := range s.agents {
			totalCount += counts.byAgent[h]
		}
		s.require(counts.byAgent[s.agents[0]] > 0 && counts.byCommand == 0, "the copies are %+v, expected all from agents", counts)
		s.require(totalCount >= recordCount && totalCount <= recordCount*11/10, "the agents made %d copies of %d records", totalCount, recordCount)
	})
	t.Run("the command copies if it reaches none", func(t *testing.T) {
		s := newFilledScript(t)
		counts := s.replaceServer(func(*host) bool { return false })
		s.require(counts.byCommand == recordCount, "the command made %d copies, expected %d", counts.byCommand, recordCount)
	})
	t.Run("the command copies the share of an agent that is cut off from the new server", func(t *testing.T) {
		s := newFilledScript(t)
		s.interruptLink(refuseMessage, link{from: s.agents[0], to: s.servers[10:]})
		counts := s.replaceServer(isAlwaysReachable)
		s.require(counts.byCommand == recordCount/4, "the command made %d copies, expected %d", counts.byCommand, recordCount/4)
	})
}
