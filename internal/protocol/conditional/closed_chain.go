package conditional

import (
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// waitForClosedChain is closeChain for callers that take no turns. It learns the log that another ballot
// has decided, and preempts a ballot above the chain only when that has had the time of a lease.
func waitForClosedChain(env Environment, record wire.RecordID, slot wire.Version) (winnerLog, error) {
	slot.Sequence = 1 // An observer's own slot must differ from that of its ballots.
	p, end := newObserver(env, record, slot), getChainEnd(slot)
	var competitor wire.Version
	var waitDuration time.Duration
	for {
		// The write-back completes step 3 of the ballot that it finds, and the read of the promise is its step 4.
		accepted, err := env.Read(p.acceptedRegister.getID(record), register.ReadOptions{})
		if err != nil {
			return winnerLog{}, err
		}
		if isChainClosed(slot, accepted.Version) {
			return decodeWinnerLog(accepted.Value)
		}
		startedAt := env.Now()
		promised, err := p.readPromise()
		if err != nil {
			return winnerLog{}, err
		}
		readDuration := env.Now().Sub(startedAt)
		p.ballotSlot, p.ballot = getSlot(accepted.Version), getBallot(accepted.Version)
		if !p.ballotSlot.Less(end) && !p.isPreemptedBy(promised.Version) {
			return decodeWinnerLog(accepted.Value)
		}
		if promised.Version != competitor {
			competitor, waitDuration = promised.Version, 0
		}
		lease := min(max(leaseStepCount*readDuration, minLease), minRenewalTime)
		if getSlot(competitor).Less(end) || waitDuration >= lease {
			if result, err := p.runClosingBallot(competitor); err != nil || result != outcomeOpen {
				return p.finalLog, err
			}
		}
		backoff := lease/4 + time.Duration(env.Random()%uint64(lease/4))
		if err := env.Sleep(backoff); err != nil {
			return winnerLog{}, blameWriters(err)
		}
		waitDuration += backoff
	}
}
