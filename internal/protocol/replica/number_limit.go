package replica

import (
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// minNumberLimit is above every term, round, counter and sequence that correct writers reach.
const minNumberLimit = 1 << 63

// computeNumberLimit returns the highest number that a writer may name. A fixed limit would let a breached client
// store a version without a successor. This one rises faster than any writer needs.
func computeNumberLimit(now time.Time) uint64 { return minNumberLimit + uint64(max(now.UnixNano(), 0)) }

// exceedsNumberLimit takes a Query, a Prepare or a Store.
func (r *Replica) exceedsNumberLimit(request *wire.Request) bool {
	version := &request.Version
	highest := max(request.Minimum.Term, request.Minimum.Round, request.HighestRound,
		version.RecordBallot.Term, version.RecordBallot.Round, version.Counter, version.Sequence)
	return highest > minNumberLimit && highest > computeNumberLimit(r.options.GetReportedTime())
}
