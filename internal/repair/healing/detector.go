package healing

import (
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
)

// maxReturnDelayShift makes the longest delay of a return 256 times ReplaceAfter, or 64 hours by default.
const maxReturnDelayShift = 8

// contact is an uninterrupted period in which a server has answered this agent, or has not.
type contact struct {
	isAnswering bool
	since       time.Duration
}

// detector decides which servers spares should replace. It has no I/O.
type detector struct {
	replaceAfter time.Duration
	contacts     map[string]contact // by server ID
}

// recordPoll takes hasAnswered, which is parallel to servers.
func (d *detector) recordPoll(now time.Duration, servers []cluster.Server, hasAnswered []bool) {
	contacts := make(map[string]contact, len(servers))
	for index, server := range servers {
		last, isKnown := d.contacts[server.ID]
		if !isKnown || last.isAnswering != hasAnswered[index] {
			last = contact{hasAnswered[index], now}
		}
		contacts[server.ID] = last
	}
	d.contacts = contacts
}

// selectReplacedServers follows recordPoll. isReached marks the servers that any agent has reached within replaceAfter,
// so one agent's bad link replaces nobody. Each replacement doubles the delay of the next return, which calms a flapping server.
func (d *detector) selectReplacedServers(now time.Duration, clusterMap *cluster.Map, isReached []bool) []cluster.Server {
	replaced := slices.DeleteFunc(clusterMap.Membership().ListReplacedServers(), func(server cluster.Server) bool {
		shift := min(max(clusterMap.CountReplacements(server.ID), 1), maxReturnDelayShift)
		return d.contacts[server.ID].isAnswering && now-d.contacts[server.ID].since >= d.replaceAfter<<shift
	})
	for index, server := range clusterMap.Servers {
		last := d.contacts[server.ID]
		isDead := !last.isAnswering && now-last.since >= d.replaceAfter && !isReached[index]
		if isDead && !slices.Contains(replaced, server) && clusterMap.CheckReplaceable(append(replaced, server)) == nil {
			replaced = append(replaced, server)
		}
	}
	return replaced
}
