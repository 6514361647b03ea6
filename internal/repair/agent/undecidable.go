package agent

import (
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/task"
	"pickett.example/maskstore/internal/repair/verdict"
)

// This file keeps the records that no read can decide from delaying the others, because each such read takes its whole timeout.

// maxProbeCount is the number of undecidable records that one pass reads, all at once.
const maxProbeCount = 6

// undecidableRecord is a record of an active partition for which IsUndecidable holds.
type undecidableRecord struct {
	pager *scan.Pager
	found verdict.Difference
}

// probeUndecidableRecords reads a sample of them, because a member whose listings fail may still answer a read.
func (p *catchUpPass) probeUndecidableRecords() error {
	sample := task.RotateRandomly(p.env, p.undecidable)[:min(len(p.undecidable), maxProbeCount)]
	return task.RunEach(task.NewSemaphore(p.env, maxProbeCount), sample, func(probed undecidableRecord) error {
		err := p.catchUpRecord(probed.pager, false, probed.found, p.readTimeout)
		if err == nil {
			p.queueRecordActivation(probed.found.Record)
		}
		return err
	})
}
