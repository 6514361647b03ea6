package agent

import "pickett.example/maskstore/internal/repair/scan"

// maxJoinedScanCount bounds the scans of one pass that other passes have started.
const maxJoinedScanCount = 32

// shareScan starts the scans of the same partition for which other running passes are waiting, together with first.
func (p *catchUpPass) shareScan(first *scan.Pager) {
	shared := scan.NewSharedScan()
	p.joinScan(shared, first)
	for _, member := range first.Servers {
		other := p.catchUp.agent.getWatch(member.ID).pass
		if other == nil || other.ClusterMap != p.ClusterMap || other.joinedCount == maxJoinedScanCount {
			continue
		}
		if pager := other.waitingScans[first.Partition]; pager != nil {
			other.joinScan(shared, pager)
			other.joinedCount++
			p.env.Go(func() {
				other.runScan(pager)
				other.joinedCount--
				other.joinedScanEnded.Notify()
			})
		}
	}
}

func (p *catchUpPass) joinScan(shared *scan.SharedScan, pager *scan.Pager) {
	delete(p.waitingScans, pager.Partition)
	shared.AddPager(pager)
}
