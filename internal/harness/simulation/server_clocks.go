package simulation

import "time"

// This file has the servers' wall clocks. It draws no random number, so that it changes no other fault of a seed.

// clockStepInterval is the time between two steps of the clocks, in the seeds that have them.
const clockStepInterval = 700 * time.Millisecond

// hasSteppingClocks selects half of the seeds with small tables. Only an eviction can forget a request.
func (s *simulation) hasSteppingClocks() bool { return s.hasSmallTables() && s.seed/8%2 == 0 }

// getWallTime lets two thirds of the servers step together, between the true time and 20 minutes ahead of it.
func (s *server) getWallTime() time.Time {
	offset := time.Duration(s.index%5) * time.Second
	if s.sim.hasSteppingClocks() && s.index%3 != 0 && s.sim.now/clockStepInterval%2 == 1 {
		offset += 20 * time.Minute
	}
	return startOfRun.Add(s.sim.now + offset)
}
