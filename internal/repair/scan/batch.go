package scan

import (
	"cmp"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/repair/verdict"
)

// This file copies the stable versions that listings show, in batches (docs/bulk-copies.md).

// CopySteps are the caller's part in CopyDifferences. The first error of any of them ends the copy.
type CopySteps struct {
	// BeforeCopy, if set, is called once for each record, before any request for it. It may block.
	BeforeCopy func() error
	// CopyByVote gets the records that no batch has copied.
	CopyByVote func(verdict.Difference) error
	// AfterBatch, if set, gets each record that the target has acknowledged in a batch.
	AfterBatch func(wire.RecordID, wire.Version) error
}

func (s *CopySteps) prepareCopy() error {
	if s.BeforeCopy == nil {
		return nil
	}
	return s.BeforeCopy()
}

// CopyDifferences copies records of one partition to the target: in batches if they have a stable version, and otherwise by vote.
func (c *Copier) CopyDifferences(differences []verdict.Difference, steps CopySteps) error {
	var stable, voted []*verdict.Difference
	for index := range differences {
		if found := &differences[index]; found.Stable.Version != nil {
			stable = append(stable, found)
		} else {
			voted = append(voted, found)
		}
	}
	unsupplied, err := c.copyInBatches(stable, steps)
	if err != nil {
		return err
	}
	return task.RunEach(c.CopySlots, append(voted, unsupplied...), func(found *verdict.Difference) error {
		if !slices.Contains(unsupplied, found) {
			if err := steps.prepareCopy(); err != nil {
				return err
			}
		}
		return steps.CopyByVote(*found)
	})
}

// copyInBatches returns the records whose stable version no holder has supplied.
func (c *Copier) copyInBatches(remaining []*verdict.Difference, steps CopySteps) (unsupplied []*verdict.Difference, err error) {
	runningCount, finished := 0, c.env.NewSignal()
	for len(remaining) > 0 && err == nil && c.env.Err() == nil {
		count := c.window.acquire(len(remaining))
		b := &batch{Copier: c, missing: slices.Clone(remaining[:count]), copies: make([]wire.BatchCopy, 0, count)}
		remaining = remaining[count:]
		runningCount++
		c.env.Go(func() {
			batchErr := b.run(steps)
			err = cmp.Or(err, batchErr)
			unsupplied = append(unsupplied, b.missing...)
			c.window.release(count)
			runningCount--
			finished.Notify()
		})
	}
	task.WaitUntil(c.env, finished, task.NoDeadline, func() bool { return runningCount == 0 })
	return unsupplied, cmp.Or(err, c.env.Err())
}

// batch is one download from a holder, further ones for what that leaves missing, and one upload.
type batch struct {
	*Copier
	missing      []*verdict.Difference
	copies       []wire.BatchCopy // verified
	payloadBytes int              // of copies

	outstandingCount int
	hasEnded         bool // the download ignores further replies
}

func (b *batch) run(steps CopySteps) error {
	for range b.missing {
		if err := steps.prepareCopy(); err != nil {
			return err
		}
	}
	startedAt := b.env.Now()
	b.download()
	if len(b.copies) == 0 {
		return nil
	}
	request := &wire.Request{Kind: wire.KindInstallBatch, Map: b.ClusterMap.ID(), Batch: &wire.Batch{Copies: b.copies}}
	if _, err := b.Call(b.Target, request); err != nil {
		return fmt.Errorf("%w: %w", ErrTargetFailed, err)
	}
	b.CopiedRecordCount += uint64(len(b.copies))
	b.window.addSample(len(b.copies), b.payloadBytes, b.env.Now()-startedAt)
	for index := 0; index < len(b.copies) && steps.AfterBatch != nil; index++ {
		if err := steps.AfterBatch(b.copies[index].Record, b.copies[index].Version); err != nil {
			return err
		}
	}
	return nil
}

// download asks up to b+1 holders, which include a correct one. Each is asked once its predecessors have answered or are overdue.
func (b *batch) download() {
	members := remote.GetMembers(b.ClusterMap, b.ClusterMap.GetPartition(b.missing[0].Record))
	replied := b.env.NewSignal()
	isIdle := func() bool { return b.outstandingCount == 0 || len(b.missing) == 0 }
	var asked quorum.Set
	for len(b.missing) > 0 && asked.Len() < b.ClusterMap.Thresholds().Vouch {
		member := b.sources.selectMember(members, b.missing[0].Stable.Holders&^asked)
		asked.Add(member)
		b.requestPayloads(members[member], replied)
		task.WaitUntil(b.env, replied, b.env.Now()+b.sources.getHedgeDelay(), isIdle)
	}
	task.WaitUntil(b.env, replied, task.NoDeadline, isIdle)
	b.hasEnded = true
}

func (b *batch) requestPayloads(source cluster.Server, replied task.Signal) {
	requested, records := slices.Clone(b.missing), make([]wire.RecordID, len(b.missing))
	for index, found := range requested {
		records[index] = found.Record
	}
	sentAt := b.env.Now()
	b.outstandingCount++
	b.sources.startRequest(source.ID)
	request := &wire.Request{Kind: wire.KindFetchBatch, Map: b.ClusterMap.ID(), Batch: &wire.Batch{Records: records}}
	b.Send(source, request, func(reply *wire.Reply, err error) {
		suppliedCount := 0
		if err == nil && !b.hasEnded {
			suppliedCount = b.addPayloads(requested, reply.Batch.Payloads)
		}
		b.sources.finishRequest(source.ID, b.env.Now()-sentAt, float64(suppliedCount)/float64(len(requested)))
		b.outstandingCount--
		replied.Notify()
	})
}

// addPayloads moves the records whose payloads match their stable versions from missing to copies, and returns their number.
// A mismatch proves no lie, because the source may have committed a later version since its listing.
func (b *batch) addPayloads(requested []*verdict.Difference, payloads []wire.Payload) (suppliedCount int) {
	index := 0
	b.missing = slices.DeleteFunc(b.missing, func(found *verdict.Difference) bool {
		for requested[index] != found { // missing is a subsequence of requested
			index++
		}
		if index >= len(payloads) || !found.Stable.Version.MatchesPayload(payloads[index]) {
			return false
		}
		b.copies = append(b.copies, wire.BatchCopy{Record: found.Record, Version: *found.Stable.Version, Payload: payloads[index]})
		b.payloadBytes += payloads[index].GetBytes()
		suppliedCount++
		return true
	})
	return suppliedCount
}
