package scan

import (
	"cmp"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/repair/verdict"
)

// Limits that the targets of a Replicator share. See NewCopier.
const (
	maxScanCount  = 512
	maxCopyCount  = 2048
	maxValueBytes = 24 << 20 // estimated from the largest recent value; below a connection's queue limit
)

// MaxCopyCountPerTarget bounds one agent's concurrent copies of single records to one target.
const MaxCopyCountPerTarget = 256

// maxWindowBytes bounds the batches of one agent for one target. It fills 1 Gbit/s at a round trip of 30 ms.
const maxWindowBytes = 8 << 20

// maxAgentSpeedup bounds the concurrency of all agents for one target, as a multiple of a single agent's.
// Hundreds of agents therefore overload no target, and a Byzantine one cannot make them overload its sources.
const maxAgentSpeedup = 8

// Copier copies records to one target under one map.
type Copier struct {
	*Replicator
	ClusterMap *cluster.Map
	Target     cluster.Server
	ScanSlots  *task.Semaphore
	CopySlots  *task.Semaphore
	AgentShare float64 // see ownership.Roster.ComputeShare
	// IsAntiEntropy also waits for the listings that show only incomplete writes.
	IsAntiEntropy    bool
	SkipsLargeValues bool
	// ReportExcluded, if set, receives the target's excluded versions in each page that CopyMissedRecords compares.
	ReportExcluded func([]verdict.ExcludedVersions)

	listings listingLoad
	batches  *BatchCopier
}

// ValueBudget estimates how many values fit in maxValueBytes. It assumes the largest size until it has seen smaller values.
type ValueBudget struct {
	peakBytes int // a decaying maximum of the samples
	// The assumed size falls faster than peakBytes, because with hundreds of targets each copies one record at a time until it has.
	assumedBytes int  // 0 before the first sample
	hasFailed    bool // the last read did, so its value may be of any size
}

func (b *ValueBudget) getPeakBytes() int {
	return max(b.peakBytes, cmp.Or(b.assumedBytes, wire.MaxStoredBytes))
}

// AddSample adds the size of a value that has been read.
func (b *ValueBudget) AddSample(value []byte) {
	if assumedBytes := cmp.Or(b.assumedBytes, wire.MaxStoredBytes); len(value) > 0 {
		b.peakBytes, b.assumedBytes = max(len(value), b.peakBytes-b.peakBytes/32), assumedBytes-assumedBytes/4
	}
}

// GetCopyLimit returns the number of copies that may run at once.
func (b *ValueBudget) GetCopyLimit() int { return min(maxCopyCount, maxValueBytes/b.getPeakBytes()) }

// NewCopier returns a copier that holds a share of the Replicator's limits until close.
//
// Byzantine servers can pose as targets, and choose which values they seem to lack. So the
// shares are computed as if b of the targets did not exist, and each target has its own size estimate.
func (r *Replicator) NewCopier(clusterMap *cluster.Map, target cluster.Server) *Copier {
	load := cmp.Or(r.targets[target.ID], &targetLoad{})
	r.targets[target.ID] = load
	if load.copierCount++; load.copierCount == 1 {
		r.targetCount++
	}
	getShare := func(limit int) int { return limit / max(1, r.targetCount-clusterMap.Faults) / max(1, load.copierCount) }
	c := &Copier{Replicator: r, ClusterMap: clusterMap, Target: target, AgentShare: 1}
	c.ScanSlots = task.NewVariableSemaphore(r.env, func() int {
		return min(c.scaleLimit(c.listings.getScanLimit()), getShare(maxScanCount))
	})
	c.CopySlots = task.NewVariableSemaphore(r.env, func() int {
		return min(c.scaleLimit(MaxCopyCountPerTarget), getShare(load.values.GetCopyLimit()))
	})
	c.batches = r.NewBatchCopier(clusterMap)
	c.batches.window.getMaxBytes = func() int {
		// The batches of all agents together stay below the target's limit on unsynced Stores, which clients share.
		return min(maxWindowBytes, int(maxValueBytes*c.AgentShare), getShare(maxValueBytes))
	}
	c.listings.meanCount = float64(r.PageSize)
	return c
}

// NewTargetPager returns a Pager that compares partition with the copier's target.
func (c *Copier) NewTargetPager(partition uint32) *Pager {
	pager := c.NewPager(c.ClusterMap, partition, &c.Target)
	pager.load = &c.listings
	return pager
}

// scaleLimit lowers a single agent's limit for one target, so that all agents together stay near maxAgentSpeedup times it.
func (c *Copier) scaleLimit(limit int) int {
	return int(float64(limit) * min(1, maxAgentSpeedup*c.AgentShare))
}

// Close releases the copier's share of the limits.
func (c *Copier) Close() {
	load := c.targets[c.Target.ID]
	if load.copierCount--; load.copierCount == 0 {
		c.targetCount--
	}
}

// ReadRecord runs a register read under the copier's map.
func (c *Copier) ReadRecord(record wire.RecordID, catchUp register.CatchUp, timeout time.Duration) (register.ReadResult, error) {
	result, err := c.env.Read(record, register.ReadOptions{CatchUp: &catchUp, Map: c.ClusterMap.ID()}, timeout)
	c.targets[c.Target.ID].values.AddSample(result.Value)
	c.targets[c.Target.ID].values.hasFailed = err != nil
	return result, err
}

// ExpectsLargeValues reports whether a read is worth the round trip of ExtendTimeout.
func (c *Copier) ExpectsLargeValues() bool {
	values := &c.targets[c.Target.ID].values
	return values.hasFailed || values.getPeakBytes() > wire.MaxSmallValueBytes
}

// StoreResult stores and commits the result of a read on the target.
func (c *Copier) StoreResult(record wire.RecordID, result register.ReadResult) error {
	if result.Version.IsZero() {
		return nil
	}
	if err := c.uploadCopy(remote.NewInstallRequest(c.ClusterMap, record, remote.NewCopy(result))); err != nil {
		return err
	}
	return nil
}

func (c *Copier) uploadCopy(request *wire.Request) error {
	if _, err := c.Call(c.Target, request); err != nil {
		return fmt.Errorf("%w: %w", ErrTargetFailed, err)
	}
	c.CopiedRecordCount++
	return nil
}

// FetchFromGroup returns ErrUndecided unless a member supplies version.
func (c *Copier) FetchFromGroup(record wire.RecordID, version wire.Version) (remote.Copy, error) {
	members := remote.GetMembers(c.ClusterMap, c.ClusterMap.GetPartition(record))
	fetched, isFound := c.FetchCopy(c.ClusterMap, members, record, version)
	if !isFound {
		return fetched, ErrUndecided
	}
	return fetched, nil
}

// CopyMissedRecords is CopyDifferences for the records of partition that more than b sources have and the target lacks.
// It never activates the target, so it need not wait for CatchUpDelay.
func (c *Copier) CopyMissedRecords(partition uint32, steps CopySteps) error {
	pager := c.NewTargetPager(partition)
	if pager.Target < pager.Rule.GroupSize {
		pager.selectDisputedRecords()
	}
	for pager.AwaitsAll = c.IsAntiEntropy; !pager.IsFinished; {
		page, err := pager.ReadPage()
		if err != nil {
			return err
		}
		if c.ReportExcluded != nil {
			c.ReportExcluded(page.Excluded)
		}
		if err := c.CopyDifferences(pager, page.Missed, steps); err != nil {
			return err
		}
	}
	return nil
}

// CopyDifference is CopyRecord for the record of found.
func (c *Copier) CopyDifference(found verdict.Difference) error {
	_, err := c.CopyRecord(found.Record)
	return err
}

// CopyRecord reads record from active sources and stores the result on the target. Unlike a
// client's read, a catch-up read always commits its result on the members that hold it.
func (c *Copier) CopyRecord(record wire.RecordID) (wire.Version, error) {
	timeout := remote.ValueTimeout
	if c.ExpectsLargeValues() {
		timeout = c.ExtendTimeout(c.ClusterMap, record, timeout, true)
	}
	if c.SkipsLargeValues && timeout > remote.ValueTimeout {
		return wire.Version{}, nil
	}
	result, err := c.ReadRecord(record, NewCatchUpRule(c.ClusterMap, c.ClusterMap.GetPartition(record), verdict.NoMember), timeout)
	if err != nil {
		return wire.Version{}, err
	}
	return result.Version, c.StoreResult(record, result)
}

// NewCatchUpRule returns the rule for a read of partition on behalf of the member target, which may be NoMember.
func NewCatchUpRule(clusterMap *cluster.Map, partition uint32, target int) register.CatchUp {
	counted := ^quorum.Set(0)
	// A new member's own catch-up has fenced the previous epoch. No other has.
	if joining := remote.FindJoiningMember(clusterMap, partition); joining != verdict.NoMember && joining != target {
		counted.Remove(joining)
	}
	return register.CatchUp{CountedIfIncomplete: counted}
}

// CopySteps are the caller's part in CopyDifferences. The first error of any of them ends the copy.
type CopySteps struct {
	// BeforeCopy, if set, is called once for each record, before any request for it. It may block.
	BeforeCopy func() error
	// CopyByVote gets the records that no batch has copied.
	CopyByVote func(verdict.Difference) error
	// AfterBatch, if set, gets each record that the target has acknowledged in a batch.
	AfterBatch func(wire.RecordID, wire.Version) error
}

// CopyDifferences copies records that pager has found to the target: in batches if they have a stable version, and otherwise by vote.
func (c *Copier) CopyDifferences(pager *Pager, differences []verdict.Difference, steps CopySteps) error {
	var targets quorum.Set
	targets.Add(pager.Target)
	transfers, stable := make([]Transfer, len(differences)), make([]*Transfer, 0, len(differences))
	for index := range differences {
		if found := &differences[index]; found.Stable.Version != nil {
			transfers[index] = Transfer{Record: found.Record, Version: found.Stable.Version, Holders: found.Stable.Holders, Targets: targets}
			stable = append(stable, &transfers[index])
		}
	}
	batchSteps := BatchSteps{BeforeCopy: steps.BeforeCopy}
	if steps.AfterBatch != nil {
		batchSteps.AfterCopy = func(copied *Transfer, _ []byte) error { return steps.AfterBatch(copied.Record, *copied.Version) }
	}
	if err := c.batches.Copy(pager.Servers, stable, batchSteps); err != nil {
		return err
	}
	var remaining []*verdict.Difference
	for index := range differences {
		if !transfers[index].IsCopied {
			remaining = append(remaining, &differences[index])
		}
	}
	return task.RunEach(c.CopySlots, remaining, func(found *verdict.Difference) error {
		if found.Stable.Version == nil && steps.BeforeCopy != nil {
			if err := steps.BeforeCopy(); err != nil {
				return err
			}
		}
		return steps.CopyByVote(*found)
	})
}
