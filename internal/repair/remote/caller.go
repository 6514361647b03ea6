package remote

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/distribution"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/task"
)

// The timeouts of requests.
const (
	CallTimeout    = 3 * time.Second
	ValueTimeout   = 10 * time.Second // of a request that may carry wire.MaxStoredBytes
	SilenceTimeout = time.Second      // a server that leaves requests unanswered this long, and for two round trips, is silent
)

const (
	// A silent server gets few requests, so its timeouts neither delay nor enlarge the agent.
	maxOutstandingCount       = 2048
	maxSilentOutstandingCount = 4
	// maxSmallListBytes bounds a revocation list whose transfer fits into CallTimeout.
	maxSmallListBytes = 16 << 10

	// The delay doubles with each retry. See shouldRetry.
	maxOverloadRetryCount = 2
	overloadRetryDelay    = 100 * time.Millisecond
)

// GetTransferTimeout returns the timeout of a request or a read that transfers valueBytes, beside others of that size.
func GetTransferTimeout(valueBytes int) time.Duration {
	if valueBytes <= wire.MaxSmallValueBytes {
		return ValueTimeout
	}
	return ValueTimeout + getSharedTransferTime(valueBytes)
}

func getSharedTransferTime(byteCount int) time.Duration {
	const concurrentCopyCount = 4
	return concurrentCopyCount * time.Duration(byteCount) * wire.SlowestTimePerByte
}

var (
	errUnresponsive = errors.New("too many requests are unanswered")
	// ErrStorageFailed is a reply with wire.StatusStorageError.
	ErrStorageFailed = fmt.Errorf("status is %q", wire.StatusStorageError)
)

// Caller sends requests to servers and tracks which of them respond. Its methods run in tasks of its Environment.
type Caller struct {
	env   Environment
	peers map[string]*peer // by server ID; never iterated
	// minRoundTrip is the shortest time that any reply has taken, or 0. A liar can only lower it.
	minRoundTrip time.Duration
	downloads    *distribution.DownloadGate

	// CheckReply, if set, may turn a valid reply into a failure.
	CheckReply func(cluster.Server, *wire.Reply) error
	// IsTarget, if set, reports that a copy to the server is in progress. That server gets its requests even while
	// it is silent, because no other can replace it, and a slow disk makes it silent in each fsync of its manifest.
	IsTarget func(serverID string) bool
}

// NewCaller returns a Caller over env.
func NewCaller(env Environment) *Caller {
	return &Caller{env: env, peers: map[string]*peer{}, downloads: &distribution.DownloadGate{}}
}

// GetMinRoundTrip returns 0 before the first reply.
func (c *Caller) GetMinRoundTrip() time.Duration { return c.minRoundTrip }

// GetQueueingDelay returns by how much roundTrip exceeds the shortest one of server.
func (c *Caller) GetQueueingDelay(server cluster.Server, roundTrip time.Duration) time.Duration {
	return max(roundTrip-c.getPeer(server.ID).minRoundTrip, 0)
}

// peer is what a Caller knows about one server's responsiveness.
type peer struct {
	outstandingCount int
	isWaiting        bool // a request was sent after the last reply
	waitingSince     time.Duration
	minRoundTrip     time.Duration // 0 before the first reply
	batchSize        int           // of the next Summarize request, or 0

	announcedVersion   uint64 // see DownloadRevocations
	endorsingPartition uint32 // see selectEndorsers
	// These are from the server's last poll.
	needsAdmission bool
	lacksData      bool // it has no complete partition
}

// getTimeout allows for the value or the revocation list that request or its reply carries.
// The size of an announced list is unknown. A real connection that stops delivering it fails sooner.
// Without an announcement the host's own list stands for a later one, because no liar can enlarge it.
func (c *Caller) getTimeout(p *peer, request *wire.Request) time.Duration {
	getOwnListBytes := func() int { return len(c.env.Store().Revocations().Signed()) }
	switch {
	case request.Kind.IsUpload() || request.ValueChoice != wire.ValueNone || request.Batch != nil:
		return GetTransferTimeout(request.GetPayloadBytes())
	case request.Vote != nil:
		return CallTimeout + getSharedTransferTime(len(request.Vote.Proposal))
	case request.Kind != wire.KindExchange:
	case p.announcedVersion > request.Control.RevocationVersion:
		return GetTransferTimeout(revocation.MaxListBytes)
	case len(request.Control.SignedRevocations) > maxSmallListBytes:
		return ValueTimeout + getSharedTransferTime(len(request.Control.SignedRevocations))
	case request.Control.RevocationVersion != math.MaxUint64 && getOwnListBytes() > maxSmallListBytes:
		return CallTimeout + getSharedTransferTime(getOwnListBytes())
	}
	return CallTimeout
}

// IsSilent reports whether server has left requests unanswered for SilenceTimeout.
func (c *Caller) IsSilent(server cluster.Server) bool {
	return c.isSilent(c.getPeer(server.ID), c.env.Now())
}

func (c *Caller) isSilent(p *peer, now time.Duration) bool {
	return now >= c.getSilenceDeadline(p)
}

// getSilenceDeadline returns the time from which p is silent, unless it replies.
func (c *Caller) getSilenceDeadline(p *peer) time.Duration {
	if !p.isWaiting {
		return task.NoDeadline
	}
	return p.waitingSince + max(SilenceTimeout, 2*c.minRoundTrip)
}

func (c *Caller) getPeer(serverID string) *peer {
	if c.peers[serverID] == nil {
		c.peers[serverID] = &peer{}
	}
	return c.peers[serverID]
}

// Send calls done with a reply whose status is wire.StatusOK, or with an error.
// It may call done before it returns.
func (c *Caller) Send(server cluster.Server, request *wire.Request, done func(*wire.Reply, error)) {
	c.sendAttempt(server, request, 0, done)
}

// shouldRetry reports whether a target has refused a copy as overloaded. A failure would end the whole pass,
// and the next one would list the partition again, and start with the smallest window.
func (c *Caller) shouldRetry(server cluster.Server, request *wire.Request, reply *wire.Reply) bool {
	isCopy := request.Kind == wire.KindInstall || request.Kind == wire.KindInstallBatch
	return reply.Status == wire.StatusOverloaded && isCopy && c.IsTarget != nil && c.IsTarget(server.ID)
}

func (c *Caller) sendAttempt(server cluster.Server, request *wire.Request, retryCount int, done func(*wire.Reply, error)) {
	peer, now := c.getPeer(server.ID), c.env.Now()
	finish := func(reply *wire.Reply, err error) {
		if err == nil && retryCount < maxOverloadRetryCount && c.shouldRetry(server, request, reply) {
			c.env.Go(func() {
				task.Sleep(c.env, overloadRetryDelay<<retryCount)
				c.sendAttempt(server, new(*request), retryCount+1, done)
			})
			return
		}
		if err == nil {
			err = validateReply(request, reply)
			if reply.Status == wire.StatusForbidden && peer.needsAdmission {
				err = fmt.Errorf("%w, because too few members of the server's groups have their data and can endorse this agent", err)
			}
		}
		if err == nil && c.CheckReply != nil {
			err = c.CheckReply(server, reply)
		}
		if err != nil {
			reply, err = nil, fmt.Errorf("%s on server %s: %w", request.Kind, server.ID, err)
		}
		done(reply, err)
	}
	isRequired := request.Kind == wire.KindStatus || (c.IsTarget != nil && c.IsTarget(server.ID))
	isThrottled := !isRequired && c.isSilent(peer, now) && peer.outstandingCount >= maxSilentOutstandingCount
	if isThrottled || peer.outstandingCount >= maxOutstandingCount {
		finish(nil, errUnresponsive)
		return
	}
	if !peer.isWaiting {
		peer.isWaiting, peer.waitingSince = true, now
	}
	peer.outstandingCount++
	c.env.Send(server, request, c.getTimeout(peer, request), func(reply *wire.Reply, err error) {
		peer.outstandingCount--
		if err == nil {
			peer.isWaiting, peer.waitingSince = peer.outstandingCount > 0, c.env.Now()
			roundTrip := max(c.env.Now()-now, 1)
			c.minRoundTrip = min(cmp.Or(c.minRoundTrip, roundTrip), roundTrip)
			peer.minRoundTrip = min(cmp.Or(peer.minRoundTrip, roundTrip), roundTrip)
		}
		finish(reply, err)
	})
}

func validateReply(request *wire.Request, reply *wire.Reply) error {
	if reply.Status == wire.StatusStorageError {
		return ErrStorageFailed
	}
	if reply.Status != wire.StatusOK {
		return fmt.Errorf("status is %q", reply.Status)
	}
	switch request.Kind {
	case wire.KindExchange, wire.KindStatus, wire.KindList, wire.KindSummarize, wire.KindSketch, wire.KindMark, wire.KindRefuteMissedWrites:
		if reply.Kind != request.Kind || reply.Control == nil {
			return fmt.Errorf("reply has kind %s or no body", reply.Kind)
		}
	case wire.KindReportTerms, wire.KindAdvance, wire.KindSetFloor, wire.KindReinstate, wire.KindReportOpeningTerms:
		return validateTermsReply(request, reply)
	}
	if request.Kind == wire.KindExchangePositions && reply.Positions == nil {
		return errors.New("reply has no table")
	}
	if request.Kind == wire.KindSketch && reply.Control.Sketch == nil {
		return errors.New("reply has no sketch")
	}
	if request.Kind != wire.KindSummarize {
		return nil
	}
	expectedCount := len(request.Control.Partitions)
	if len(reply.Control.Summaries) != expectedCount {
		return fmt.Errorf("reply has %d summaries, expected %d", len(reply.Control.Summaries), expectedCount)
	}
	return nil
}

// Call sends request and waits for a reply with wire.StatusOK.
func (c *Caller) Call(server cluster.Server, request *wire.Request) (reply *wire.Reply, err error) {
	signal := c.env.NewSignal()
	c.startCall(nil, server, request, func() bool { return true }, func(received *wire.Reply, failure error) {
		reply, err = received, failure
		signal.Notify()
	})
	task.WaitUntil(c.env, signal, task.NoDeadline, func() bool { return reply != nil || err != nil })
	if reply == nil && err == nil {
		return nil, c.env.Err()
	}
	return reply, err
}

// SendCommand sends command under the current map, and does not wait for its result.
func (c *Caller) SendCommand(server cluster.Server, command wire.Command) {
	c.Send(server, wire.NewCommandRequest(c.env.Store().Map().ID(), command), func(*wire.Reply, error) {})
}

// FanOut is one request to each of several servers.
type FanOut struct {
	Servers []cluster.Server
	Shared  SharedCalls // may be nil
	// Send, if set, replaces Caller.Send for the request to Servers[index]. Shared then has no effect.
	Send func(index int, request *wire.Request, done func(*wire.Reply, error))
	// GetRequest returns the request for Servers[index], or nil to skip that server.
	GetRequest func(index int) *wire.Request
	// HandleReply receives each reply that arrives before RunFanOut returns. On failure reply is nil.
	HandleReply func(index int, reply *wire.Reply)
	// IsComplete, if set, reports that no further reply can change the result.
	IsComplete func() bool
	// IsSufficient, if set, reports that the replies give a result which more replies may improve.
	// From then on RunFanOut waits at most GracePeriod, and not for silent servers.
	IsSufficient func() bool
	GracePeriod  time.Duration
	// EndsAtSilence also ends the grace period if the servers become silent after the last reply.
	EndsAtSilence bool
}

// RunFanOut sends the requests and returns once they have all ended, or earlier as the fields describe.
func (c *Caller) RunFanOut(f FanOut) {
	env := c.env
	signal := env.NewSignal()
	isOutstanding, outstandingCount, hasReturned := make([]bool, len(f.Servers)), 0, false
	for index, server := range f.Servers {
		request := f.GetRequest(index)
		if request == nil {
			continue
		}
		isOutstanding[index] = true
		outstandingCount++
		done := func(reply *wire.Reply, _ error) {
			if !hasReturned {
				isOutstanding[index] = false
				outstandingCount--
				f.HandleReply(index, reply)
				signal.Notify()
			}
		}
		if f.Send != nil {
			f.Send(index, request, done)
		} else {
			c.startCall(f.Shared, server, request, func() bool { return !hasReturned }, done)
		}
	}
	deadline := task.NoDeadline
	for outstandingCount > 0 && env.Err() == nil && env.Now() < deadline && (f.IsComplete == nil || !f.IsComplete()) {
		wakeAt := task.NoDeadline
		if f.IsSufficient != nil && f.IsSufficient() {
			silenceDeadline := c.getLastSilenceDeadline(f.Servers, isOutstanding)
			if env.Now() >= silenceDeadline {
				break
			}
			if f.EndsAtSilence {
				wakeAt = silenceDeadline
			}
			deadline = min(deadline, env.Now()+f.GracePeriod)
		}
		signal.Wait(min(deadline, wakeAt))
	}
	hasReturned = true
}

func (c *Caller) getLastSilenceDeadline(servers []cluster.Server, isOutstanding []bool) (deadline time.Duration) {
	for index, server := range servers {
		if isOutstanding[index] {
			deadline = max(deadline, c.getSilenceDeadline(c.getPeer(server.ID)))
		}
	}
	return deadline
}

// FetchStatuses returns what each of servers reports about itself, or nil for one that does not answer.
func (c *Caller) FetchStatuses(servers []cluster.Server) []*wire.ServerStatus {
	statuses := make([]*wire.ServerStatus, len(servers))
	c.RunFanOut(FanOut{
		Servers:    servers,
		GetRequest: func(int) *wire.Request { return &wire.Request{Kind: wire.KindStatus, Map: c.env.Store().Map().ID()} },
		HandleReply: func(index int, reply *wire.Reply) {
			if reply != nil {
				statuses[index] = &reply.Control.Server
			}
		},
	})
	return statuses
}

// GetMembers returns the group of partition, in member order.
func GetMembers(clusterMap *cluster.Map, partition uint32) []cluster.Server {
	group := clusterMap.GetGroup(partition)
	members := make([]cluster.Server, len(group), len(group)+1)
	for member, index := range group {
		members[member] = clusterMap.Servers[index]
	}
	return members
}
