package scan

import (
	"cmp"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/repair/remote"
)

// sourceSelector spreads the downloads of one Copier over the members, by the time that each has cost.
//
// A request costs its whole timeout until it ends. The part that it supplies then costs only its duration. So a member that
// is silent, slow or lying holds no more requests than any other, and gets another only once they have cost as much.
type sourceSelector struct {
	costs        map[string]time.Duration // by server ID; never iterated
	lastDuration time.Duration            // of a request that supplied most of its records
}

// selectMember returns the cheapest of candidates, which is not empty.
func (s *sourceSelector) selectMember(members []cluster.Server, candidates quorum.Set) int {
	return slices.MinFunc(slices.Collect(candidates.All), func(a, b int) int {
		return cmp.Compare(s.costs[members[a].ID], s.costs[members[b].ID])
	})
}

func (s *sourceSelector) startRequest(serverID string) { s.addFailure(serverID) }

func (s *sourceSelector) addFailure(serverID string) {
	if s.costs == nil {
		s.costs = map[string]time.Duration{}
	}
	s.costs[serverID] += remote.ValueTimeout
}

func (s *sourceSelector) finishRequest(serverID string, duration time.Duration, suppliedFraction float64) {
	s.costs[serverID] -= time.Duration(suppliedFraction * float64(remote.ValueTimeout-duration))
	if suppliedFraction > 0.5 {
		s.lastDuration = duration
	}
}

// getHedgeDelay returns the time after which a request is overdue.
func (s *sourceSelector) getHedgeDelay() time.Duration {
	return max(remote.SilenceTimeout, 2*s.lastDuration)
}
