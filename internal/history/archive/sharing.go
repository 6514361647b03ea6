package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file decides which ranges of records the archive follows. The servers name the archives that read their journals,
// and each archive derives its ranges from those names. Archives need not agree: each states for which ranges and
// periods it has the evidence, so a disagreement causes at most additional work or a reported gap.

const (
	discoveryInterval = 5 * time.Second
	// handoverDelay is how long an archive keeps following a range that others have taken over.
	// Its coverage ends resolutionTime before that, and theirs has begun by then.
	handoverDelay = resolutionTime + 3*discoveryInterval
)

// exclusion is a period in which the archive has not followed some ranges. Its JSON keys are frozen.
type exclusion struct {
	From   time.Time         `json:"from"`
	To     time.Time         `json:"to,omitzero"` // zero while the period lasts
	Ranges wire.RecordRanges `json:"ranges"`
}

func (c *coverage) getFollowedRanges() wire.RecordRanges {
	followed := wire.AllRecordRanges
	for index := range c.exclusions {
		if e := &c.exclusions[index]; e.To.IsZero() {
			followed = followed.Subtract(e.Ranges)
		}
	}
	return followed
}

// releaseRanges ends the coverage of ranges at a time whose reports have all arrived, or count as missing.
func (c *coverage) releaseRanges(ranges wire.RecordRanges, now time.Time) {
	if !ranges.IsEmpty() {
		c.exclusions = append(c.exclusions, exclusion{From: now.Add(-resolutionTime), Ranges: ranges})
	}
}

func (c *coverage) acquireRanges(ranges wire.RecordRanges, now time.Time) {
	for index, e := range c.exclusions {
		if acquired := e.Ranges.Intersect(ranges); e.To.IsZero() && !acquired.IsEmpty() {
			c.exclusions[index].Ranges = e.Ranges.Subtract(acquired)
			c.exclusions = append(c.exclusions, exclusion{From: e.From, To: now.Add(ackSpread), Ranges: acquired})
		}
	}
	c.exclusions = slices.DeleteFunc(c.exclusions, func(e exclusion) bool { return e.Ranges.IsEmpty() })
}

// assignRanges acquires the ranges of assigned at once, and releases each other one after handoverDelay.
func (c *coverage) assignRanges(assigned wire.RecordRanges, now time.Time) {
	c.acquireRanges(assigned, now)
	var released wire.RecordRanges
	for _, index := range c.getFollowedRanges().ListIndexes() {
		switch unassignedAt := &c.unassignedAt[index]; {
		case assigned.Contains(index):
			*unassignedAt = time.Time{}
		case unassignedAt.IsZero():
			*unassignedAt = now
		case now.Sub(*unassignedAt) >= handoverDelay:
			released.Add(index)
		}
	}
	c.releaseRanges(released, now)
}

// selectOwners returns the two archives that follow a range. They are at different sites unless all have one site.
// The addition or removal of one archive replaces at most one of them.
func selectOwners(archives []wire.ArchiveName, rangeIndex int) []wire.ArchiveName {
	scores := map[wire.ArchiveName][]byte{}
	for _, archive := range archives {
		score := sha256.Sum256(fmt.Appendf(nil, "%d/%s", rangeIndex, archive.ID))
		scores[archive] = score[:]
	}
	ranked := slices.Clone(archives)
	slices.SortFunc(ranked, func(a, b wire.ArchiveName) int { return bytes.Compare(scores[a], scores[b]) })
	if len(ranked) <= 2 {
		return ranked
	}
	otherSiteIndex := slices.IndexFunc(ranked, func(other wire.ArchiveName) bool { return other.Site != ranked[0].Site })
	return []wire.ArchiveName{ranked[0], ranked[max(otherSiteIndex, 1)]}
}

// computeAssignedRanges returns the ranges of self. others may contain its ID.
func computeAssignedRanges(self wire.ArchiveName, others []wire.ArchiveName) (assigned wire.RecordRanges) {
	archives := slices.DeleteFunc(slices.Clone(others), func(other wire.ArchiveName) bool { return other.ID == self.ID })
	archives = append(archives, self)
	for rangeIndex := range wire.RecordRangeCount {
		if slices.Contains(selectOwners(archives, rangeIndex), self) {
			assigned.Add(rangeIndex)
		}
	}
	return assigned
}

// discoverRanges returns the ranges that the archive should follow, unless too few servers have answered.
// An archive counts if b+1 members of a random group name it, so liars can neither invent nor hide one.
func discoverRanges(ctx context.Context, network Network, self wire.ArchiveName) (assigned wire.RecordRanges, isKnown bool) {
	clusterMap := network.Map()
	if !clusterMap.RequiresRelease8() { // Commands of release 0.7.0 take any archive's coverage for that of all records.
		return wire.AllRecordRanges, true
	}
	lists := askRandomGroup(ctx, clusterMap, func(ctx context.Context, index uint16) ([]wire.ArchiveName, bool) {
		reply, err := network.Call(ctx, clusterMap.Servers[index], &wire.Request{
			Kind: wire.KindFollowJournal, Map: clusterMap.ID(), Journal: &wire.JournalCursor{}, Follow: &wire.FollowRequest{},
		})
		if err != nil || reply.Status != wire.StatusOK || reply.Journal == nil {
			return nil, false
		}
		return reply.Journal.Archives, true
	})
	var archives []wire.ArchiveName
	reportCounts := map[wire.ArchiveName]int{}
	for _, list := range lists {
		isCounted := map[wire.ArchiveName]bool{}
		for _, archive := range list {
			if isCounted[archive] {
				continue
			}
			isCounted[archive] = true
			if reportCounts[archive]++; reportCounts[archive] == clusterMap.Faults+1 {
				archives = append(archives, archive)
			}
		}
	}
	return computeAssignedRanges(self, archives), len(lists) >= clusterMap.Thresholds().WriteQuorum
}

func (a *Archive) updateRanges(ctx context.Context) {
	assigned, isKnown := discoverRanges(ctx, a.network, a.options.Name)
	if !isKnown {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	previous := a.coverage.getFollowedRanges()
	a.coverage.assignRanges(assigned, a.getTime())
	if followed := a.coverage.getFollowedRanges(); followed != previous {
		a.options.Logger.Info("the archive's share of the records has changed", "share", computeShare(followed))
	}
}

func computeShare(ranges wire.RecordRanges) float64 {
	return float64(len(ranges.ListIndexes())) / wire.RecordRangeCount
}
