package archive

import (
	"cmp"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file records in which periods a write can have escaped the vote. It does no I/O, and all times are those of serverClock.
//
// Of the q members that acknowledge a write, b may omit it, and b+1 must report it. So the
// journals of q-2b-1 further members may be missing. A period in which more are missing is a gap.

const (
	// maxReadDelay is how late a running archive may read a journal, if the other members' reports are still to be there.
	maxReadDelay = 20 * time.Second
	// ackSpread is the longest time from a member's acknowledgement to the completion of that write, with a margin.
	ackSpread = quorum.AckWindow + quorum.AckWindow/10
	// resolutionTime is the time after which every report that counts has met the others.
	resolutionTime = maxReadDelay + 2*ackSpread
	// maxOutageCount bounds the outages of one server. Beyond it, the two closest ones become one.
	maxOutageCount = 256
	// restartOutage names the periods whose entries the archive has read only after a restart.
	restartOutage = "restart of the archive"
)

// outage is a period in which the archive lacks one member's reports.
type outage struct {
	From       time.Time `json:"from"`
	To         time.Time `json:"to"`
	Partitions *big.Int  `json:"partitions"` // a bit set, never modified; nil means all
}

// moment is a time on the archive's serverClock, with the epoch of its map at that time.
type moment struct {
	Time  time.Time `json:"time"`
	Epoch uint64    `json:"epoch"`
}

// checkpoint says that the archive has read every entry that a server had at a moment.
type checkpoint struct {
	moment
	JournalID uint64 `json:"journal_id"`
	Offset    uint64 `json:"offset"`
}

// source is the archive's progress in one server's journal.
type source struct {
	cursor wire.JournalCursor
	// checkpoints ascend. A restart resumes at the first, because the votes on later entries were only in memory.
	checkpoints []checkpoint
	hasLoss     bool     // since the last checkpoint
	partitions  *big.Int // those of the server in any map since the last checkpoint
	inMap       *big.Int // those in the current map
}

func (s *source) getLastCheckpoint() checkpoint { return s.checkpoints[len(s.checkpoints)-1] }

func (s *source) getReadTime() time.Time { return s.getLastCheckpoint().Time }

// findInterruption returns the time of the first checkpoint that no other has followed within ackSpread.
func (s *source) findInterruption() time.Time {
	index := 0
	for index+1 < len(s.checkpoints) && s.checkpoints[index+1].Time.Sub(s.checkpoints[index].Time) <= ackSpread {
		index++
	}
	return s.checkpoints[index].Time
}

// hasBeenRead is false until the archive has first reached the end of the server's journal.
func (s *source) hasBeenRead() bool { return s.getLastCheckpoint().JournalID != 0 }

// storedCoverage is the stored form of coverage. Its JSON keys are frozen.
type storedCoverage struct {
	Since       time.Time             `json:"since"`
	Epoch       uint64                `json:"epoch"`
	Checkpoints map[string]checkpoint `json:"checkpoints"`
	Outages     map[string][]outage   `json:"outages"`
	Skews       []skewedPeriod        `json:"skews,omitempty"`

	// Format 3 has added the following.
	Exclusions            []exclusion `json:"exclusions,omitempty"`
	UnconfirmedReadsSince time.Time   `json:"unconfirmed_reads_since,omitzero"`
	ChangesSince          time.Time   `json:"changes_since,omitzero"`
}

type coverage struct {
	since      time.Time // the archive knows nothing earlier
	startedAt  time.Time // of this process
	clusterMap *cluster.Map
	sources    map[string]*source
	// outages is keyed by server ID, or by a name for the member that an epoch has replaced.
	outages map[string][]outage

	skews      []skewedPeriod
	measuredAt time.Time // when the clocks were last measured

	exclusions []exclusion
	// unassignedAt has, for each followed range, the time since which it belongs to other archives, or zero.
	unassignedAt [wire.RecordRangeCount]time.Time

	unconfirmedReadsSince time.Time // zero until the archive stores unconfirmed reads
	changesSince          time.Time // the start of the change log
}

// newCoverage resumes stored, which is zero for a new archive.
func newCoverage(stored storedCoverage, clusterMap *cluster.Map, now time.Time) *coverage {
	c := &coverage{since: stored.Since, startedAt: now, sources: map[string]*source{}, outages: map[string][]outage{}}
	c.skews = slices.Clone(stored.Skews)
	c.measuredAt = now
	c.exclusions = slices.Clone(stored.Exclusions)
	c.unconfirmedReadsSince = stored.UnconfirmedReadsSince
	c.changesSince = cmp.Or(stored.ChangesSince, now)
	if c.since.IsZero() {
		c.since = now
		stored.Epoch = clusterMap.Epoch
	}
	maps.Copy(c.outages, stored.Outages)
	for serverID, saved := range stored.Checkpoints {
		s := &source{cursor: wire.JournalCursor{JournalID: saved.JournalID, Offset: saved.Offset}, checkpoints: []checkpoint{saved}}
		if stored.Epoch == clusterMap.Epoch {
			s.partitions = new(big.Int)
		}
		c.sources[serverID] = s
	}
	c.forgetAfter(now)
	from := c.findOldestTime(now, func(s *source) time.Time { return s.getReadTime() })
	// The reads of that period get the present time, and their repetitions are dropped. One outage is a gap only for reads.
	c.addOutage(restartOutage, outage{From: from, To: now})
	c.replaceMap(stored.Epoch, clusterMap, from, now)
	return c
}

func (c *coverage) findOldestTime(oldest time.Time, getTime func(*source) time.Time) time.Time {
	for _, s := range c.sources {
		if candidate := getTime(s); candidate.Before(oldest) {
			oldest = candidate
		}
	}
	return oldest
}

// installMap follows a change of the map.
func (c *coverage) installMap(clusterMap *cluster.Map, now time.Time) {
	// Servers return their journals under any map, so the change may have happened during an interruption that has just ended.
	from := c.findOldestTime(now, func(s *source) time.Time {
		earliest := now.Add(-maxReadDelay) // A server that has not been read for longer has an outage of its own.
		if now.Sub(c.startedAt) <= resolutionTime {
			earliest = time.Time{}
		} else if s.getReadTime().After(earliest) {
			earliest = earliest.Add(-resolutionTime)
		}
		return slices.MaxFunc([]time.Time{s.findInterruption(), earliest}, time.Time.Compare)
	})
	c.replaceMap(c.clusterMap.Epoch, clusterMap, from, now)
}

// replaceMap counts each epoch since from as a missing member, because it replaces
// at most one in each group, whose reports the tally then no longer counts.
func (c *coverage) replaceMap(previousEpoch uint64, clusterMap *cluster.Map, from, now time.Time) {
	c.clusterMap = clusterMap
	if clusterMap.HasChangedServersSince(previousEpoch) {
		lastEpoch := min(clusterMap.Epoch, previousEpoch+uint64(clusterMap.GroupSize))
		for epoch := previousEpoch + 1; epoch <= lastEpoch; epoch++ {
			c.addOutage(fmt.Sprint("epoch ", epoch), outage{From: from, To: now})
		}
	}
	for serverID, s := range c.sources {
		if _, isListed := clusterMap.FindServer(serverID); !isListed {
			c.addOutage(serverID, outage{s.getReadTime(), now, s.partitions})
			delete(c.sources, serverID)
		}
	}
	for _, server := range clusterMap.Servers {
		s := c.sources[server.ID]
		if s == nil {
			s = &source{checkpoints: []checkpoint{{moment: moment{from, previousEpoch}}}, partitions: new(big.Int)}
			c.sources[server.ID] = s
		}
		s.inMap = new(big.Int)
		for _, partition := range clusterMap.GetPartitionsOf(server.ID) {
			s.inMap.SetBit(s.inMap, int(partition), 1)
		}
		s.partitions = joinPartitions(s.partitions, s.inMap)
	}
}

func joinPartitions(a, b *big.Int) *big.Int {
	if a == nil || b == nil {
		return nil
	}
	return new(big.Int).Or(a, b)
}

// recordPage advances the server's cursor over page, which the archive had requested at requestedAt.
func (c *coverage) recordPage(serverID string, page *wire.JournalPage, requestedAt moment, now time.Time) {
	s := c.sources[serverID]
	s.hasLoss = s.hasLoss || page.Start != s.cursor
	s.cursor = page.GetEnd()
	if !page.IsLast() {
		return
	}
	isLate := now.Sub(s.getReadTime()) > maxReadDelay && now.Sub(c.startedAt) > maxReadDelay
	if s.hasLoss || isLate {
		c.addOutage(serverID, outage{s.getReadTime(), now, s.partitions})
	}
	s.hasLoss = false
	s.partitions = s.inMap
	s.checkpoints = append(s.checkpoints, checkpoint{requestedAt, s.cursor.JournalID, s.cursor.Offset})
	for now.Sub(c.startedAt) > resolutionTime && len(s.checkpoints) > 1 && now.Sub(s.checkpoints[1].Time) > resolutionTime {
		s.checkpoints = s.checkpoints[1:]
	}
	if s.checkpoints[0].JournalID == 0 {
		s.checkpoints[0] = checkpoint{s.checkpoints[0].moment, s.cursor.JournalID, s.cursor.Offset} // Its outage is stored already.
	}
}

func (c *coverage) addOutage(name string, added outage) {
	added.To = added.To.Add(ackSpread)
	outages := c.outages[name]
	outages = append(outages, added)
	if len(outages) > maxOutageCount {
		getDistance := func(index int) time.Duration { return outages[index].From.Sub(outages[index-1].To) }
		closest := 1
		for index := 2; index < len(outages); index++ {
			if getDistance(index) < getDistance(closest) {
				closest = index
			}
		}
		first, second := outages[closest-1], outages[closest]
		from := slices.MinFunc([]time.Time{first.From, second.From}, time.Time.Compare)
		outages = slices.Replace(outages, closest-1, closest+1, outage{from, second.To, joinPartitions(first.Partitions, second.Partitions)})
	}
	c.outages[name] = outages
}

// forgetBefore makes the archive claim nothing about the time before since.
func (c *coverage) forgetBefore(since time.Time) {
	if !since.After(c.since) {
		return
	}
	c.since = since
	c.exclusions = slices.DeleteFunc(c.exclusions, func(e exclusion) bool { return !e.To.IsZero() && e.To.Before(since) })
	c.skews = slices.DeleteFunc(c.skews, func(p skewedPeriod) bool { return p.To.Add(p.Ahead).Before(since) })
	for name, outages := range c.outages {
		if c.outages[name] = slices.DeleteFunc(outages, func(o outage) bool { return o.To.Before(since) }); len(c.outages[name]) == 0 {
			delete(c.outages, name)
		}
	}
}

// forgetAfter follows a clock that was set back, so that the archive claims nothing about the time after now.
func (c *coverage) forgetAfter(now time.Time) {
	c.since = slices.MinFunc([]time.Time{c.since, now}, time.Time.Compare)
	for index, e := range c.exclusions {
		c.exclusions[index].From = selectEarlier(e.From, now.Add(-resolutionTime))
	}
	var step time.Duration
	for _, s := range c.sources {
		step = max(step, s.getReadTime().Sub(now))
	}
	c.addSkew(skewedPeriod{From: now, To: now.Add(step), Ahead: step}) // Earlier versions have those later times.
	c.startedAt = slices.MinFunc([]time.Time{c.startedAt, now}, time.Time.Compare)
	for _, s := range c.sources {
		for index := range s.checkpoints {
			s.checkpoints[index].Time = s.checkpoints[index].Time.Add(-step)
		}
	}
}

func (c *coverage) getStoredForm() storedCoverage {
	stored := storedCoverage{Since: c.since, Epoch: c.clusterMap.Epoch, Checkpoints: map[string]checkpoint{}, Outages: c.outages}
	stored.Skews = c.skews
	stored.Exclusions = c.exclusions
	stored.UnconfirmedReadsSince = c.unconfirmedReadsSince
	stored.ChangesSince = c.changesSince
	for serverID, s := range c.sources {
		stored.Checkpoints[serverID] = s.checkpoints[0]
	}
	return stored
}
