package replica

import (
	"pickett.example/maskstore/internal/protocol/acceptor"
	"pickett.example/maskstore/internal/protocol/wire"
)

// view says which pending versions a reply lists, and which of those it marks.
type view uint8

const (
	viewWithoutBallots view = iota // lists the durable versions, and marks those that an agent has marked
	viewOfReader                   // also marks those that were pending at the server's start
	// viewOfWriter also lists the versions that await fsync, as marked. The server will acknowledge
	// them whatever it promises meanwhile, so its reply to a Query or Prepare must not exclude them.
	viewOfWriter
)

func (r *Replica) getReaderView() view {
	if r.Map().UsesBallots() {
		return viewOfReader
	}
	return viewWithoutBallots
}

func (v view) listsVersion(pending *pendingVersion) bool {
	return v == viewOfWriter || pending.isDurable()
}

func (v view) marksHolding(holding acceptor.Holding) bool {
	return v != viewWithoutBallots && !holding.CountsTowardQuorum()
}

func (v view) marksVersion(pending *pendingVersion) bool {
	return pending.markNumber != 0 || v.marksHolding(pending.holding)
}

// selectMarkedVersions returns the marked ones of versions.
func (v view) selectMarkedVersions(pending []pendingVersion, versions []wire.Version) (marked []wire.Version) {
	for _, version := range versions {
		if index, found := findPending(pending, version); found && v.marksVersion(&pending[index]) {
			marked = append(marked, version)
		}
	}
	return marked
}
