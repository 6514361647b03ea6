package register

import (
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Store is the second round of a write: it stores one version at a write quorum, and commits it.
// It keeps the version through every retry and epoch.
type Store struct {
	operation
	options StoreOptions
	result  StoreResult

	startedAt  time.Duration
	target     *candidate
	superseded quorum.Set // members that hold a higher version of the same ballot

	claimWindowNumber uint32 // the windowNumber under which the claims were collected
}

// NewStore returns a Store of record that is ready to Start.
func NewStore(record wire.RecordID, options StoreOptions) *Store {
	s := new(Store)
	s.Reset(record, options)
	return s
}

// Reset turns s into a new Store that reuses its buffers.
func (s *Store) Reset(record wire.RecordID, options StoreOptions) {
	s.reset(record, nil)
	s.options = options
	s.result = StoreResult{}
}

// Result returns the outcome once IsDone.
func (s *Store) Result() StoreResult { return s.result }

// Start implements Operation.
func (s *Store) Start(now time.Duration, group Group) {
	s.start(now, group)
	s.startedAt = now
	s.superseded = 0
	s.addTarget()
	s.advance()
}

// HandleReply implements Operation.
func (s *Store) HandleReply(now time.Duration, tag uint32, reply *wire.Reply) {
	s.handleOutcome(now, tag, reply, nil)
}

// HandleFailure implements Operation.
func (s *Store) HandleFailure(now time.Duration, tag uint32, err error) {
	s.handleOutcome(now, tag, nil, err)
}

// Tick implements Operation.
func (s *Store) Tick(now time.Duration) {
	if s.isDone || now < s.NextTick() {
		return
	}
	s.advanceClock(now)
	s.advanceTimer(now)
	s.advance()
}

func (s *Store) addTarget() {
	s.target = s.getCandidate(&s.options.Version)
	s.target.value, s.target.table = s.options.Value, s.options.Table
	if s.target.value == nil {
		s.target.value = []byte{} // In a candidate, nil means that the value is unknown.
	}
	s.target.requested.highestRound = s.options.HighestRound
	s.target.requested.isReplaced = s.options.IsReplaced
	s.target.requested.isOriginal = s.options.IsOriginal
	s.target.requested.keepsTurn = s.options.KeepsTurn
	s.startAckWindow()
	s.target.requested.isNew = s.options.IsNew
	s.options.IsNew = false // A Start in another epoch follows the first Stores.
}

func (s *Store) handleOutcome(now time.Duration, tag uint32, reply *wire.Reply, err error) {
	request, isUsable := s.acceptOutcome(now, tag, reply, err)
	if request == nil {
		return
	}
	if isUsable {
		s.recordHoldings(request, reply)
	}
	s.advance()
}

func (s *Store) recordHoldings(request *sentRequest, reply *wire.Reply) {
	s.handleHoldings(request, reply)
	if request.windowNumber != s.windowNumber {
		s.claims[request.member] = wire.Version{}
		s.target.formerClaimants.Remove(request.member)
	}
	version := &s.target.version
	if reply.Superseded || (reply.Committed != *version && impliesCommit(&reply.Committed, version)) {
		s.superseded.Add(request.member)
	}
}

func (s *Store) advance() {
	s.wakeAt = 0
	s.discardExpiredClaims()
	switch c := s.target; {
	case s.options.IsReplaced && c.holders.Len() >= s.thresholds.WriteQuorum:
		s.finish(StoreResult{IsStored: true})
	case s.options.IsReplaced:
		s.stabilize(c, c.holders) // The members keep nothing, so there is no acknowledgement to renew.
	case s.isStable(c):
		s.finish(StoreResult{IsStored: true})
		if s.needsCommit() {
			s.sendCommit(c)
		}
	case s.isPreempted(c, s.options.FailureCount):
		s.finish(StoreResult{Contention: s.computeContention(c.version.RecordBallot)})
	default:
		s.restartInspectedWindow(c)
		s.discardExpiredClaims()
		s.stabilize(c, s.findPostponedMembers())
	}
}

// findPostponedMembers returns the near members whose Store is not yet due. A read that meets the version on them would have
// to wait until it has reached the far ones, whose acknowledgements the write needs anyway. A larger value needs the link meanwhile.
func (s *Store) findPostponedMembers() (postponed quorum.Set) {
	if !s.options.HasReaders || s.target.getPayloadBytes() > largeValueBytes {
		return 0
	}
	for member, offset := range s.group.Plan.StoreOffsets {
		if s.isPostponed(s.startedAt + offset) {
			postponed.Add(member)
		}
	}
	return postponed
}

// needsCommit is false only if the Commit of a higher version will count as that of the target.
func (s *Store) needsCommit() bool {
	isSuperseded := s.superseded.Len() >= s.thresholds.Exclusion && !s.target.version.RecordBallot.IsExclusive()
	return !isSuperseded || !s.group.Plan.OmitsSupersededCommit
}

func (s *Store) finish(result StoreResult) {
	result.Rounds = s.round
	s.result = result
	s.isDone = true
}
