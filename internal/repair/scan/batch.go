package scan

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/task"
)

// This file copies stable versions in batches (docs/recovery.md). Its callers decide which versions are stable.

// Transfer is a stable version of one record, and the servers between which to copy it.
type Transfer struct {
	Record  wire.RecordID
	Version *wire.Version
	Holders quorum.Set // the servers that list Version as committed
	Targets quorum.Set

	// IsCopied is set once every target has acknowledged Version.
	IsCopied bool
}

// BatchSteps are the caller's part in BatchCopier.Copy. Either may be nil. The first error of one ends the copy.
type BatchSteps struct {
	// BeforeCopy is called for each record, before any request for it. It may block.
	BeforeCopy func() error
	// AfterCopy gets each transfer that a batch has completed, with the stored bytes of its value.
	AfterCopy func(transfer *Transfer, value []byte) error
}

// BatchCopier copies records under one map. Its concurrent calls share one window.
type BatchCopier struct {
	*Replicator
	clusterMap *cluster.Map
	window     *copyWindow
	sources    sourceSelector
	// IsRecovery sets the field of that name in each Install.
	IsRecovery bool
}

// NewBatchCopier returns a BatchCopier with the limits of a host that copies alone.
func (r *Replicator) NewBatchCopier(clusterMap *cluster.Map) *BatchCopier {
	return &BatchCopier{Replicator: r, clusterMap: clusterMap, window: newCopyWindow(r.env, func() int { return maxWindowBytes })}
}

// Copy runs transfers, whose sets index servers. It skips those that no holder supplies, and ends once a target fails.
func (c *BatchCopier) Copy(servers []cluster.Server, transfers []*Transfer, steps BatchSteps) (err error) {
	runningCount, finished := 0, c.env.NewSignal()
	for len(transfers) > 0 && err == nil && c.env.Err() == nil {
		count := c.window.acquire(len(transfers))
		b := &batch{BatchCopier: c, servers: servers, missing: slices.Clone(transfers[:count]), verified: make([]verifiedTransfer, 0, count)}
		transfers = transfers[count:]
		runningCount++
		c.env.Go(func() {
			batchErr := b.run(steps)
			err = cmp.Or(err, batchErr)
			c.window.release(count)
			runningCount--
			finished.Notify()
		})
	}
	task.WaitUntil(c.env, finished, task.NoDeadline, func() bool { return runningCount == 0 })
	return cmp.Or(err, c.env.Err())
}

// batch is one download from a holder, further ones for what that leaves missing, and one upload to each target.
type batch struct {
	*BatchCopier
	servers  []cluster.Server
	missing  []*Transfer
	verified []verifiedTransfer

	outstandingCount int
	hasEnded         bool // the download ignores further replies
	// queueingDelay is the longest among the requests that need no fsync. A client's request would have waited as long.
	queueingDelay time.Duration
}

type verifiedTransfer struct {
	*Transfer
	payload wire.Payload
}

func (b *batch) run(steps BatchSteps) error {
	for index := 0; index < len(b.missing) && steps.BeforeCopy != nil; index++ {
		if err := steps.BeforeCopy(); err != nil {
			return err
		}
	}
	b.download()
	if len(b.verified) == 0 {
		return nil
	}
	downloadedAt := b.env.Now()
	uploadedBytes, err := b.upload()
	if err != nil {
		return err
	}
	b.window.addSample(batchSample{
		recordCount: len(b.verified), payloadBytes: uploadedBytes,
		queueingDelay: b.queueingDelay, uploadDuration: b.env.Now() - downloadedAt, minRoundTrip: b.GetMinRoundTrip(),
	})
	b.CopiedRecordCount += uint64(len(b.verified))
	for _, copied := range b.verified {
		copied.IsCopied = true
		if steps.AfterCopy == nil {
			continue
		}
		if err := steps.AfterCopy(copied.Transfer, copied.payload.Value); err != nil {
			return err
		}
	}
	return nil
}

func (b *batch) upload() (uploadedBytes int, err error) {
	b.RunFanOut(remote.FanOut{
		Servers: b.servers,
		GetRequest: func(index int) *wire.Request {
			request := b.newInstallBatch(index)
			if request != nil {
				uploadedBytes += request.GetPayloadBytes()
				b.probeTarget(b.servers[index])
			}
			return request
		},
		HandleReply: func(index int, reply *wire.Reply) {
			if reply == nil {
				err = fmt.Errorf("install a batch on server %s: %w", b.servers[index].ID, ErrTargetFailed)
			}
		},
	})
	return uploadedBytes, cmp.Or(err, b.env.Err())
}

// probeTarget sends an empty batch. It waits behind the earlier uploads like the next one, but not for an fsync.
func (b *batch) probeTarget(target cluster.Server) {
	sentAt := b.env.Now()
	b.Send(target, &wire.Request{Kind: wire.KindInstallBatch, Map: b.clusterMap.ID(), Batch: &wire.Batch{}}, func(*wire.Reply, error) {
		b.recordRoundTrip(target, b.env.Now()-sentAt)
	})
}

func (b *batch) recordRoundTrip(server cluster.Server, roundTrip time.Duration) {
	b.queueingDelay = max(b.queueingDelay, b.GetQueueingDelay(server, roundTrip))
}

// newInstallBatch returns nil if servers[target] needs none of the copies.
func (b *batch) newInstallBatch(target int) *wire.Request {
	var copies []wire.BatchCopy
	for index, copied := range b.verified {
		if copied.Targets.Contains(target) {
			copies = slices.Grow(copies, len(b.verified)-index)
			copies = append(copies, wire.BatchCopy{Record: copied.Record, Version: *copied.Version, Payload: copied.payload})
		}
	}
	if len(copies) == 0 {
		return nil
	}
	return &wire.Request{Kind: wire.KindInstallBatch, Map: b.clusterMap.ID(), IsRecovery: b.IsRecovery, Batch: &wire.Batch{Copies: copies}}
}

// download asks up to b+1 holders, which include a correct one. Each is asked once its predecessors have answered or are overdue.
func (b *batch) download() {
	replied := b.env.NewSignal()
	isIdle := func() bool { return b.outstandingCount == 0 || len(b.missing) == 0 }
	var asked quorum.Set
	for len(b.missing) > 0 && b.missing[0].Holders&^asked != 0 && asked.Len() < b.clusterMap.Thresholds().Vouch {
		member := b.sources.selectMember(b.servers, b.missing[0].Holders&^asked)
		asked.Add(member)
		b.requestPayloads(b.servers[member], replied)
		task.WaitUntil(b.env, replied, b.env.Now()+b.sources.getHedgeDelay(), isIdle)
	}
	task.WaitUntil(b.env, replied, task.NoDeadline, isIdle)
	b.hasEnded = true
}

func (b *batch) requestPayloads(source cluster.Server, replied task.Signal) {
	requested, records := slices.Clone(b.missing), make([]wire.RecordID, len(b.missing))
	for index, transfer := range requested {
		records[index] = transfer.Record
	}
	sentAt := b.env.Now()
	b.outstandingCount++
	b.sources.startRequest(source.ID)
	request := &wire.Request{Kind: wire.KindFetchBatch, Map: b.clusterMap.ID(), Batch: &wire.Batch{Records: records}}
	b.Send(source, request, func(reply *wire.Reply, err error) {
		suppliedCount := 0
		if err == nil && !b.hasEnded {
			suppliedCount = b.addPayloads(requested, reply.Batch.Payloads)
			b.recordRoundTrip(source, b.env.Now()-sentAt)
		}
		b.sources.finishRequest(source.ID, b.env.Now()-sentAt, float64(suppliedCount)/float64(len(requested)))
		b.outstandingCount--
		replied.Notify()
	})
}

// addPayloads moves the records whose payloads match their stable versions from missing to verified, and returns their number.
// A mismatch proves no lie, because the source may have committed a later version since its listing.
func (b *batch) addPayloads(requested []*Transfer, payloads []wire.Payload) (suppliedCount int) {
	index := 0
	b.missing = slices.DeleteFunc(b.missing, func(transfer *Transfer) bool {
		for requested[index] != transfer { // missing is a subsequence of requested
			index++
		}
		if index >= len(payloads) || !transfer.Version.MatchesPayload(payloads[index]) {
			return false
		}
		b.verified = append(b.verified, verifiedTransfer{transfer, payloads[index]})
		suppliedCount++
		return true
	})
	return suppliedCount
}
