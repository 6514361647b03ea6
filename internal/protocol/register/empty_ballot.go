package register

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// maxBallotBackoffDoublings bounds the growth of the wait between a read's empty ballots.
const maxBallotBackoffDoublings = 10

// ReservationTime is how long a Prepare of a catch-up may keep clients from starting ballots. It covers the Store.
const ReservationTime = 3 * time.Second

// emptyBallot stores a version whose write-back was refused again, in a new ballot (docs/protocol.md, "Refused
// write-backs"). Value, ETag and request table stay the same, so it needs no key. The read goes on meanwhile.
//
// The nonce of the ballot is a hash of the refused version. All readers that the version blocks therefore share
// their ballots instead of preempting each other, and each such ballot still carries only one version.
type emptyBallot struct {
	read *Read

	prepare *Prepare // nil between attempts
	// prepareTags maps the tags under which the read has sent the requests of prepare to those that prepare uses.
	prepareTags map[uint32]uint32

	highestPromise wire.RecordBallot
	failureCount   int // of write-backs and Prepares
	nextAttemptAt  time.Duration
}

// computeNonce returns the nonce of the empty ballots that repeat base.
func computeNonce(base wire.Version) uint64 {
	encoded, err := binary.Append(nil, binary.BigEndian, base)
	if err != nil {
		panic(err) // A Version has only fields of fixed size.
	}
	digest := sha256.Sum256(encoded)
	return max(binary.BigEndian.Uint64(digest[:]), 1)
}

func (b *emptyBallot) getFailureCount() int {
	if b == nil {
		return 0
	}
	return b.failureCount
}

// recordFailure leaves the writer that holds the higher promise the time to finish.
func (b *emptyBallot) recordFailure(contention Contention) {
	r := b.read
	b.highestPromise = wire.SelectHigherBallot(b.highestPromise, contention.Highest)
	backoff := min(contention.RoundTime<<min(b.failureCount, maxBallotBackoffDoublings), maxRetryInterval)
	b.nextAttemptAt = r.now + backoff + time.Duration(rand.New(&r.jitter).Int64N(int64(backoff)+1))
	b.failureCount++
}

func (b *emptyBallot) advance() {
	r := b.read
	if b.prepare == nil {
		if r.isPostponed(b.nextAttemptAt) {
			return
		}
		b.startPrepare()
	}
	if !b.prepare.IsDone() {
		r.isPostponed(max(b.prepare.NextTick(), r.now+1))
		return
	}
	result, hasHigherBase := b.prepare.Result(), b.prepare.hasBallot()
	b.cancelPrepare()
	r.round += result.Base.Rounds
	if result.IsPromised {
		b.proposeVersion(result)
		return
	}
	b.recordFailure(result.Contention)
	if hasHigherBase && r.hasCorrectPage(func(p *page) bool { return p.isTruncated }) {
		// That version may be on pages which the read does not request, because they are above its bound.
		r.clearProgress(r.now, r.group)
	}
}

func (b *emptyBallot) startPrepare() {
	r := b.read
	base := r.refused.version
	minimum := b.highestPromise
	if nonce := computeNonce(base); minimum.Nonce != nonce {
		minimum.Round++
		minimum.Nonce = nonce
	}
	group := r.group
	group.Sender = b
	options := PrepareOptions{
		Minimum: minimum, StoredBytes: r.refused.getPayloadBytes(), FailureCount: b.failureCount,
		TicketID: minimum.Nonce, MinTurn: 2 * group.Plan.HedgeDelay,
	}
	if r.needsInactiveMembers() {
		// No client can write until this read ends, but their attempts would keep preempting it on the active members.
		options.TicketID = 0
		options.MinTurn = ReservationTime
	}
	b.prepare = NewPrepare(r.record, options)
	b.prepare.requireBase(base, r.catchUp)
	b.prepareTags = map[uint32]uint32{}
	b.prepare.Start(r.now, group)
}

// needsInactiveMembers reports whether a catch-up has reached a write quorum, but only with members that refuse clients.
func (r *Read) needsInactiveMembers() bool {
	quorumSize := r.thresholds.WriteQuorum
	return r.catchUp != nil && r.reported.Len() >= quorumSize && r.findSources(wire.StateActive).Len() < quorumSize
}

// proposeVersion makes the refused version, in the promised ballot, the read's next write-back.
func (b *emptyBallot) proposeVersion(prepared PrepareResult) {
	r := b.read
	version := r.refused.version
	version.RecordBallot = prepared.Ballot
	c := r.getCandidate(&version)
	c.value, c.table = r.refused.value, r.refused.table
	c.requested.isProposed = true
	c.requested.highestRound = prepared.HighestRound
	r.writeBack = c
	r.startAckWindow()
}

// Send implements Sender for the Prepare. It takes each tag from the read's own sequence.
func (b *emptyBallot) Send(member int, prepareTag uint32, request *wire.Request) error {
	r := b.read
	tag := r.firstTag + uint32(len(r.requests))
	if err := r.group.Sender.Send(member, tag, request); err != nil {
		return err
	}
	r.requests = append(r.requests, sentRequest{member: member, isAnswered: true})
	b.prepareTags[tag] = prepareTag
	return nil
}

// The remaining methods do nothing if b is nil.

// deliverOutcome reports whether tag belongs to the running Prepare, and if so passes the outcome on.
func (b *emptyBallot) deliverOutcome(now time.Duration, tag uint32, reply *wire.Reply, err error) bool {
	if b == nil {
		return false
	}
	prepareTag, isFound := b.prepareTags[tag]
	if isFound {
		b.prepare.handleOutcome(now, prepareTag, reply, err)
	}
	return isFound
}

func (b *emptyBallot) tickPrepare(now time.Duration) {
	if b != nil && b.prepare != nil {
		b.prepare.Tick(now)
	}
}

func (b *emptyBallot) cancelPrepare() {
	if b != nil {
		b.prepare = nil
		b.prepareTags = nil
	}
}
