package recovery

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/acceptor"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
)

// confirmInspections reports whether a write quorum holds version, by the rule that a client applies without a clock.
// The first round learns the members' inspections. The third is for those that liars have overtaken in the first.
func (g *groupSurvey) confirmInspections(record wire.RecordID, version wire.Version) bool {
	known := make([]wire.Inspection, g.GroupSize)
	for round := range 3 {
		var holders, confirmed quorum.Set
		g.RunFanOut(remote.FanOut{
			Servers: g.servers[:g.GroupSize],
			GetRequest: func(member int) *wire.Request {
				if _, takesPart := g.bootIDs[g.servers[member].ID]; !takesPart || !g.isParticipant(member) {
					return nil
				}
				return &wire.Request{Kind: wire.KindFetch, Map: g.clusterMap.ID(), Record: record, Versions: []wire.Version{version}, AsksInspections: true}
			},
			HandleReply: func(member int, reply *wire.Reply) {
				if reply == nil || !countsAsHolder(reply, version) {
					return
				}
				if holders.Add(member); !reply.IsInspectedAfter(known[member]) {
					confirmed.Add(member)
				}
				known[member] = reply.LatestInspection
			},
			IsComplete: func() bool { return confirmed.Len() >= g.WriteQuorum || round == 0 && holders.Len() >= g.WriteQuorum },
		})
		if confirmed.Len() >= g.WriteQuorum {
			return true
		}
	}
	return false
}

// countsAsHolder reports whether reply, to a Fetch of version alone, counts toward a write quorum of version.
func countsAsHolder(reply *wire.Reply, version wire.Version) bool {
	return acceptor.IsCoveredByCommit(&version, &reply.Committed) || (len(reply.Versions) > 0 && reply.Marked == 0)
}

// confirmWriteQuorum reports whether a write quorum lists version within one acknowledgement window, or two round trips.
// The acknowledgements themselves do not show that, because sending a large value can outlast the window.
func (g *groupSurvey) confirmWriteQuorum(record wire.RecordID, version wire.Version) bool {
	isAtQuorum := func(pages []*wire.Reply) bool {
		c := getCopies(pages, record)
		return len(g.selectIDs(func(index int) bool {
			return index < g.GroupSize && g.isParticipant(index) && c.holdsUnmarked(index, version)
		})) >= g.WriteQuorum
	}
	expiresAt := g.env.Now() + max(quorum.AckWindow, 2*g.GetMinRoundTrip())
	return isAtQuorum(g.listPages(record, 1, isAtQuorum)) && g.env.Now() < expiresAt && g.confirmInspections(record, version)
}

// holdsUnmarked reports whether the server counts toward a write quorum of version. A marked version may be removed at any time.
func (c copies) holdsUnmarked(index int, version wire.Version) bool {
	return c.holds(index, version) && !slices.Contains(c[index].Marked, version)
}
