package conditional

import (
	"bytes"
	"encoding/binary"
	"math"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// ballot orders the attempts to decide one slot, bytewise:
//
//	round (3) | priority (4) | random (8)
//
// Safety needs only that no two attempts share a ballot. The rest of this file affects only speed.
type ballot [len(wire.Ballot{}) - 1]byte

// markerBallot is above the ballot of every attempt.
var markerBallot = ballot(bytes.Repeat([]byte{math.MaxUint8}, len(ballot{})))

const (
	maxRound = 1<<24 - 2
	// priorityTick makes the priority wrap every five days, which costs one preempted attempt.
	priorityTick = 100 * time.Microsecond
	// minStepDuration keeps a backoff from vanishing on a coarse clock.
	minStepDuration = 100 * time.Microsecond
	// maxBackoff keeps one step that was slow by accident from using up the call's deadline.
	maxBackoff = time.Second
	// maxUnwatchedBackoff is the longest backoff unless ballots are slow. A longer one may outlast the competitor by far.
	maxUnwatchedBackoff = 6 * maxBackoff
	// maxTransferTimePerByte is what a value needs for its copies to 16 members over a link of 2 Mbit/s.
	maxTransferTimePerByte = 16 * 4 * time.Microsecond
	// watchInterval is about one turn on a wide-area network. A burst inflates a backoff to seconds.
	watchInterval = 100 * time.Millisecond
)

// newBallot gives the earliest attempt of a round the highest priority. Later arrivals then yield
// at their promise, before they have proposed anything, instead of preempting it.
func newBallot(round uint32, now time.Time, random uint64) (b ballot) {
	binary.BigEndian.PutUint32(b[0:], round<<8)
	binary.BigEndian.PutUint32(b[3:], ^uint32(now.UnixNano()/int64(priorityTick)))
	binary.BigEndian.PutUint64(b[7:], random)
	return b
}

func getBallot(version wire.Version) ballot { return ballot(version.Ballot[:]) }

func (b ballot) getRound() uint32 { return binary.BigEndian.Uint32(b[:]) >> 8 }

func (b ballot) isBelow(other ballot) bool { return bytes.Compare(b[:], other[:]) < 0 }

// getBallotBackoff returns how long a preempted proposer leaves the other one to finish: 4 to 12
// times the duration of its own promise or, if a large value made that longer, 1 to 3 times the
// duration of its whole ballot. That doubles with each earlier wait, up to 32-fold.
//
// The result is at most 6 s, doubled for each of the proposer's ballots that took over maxBackoff.
// An outage makes one ballot slow, and a slow link every one.
func getBallotBackoff(promiseDuration, ballotDuration time.Duration, waitCount, slowBallotCount int, random uint64) time.Duration {
	limit := max(min(12*max(promiseDuration, minStepDuration), maxBackoff), 3*min(ballotDuration, maxBackoff)) << min(waitCount, 5)
	limit = min(limit, maxUnwatchedBackoff<<min(slowBallotCount, 4))
	return limit/3 + time.Duration(random%uint64(2*limit/3))
}

// getTransferBackoff replaces getBallotBackoff if the link needs transferDuration for the copies of a value. The
// competitor sends them to the accepted register and then to the record, and gets this long for each.
func getTransferBackoff(transferDuration time.Duration, random uint64) time.Duration {
	return transferDuration + time.Duration(random%uint64(maxBackoff))
}

// getUpdateBackoff returns how long a writer that lost a slot waits before it reads the record
// again. It does not wait the first time, because a write with an expected version then only has
// to report the conflict. After that the limit doubles from 4 to 128 times the duration of its read.
func getUpdateBackoff(readDuration time.Duration, earlierLossCount int, random uint64) time.Duration {
	if earlierLossCount == 0 {
		return 0
	}
	limit := min(2*max(readDuration, minStepDuration)<<min(earlierLossCount, 6), maxBackoff)
	return time.Duration(random % uint64(limit))
}
