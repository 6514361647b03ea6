package rpc

import "pickett.example/maskstore/internal/protocol/wire"

// LatestInspection returns the last one that the server has reported, or the zero value. It takes no lock.
//
// The Peer keeps it because a far member's replies arrive after their operations have ended.
func (p *Peer) LatestInspection() wire.Inspection {
	if latest := p.latestInspection.Load(); latest != nil {
		return *latest
	}
	return wire.Inspection{}
}

func (p *Peer) recordInspectionLocked(reported wire.Inspection) {
	if reported.Succeeds(p.LatestInspection()) {
		p.latestInspection.Store(new(reported))
	}
}
