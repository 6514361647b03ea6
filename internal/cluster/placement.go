package cluster

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"pickett.example/maskstore/internal/protocol/quorum"
)

// placement assigns groups by rendezvous hashing. Every server has a score for each partition.
// A site's score is that of its best server, and a group is the best server of each of the best
// groupSize sites. So a site's share grows with its server count, and a change that is confined
// to one site replaces at most one member of any group.
//
// The scores are part of the map format: changing them needs a new mapHeader.
type placement struct {
	servers        []Server
	groupSize      int
	partitionCount int
	indexByID      map[string]int
	sites          []string
	candidates     []candidate // parallel to the servers

	// A group is computed on first use. Its row in groups is written under mutex, before its bit in isComputed is set.
	mutex      sync.Mutex
	isComputed []atomic.Uint64
	groups     []uint16
}

type candidate struct {
	keys      [4]uint64 // the SHA-256 of the server's ID
	siteIndex uint16
}

// lastPlacement lets consecutive maps with the same servers share their groups, which are expensive to compute.
var lastPlacement atomic.Pointer[placement]

// getPlacement is like newPlacement, but may return an existing one. The caller must not modify servers afterwards.
func getPlacement(servers []Server, groupSize, partitionCount int) *placement {
	p := lastPlacement.Load()
	if p == nil || p.groupSize != groupSize || p.partitionCount != partitionCount || !slices.Equal(p.servers, servers) {
		p = newPlacement(servers, groupSize, partitionCount)
		lastPlacement.Store(p)
	}
	return p
}

func newPlacement(servers []Server, groupSize, partitionCount int) *placement {
	p := &placement{
		servers:        servers,
		groupSize:      groupSize,
		partitionCount: partitionCount,
		indexByID:      make(map[string]int, len(servers)),
		candidates:     make([]candidate, len(servers)),
		isComputed:     make([]atomic.Uint64, (partitionCount+63)/64),
		groups:         make([]uint16, partitionCount*groupSize),
	}
	siteIndexes := map[string]uint16{}
	for index, server := range servers {
		if _, ok := siteIndexes[server.Site]; !ok {
			siteIndexes[server.Site] = uint16(len(p.sites))
			p.sites = append(p.sites, server.Site)
		}
		p.indexByID[server.ID] = index
		p.candidates[index].siteIndex = siteIndexes[server.Site]
		digest := sha256.Sum256([]byte(server.ID))
		for word := range p.candidates[index].keys {
			p.candidates[index].keys[word] = binary.BigEndian.Uint64(digest[8*word:])
		}
	}
	return p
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

// hasGroup reports whether the group of partition has been computed.
func (p *placement) hasGroup(partition uint32) bool {
	return p.isComputed[partition/64].Load()&(1<<(partition%64)) != 0
}

func (p *placement) getGroup(partition uint32) []uint16 {
	start := int(partition) * p.groupSize
	group := p.groups[start : start+p.groupSize : start+p.groupSize]
	if !p.hasGroup(partition) {
		p.mutex.Lock()
		if !p.hasGroup(partition) {
			p.computeGroup(partition, group)
			p.isComputed[partition/64].Or(1 << (partition % 64))
		}
		p.mutex.Unlock()
	}
	return group
}

// computeGroup fills group in descending order of score.
func (p *placement) computeGroup(partition uint32, group []uint16) {
	var scores [quorum.MaxGroupSize]uint64
	rankBits := p.getRankBits()
	memberCount, lowestScore := 0, uint64(0)
	for index := range p.candidates {
		server := &p.candidates[index]
		score := server.getScore(uint64(partition), rankBits)
		if score < lowestScore {
			continue
		}
		// The server competes with the member from its own site, or else with the lowest member.
		position := slices.IndexFunc(group[:memberCount], func(member uint16) bool { return p.candidates[member].siteIndex == server.siteIndex })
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

// getPartitionsOf computes a group only if the server is the best of its site. A server calls it for each
// new map, and its groups cannot answer while their members differ in the map. See journal/placement.md.
func (p *placement) getPartitionsOf(serverID string) []uint32 {
	index, ok := p.indexByID[serverID]
	if !ok {
		return nil
	}
	server, rankBits := &p.candidates[index], p.getRankBits()
	site := slices.DeleteFunc(slices.Clone(p.candidates), func(other candidate) bool { return other.siteIndex != server.siteIndex })
	isBestOfSite := func(partition uint64) bool {
		score := server.getScore(partition, rankBits)
		return !slices.ContainsFunc(site, func(other candidate) bool { return other.getScore(partition, rankBits) > score })
	}
	var partitions []uint32
	for partition := range uint32(p.partitionCount) {
		if (p.hasGroup(partition) || isBestOfSite(uint64(partition))) && slices.Contains(p.getGroup(partition), uint16(index)) {
			partitions = append(partitions, partition)
		}
	}
	return partitions
}

func (p *placement) getRankBits() uint { return uint(bits.Len(uint(p.partitionCount - 1))) }
