// Package register implements a client's reads and writes of one record as state machines:
// replies and ticks go in, requests and a result come out. It has no I/O, clock or goroutine.
//
// A driver calls Start, and then HandleReply, HandleFailure and Tick, one call at a time,
// until IsDone or its own deadline. It must:
//   - deliver a reply only with the tag of the request that it answers, and only from the
//     authenticated member to which that request was sent;
//   - report, sooner or later, a reply or a failure for every request except Commit;
//   - pass times from a clock that includes suspend, read before the call;
//   - call Start again when the cluster map changes.
package register

import (
	"errors"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/sentinel"
)

var (
	// ErrUnavailable means that an operation reached no decision and had no effect.
	ErrUnavailable = sentinel.New("unavailable")
	// ErrOutcomeUnknown means that a write was not acknowledged but may take effect.
	ErrOutcomeUnknown = sentinel.New("outcome unknown")
	// ErrOverloaded accompanies ErrUnavailable if the client itself or more than b members refused an operation because of load.
	ErrOverloaded = sentinel.New("overloaded")
	// ErrGenerationChanged accompanies either outcome if a write has stopped at a new generation; see cluster.Recovery.
	ErrGenerationChanged = errors.New("an administrator began to settle or recover the record during the call")
)

// Operation is a Read, a Prepare or a Store.
type Operation interface {
	// Start sends the first requests. A second call discards every reply so far,
	// but a write keeps its version.
	Start(now time.Duration, group Group)
	// HandleReply does not retain reply. It ignores a tag that is unknown or already answered.
	HandleReply(now time.Duration, tag uint32, reply *wire.Reply)
	HandleFailure(now time.Duration, tag uint32, err error)
	// Tick hedges or retries. It does nothing before NextTick.
	Tick(now time.Duration)
	// NextTick may change with every call of another method.
	NextTick() time.Duration
	IsDone() bool
	// IsRetryDue reports whether a Tick would retry, which follows the hedge.
	IsRetryDue(now time.Duration) bool
	// Failures explains why the operation is not done.
	Failures() []Failure
}

// Sender transmits an operation's requests.
type Sender interface {
	// Send must not retain request, except for its immutable Value, and must not call the
	// operation. An error means that the request was not sent and will have no reply.
	Send(member int, tag uint32, request *wire.Request) error
}

// Group describes a record's servers in one epoch. Members are numbered from 0.
type Group struct {
	Map         wire.MapID
	Thresholds  quorum.Thresholds
	Plan        Plan
	Sender      Sender
	Inspections InspectionCache // may be nil
	Erasures    ErasureVerifier // nil proves no erasure
	Memory      UnvouchedMemory // nil sets no limit
	// Deadline, unless 0, is when the driver gives up. It only limits optional waits.
	Deadline time.Duration
	// Seed determines the jitter of retries.
	Seed uint64
}

// Plan says whom to ask first. It affects latency and cost, never the result.
type Plan struct {
	// Order lists every member, the most promising first. The operation does not modify it.
	Order []uint8
	// AskCount members get the first Read or Query. The rest are asked when those
	// replies do not decide, or after HedgeDelay.
	AskCount int
	// ValueCount of them are asked for the value of their highest version.
	ValueCount int
	// The first SpareCount of those are asked for it only if the others have not supplied it after SpareDelay.
	SpareCount int
	SpareDelay time.Duration
	HedgeDelay time.Duration
	// ProviderDelay is the time for which a read awaits a small value from one member before it asks others too.
	ProviderDelay time.Duration
	// AsksPendingValues asks the other members for the value of their highest pending version, if
	// they have one. The version that a contended read writes back is nearly always among those.
	AsksPendingValues bool
	// Windows, unless nil, holds the Window of each member's first Read. The last follow-ups
	// are expected after FollowUpDelay, and the read sends no write-back before then.
	Windows       []time.Duration
	FollowUpDelay time.Duration
	// QuorumRoundTrip, in a write's plan, is the qth lowest mean round trip. Lost messages do not raise it.
	QuorumRoundTrip time.Duration
	// LossPercent, in a write's plan, is the share of the client's round trips that lose a datagram, or 0 if that is unknown.
	LossPercent int
	// WriteRoundTrip is the time in which a write quorum answers, or 0 if that is too short to pace a burst of writes.
	WriteRoundTrip time.Duration
	// StoreOffsets, unless nil, has the time by which a Store to each member would arrive before that to the q-th.
	StoreOffsets []time.Duration
	// OmitsSupersededCommit sends no Commit for a version if members already hold higher
	// ones, whose Commits will replace it.
	OmitsSupersededCommit bool
	// Excluded members get no request of a read before the first retry.
	Excluded quorum.Set
	// Silent members are not expected to answer within HedgeDelay.
	Silent quorum.Set
}

// Failure is the reason why one member has not contributed to a decision.
type Failure struct {
	Member int
	Err    error
}
