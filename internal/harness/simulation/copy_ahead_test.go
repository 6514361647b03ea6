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
	"pickett.example/maskstore/internal/repair/scan"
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

// Two commands that cancel each other's jobs would never reach the vote.
func TestPolledCopyJobIsNotCanceledByAnother(t *testing.T) {
	s := newAgentsScript(t, 1)
	s.installRecords(16, s.servers[:10])
	joining := s.servers[10]
	joining.provision(false)
	s.addRule(holdMessage, func(m message) bool { return m.server == joining })
	pollJob := func(id uint64) error {
		joins := []scan.Join{{Server: joining.Server, Partitions: []uint32{0}}}
		_, err := s.agents[0].agent.PollCopyJob(agent.CopyJob{ID: id, Map: s.adminStore.Map().ID(), Joins: joins})
		return err
	}
	for range 4 {
		s.require(pollJob(1) == nil, "the agent has refused the first job")
		s.runFor(300 * time.Millisecond)
		s.require(pollJob(2) != nil, "the second job has canceled the first one, expected a refusal")
	}
	s.runFor(time.Second)
	err := pollJob(2)
	s.require(err == nil, "the job after an abandoned one returned %v", err)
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
