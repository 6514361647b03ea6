package simulation

import (
	"errors"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
)

// Only an agent sets a new member's floor, although the command itself can activate that member (0.6 cluster-4).
func TestChangeKeepsAWriteQuorumWhileNewMembersGetNoFloor(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	s.startDefaultAgent()
	added, target := s.replaceFirstServers()
	floors := s.interruptLink(refuseMessage, link{to: added, kinds: []wire.Kind{wire.KindSetFloor}})
	err := s.runApply(membership.Options{Target: target})
	version := s.write()
	s.require(err != nil, "Apply has succeeded, expected a refusal")

	s.removeRule(floors)
	err = s.runApply(membership.Options{Target: target})
	s.require(err == nil, "the repeated Apply returned %v", err)
	s.requireRecovery(version)
}

// s1access-1
func TestSuccessiveChangesKeepAWriteQuorumWhileNoAgentReachesTheNewServers(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	s.startDefaultAgent()
	added, _ := s.replaceFirstServers()
	s.interruptLink(refuseMessage, link{to: added, kinds: []wire.Kind{wire.KindSetFloor}})
	options := membership.Options{
		Target: slices.Clone(s.initialMap.Servers), Agents: []cluster.Server{{ID: "agent"}},
		PollCopyJob: func(cluster.Server, agent.CopyJob) (agent.CopyProgress, error) {
			return agent.CopyProgress{}, errors.New("the agent is down")
		},
	}
	var err error
	for index, server := range added {
		options.Target[index] = server.Server
		err = s.runApply(options)
	}
	s.write()
	s.require(err != nil, "the last Apply has succeeded, expected a refusal")
}
