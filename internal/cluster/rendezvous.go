package cluster

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"pickett.example/maskstore/internal/protocol/quorum"
)

// rendezvousRule assigns groups by rendezvous hashing. Every server has a score for each partition.
// A site's score is that of its best server, and a group is the best server of each of the best
// groupSize sites that the domain limits admit. So a site's share grows with its server count.
// Without domains, a change that is confined to one site replaces at most one member of any group.
//
// The scores and the selection are part of the map format.
type rendezvousRule struct {
	candidates []candidate // parallel to the servers
	groupSize  int
	rankBits   uint
	graph      *siteGraph // nil if no server has a region or an owner
}

type candidate struct {
	keys      [4]uint64 // the SHA-256 of the server's ID
	siteIndex uint16
}

func newRendezvousRule(servers []Server, thresholds quorum.Thresholds, partitionCount int) *rendezvousRule {
	r := &rendezvousRule{
		candidates: make([]candidate, len(servers)),
		groupSize:  thresholds.GroupSize,
		rankBits:   uint(bits.Len(uint(partitionCount - 1))),
	}
	var siteDomains []Domains
	siteIndexes := map[string]uint16{}
	for index, server := range servers {
		if _, ok := siteIndexes[server.Site]; !ok {
			siteIndexes[server.Site] = uint16(len(siteDomains))
			siteDomains = append(siteDomains, server.Domains)
		}
		r.candidates[index].siteIndex = siteIndexes[server.Site]
		digest := sha256.Sum256([]byte(server.ID))
		for word := range r.candidates[index].keys {
			r.candidates[index].keys[word] = binary.BigEndian.Uint64(digest[8*word:])
		}
	}
	if HasDomains(servers) {
		r.graph = newSiteGraph(siteDomains, thresholds)
	}
	return r
}

func (r *rendezvousRule) getLimits() domainLimits {
	if r.graph == nil {
		return domainLimits{r.groupSize, r.groupSize}
	}
	return r.graph.limits
}

// getScore returns a score whose top rankBits bits are a keyed permutation of the partitions.
// Every server therefore has equally many high scores, which independent hashes do not guarantee;
// see journal/placement.md. The remaining bits are a hash that breaks ties.
func (c *candidate) getScore(partition uint64, rankBits uint) uint64 {
	mask, shift := uint64(1)<<(rankBits&63)-1, (rankBits/2+1)&63
	rank := (partition*(c.keys[0]|1) + c.keys[0]>>32) & mask
	rank = ((rank^rank>>shift)*(c.keys[1]|1) + c.keys[1]>>32) & mask
	rank = ((rank^rank>>shift)*(c.keys[2]|1) + c.keys[2]>>32) & mask
	high, low := bits.Mul64(c.keys[3]^partition*0x9e3779b97f4a7c15, 0xd1342543de82ef95)
	return bits.RotateLeft64((high^low)&^mask|rank, -int(rankBits))
}

// computeGroup fills group in descending order of score.
func (r *rendezvousRule) computeGroup(partition uint32, group []uint16) {
	if r.graph != nil {
		r.computeLimitedGroup(partition, group)
		return
	}
	var scores [quorum.MaxGroupSize]uint64
	memberCount, lowestScore := 0, uint64(0)
	for index := range r.candidates {
		server := &r.candidates[index]
		score := server.getScore(uint64(partition), r.rankBits)
		if score < lowestScore {
			continue
		}
		// The server competes with the member from its own site, or else with the lowest member.
		position := slices.IndexFunc(group[:memberCount], func(member uint16) bool { return r.candidates[member].siteIndex == server.siteIndex })
		if position < 0 {
			memberCount = min(memberCount+1, len(group))
			position = memberCount - 1
		}
		if score < scores[position] {
			continue
		}
		for ; position > 0 && scores[position-1] < score; position-- {
			scores[position], group[position] = scores[position-1], group[position-1]
		}
		scores[position], group[position] = score, uint16(index)
		lowestScore = scores[len(group)-1]
	}
}

func (r *rendezvousRule) computeLimitedGroup(partition uint32, group []uint16) {
	siteScores := make([]uint64, len(r.graph.vertices))
	bestServers := make([]uint16, len(r.graph.vertices))
	for index := range r.candidates {
		server := &r.candidates[index]
		if score := server.getScore(uint64(partition), r.rankBits); score >= siteScores[server.siteIndex] {
			siteScores[server.siteIndex] = score
			bestServers[server.siteIndex] = uint16(index)
		}
	}
	lowScoreCount := max(len(r.candidates)-highScoresPerMember*r.groupSize, 0)
	highScore := math.MaxUint64 / uint64(len(r.candidates)) * uint64(lowScoreCount) // Scores are uniform.
	for position, site := range r.graph.selectSites(siteScores, highScore) {
		group[position] = bestServers[site]
	}
}

// newCandidateFilter accepts the partitions for which the server is the best of its site.
func (r *rendezvousRule) newCandidateFilter(serverIndex int) func(partition uint32) bool {
	server := &r.candidates[serverIndex]
	site := slices.DeleteFunc(slices.Clone(r.candidates), func(other candidate) bool { return other.siteIndex != server.siteIndex })
	return func(partition uint32) bool {
		score := server.getScore(uint64(partition), r.rankBits)
		return !slices.ContainsFunc(site, func(other candidate) bool { return other.getScore(uint64(partition), r.rankBits) > score })
	}
}
