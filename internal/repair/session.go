package repair

import (
	"errors"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	callTimeout     = 3 * time.Second
	valueTimeout    = 10 * time.Second // of a request that may carry wire.MaxStoredBytes
	silenceTimeout  = time.Second      // a server that leaves requests unanswered this long is silent
	defaultPageSize = 256

	// A silent server gets few requests, so its timeouts neither delay nor enlarge the agent.
	maxOutstandingCount       = 2048
	maxSilentOutstandingCount = 4
)

var errUnresponsive = errors.New("too many requests are unanswered")

// Session sends requests to servers and tracks which of them respond.
// Its methods run in tasks of its Environment.
type Session struct {
	env      Environment
	pageSize int
	peers    map[string]*peer // by server ID; never iterated

	targetCount       int // peers that have a copier
	copiedRecordCount uint64
}

// NewSession returns a Session over env.
func NewSession(env Environment) *Session {
	return &Session{env: env, pageSize: defaultPageSize, peers: map[string]*peer{}}
}

// peer is what a Session knows about one server.
type peer struct {
	outstandingCount int
	isWaiting        bool // a request was sent after the last reply
	waitingSince     time.Duration

	copierCount int // copiers that have the server as their target
	values      valueBudget
}

func (p *peer) isSilent(now time.Duration) bool {
	return p.isWaiting && now-p.waitingSince >= silenceTimeout
}

func (s *Session) getPeer(serverID string) *peer {
	if s.peers[serverID] == nil {
		s.peers[serverID] = &peer{}
	}
	return s.peers[serverID]
}

// send calls done with a reply whose status is wire.StatusOK, or with an error.
// It may call done before it returns.
func (s *Session) send(server cluster.Server, request *wire.Request, done func(*wire.Reply, error)) {
	peer, now := s.getPeer(server.ID), s.env.Now()
	finish := func(reply *wire.Reply, err error) {
		if err == nil {
			err = validateReply(request, reply)
		}
		if err != nil {
			reply, err = nil, fmt.Errorf("%s on server %s: %w", request.Kind, server.ID, err)
		}
		done(reply, err)
	}
	isThrottled := peer.isSilent(now) && peer.outstandingCount >= maxSilentOutstandingCount && request.Kind != wire.KindStatus
	if isThrottled || peer.outstandingCount >= maxOutstandingCount {
		finish(nil, errUnresponsive)
		return
	}
	if !peer.isWaiting {
		peer.isWaiting, peer.waitingSince = true, now
	}
	peer.outstandingCount++
	timeout := callTimeout
	if request.Kind == wire.KindStore || request.ValueChoice != wire.ValueNone {
		timeout = valueTimeout
	}
	s.env.Send(server, request, timeout, func(reply *wire.Reply, err error) {
		peer.outstandingCount--
		if err == nil {
			peer.isWaiting, peer.waitingSince = peer.outstandingCount > 0, s.env.Now()
		}
		finish(reply, err)
	})
}

func validateReply(request *wire.Request, reply *wire.Reply) error {
	if reply.Status != wire.StatusOK {
		return fmt.Errorf("status is %q", reply.Status)
	}
	switch request.Kind {
	case wire.KindExchange, wire.KindStatus, wire.KindList, wire.KindSummarize:
		if reply.Kind != request.Kind || reply.Control == nil {
			return fmt.Errorf("reply has kind %s or no body", reply.Kind)
		}
	}
	if request.Kind == wire.KindSummarize && len(reply.Control.Summaries) != len(request.Control.Partitions) {
		return fmt.Errorf("reply has %d summaries, expected %d", len(reply.Control.Summaries), len(request.Control.Partitions))
	}
	return nil
}

// call sends request and waits for a reply with wire.StatusOK.
func (s *Session) call(server cluster.Server, request *wire.Request) (reply *wire.Reply, err error) {
	signal := s.env.NewSignal()
	s.send(server, request, func(received *wire.Reply, failure error) {
		reply, err = received, failure
		signal.Notify()
	})
	waitUntil(s.env, signal, NoDeadline, func() bool { return reply != nil || err != nil })
	if reply == nil && err == nil {
		return nil, s.env.Err()
	}
	return reply, err
}

// fanOut is one request to each of several servers.
type fanOut struct {
	session *Session
	servers []cluster.Server
	// getRequest returns the request for servers[index], or nil to skip that server.
	getRequest func(index int) *wire.Request
	// handleReply receives each reply that arrives before run returns. On failure reply is nil.
	handleReply func(index int, reply *wire.Reply)
	// isComplete, if set, reports that no further reply can change the result.
	isComplete func() bool
	// isSufficient, if set, reports that the replies give a result which more replies may improve.
	// From then on run waits at most gracePeriod, and not for silent servers.
	isSufficient func() bool
	gracePeriod  time.Duration
}

// run sends the requests and returns once they have all ended, or earlier as the fields describe.
func (f fanOut) run() {
	env := f.session.env
	signal := env.NewSignal()
	isOutstanding, outstandingCount, hasReturned := make([]bool, len(f.servers)), 0, false
	for index, server := range f.servers {
		request := f.getRequest(index)
		if request == nil {
			continue
		}
		isOutstanding[index] = true
		outstandingCount++
		f.session.send(server, request, func(reply *wire.Reply, _ error) {
			if !hasReturned {
				isOutstanding[index] = false
				outstandingCount--
				f.handleReply(index, reply)
				signal.Notify()
			}
		})
	}
	deadline := NoDeadline
	for outstandingCount > 0 && env.Err() == nil && env.Now() < deadline && (f.isComplete == nil || !f.isComplete()) {
		if f.isSufficient != nil && f.isSufficient() {
			if f.areAllSilent(isOutstanding) {
				break
			}
			deadline = min(deadline, env.Now()+f.gracePeriod)
		}
		signal.Wait(deadline)
	}
	hasReturned = true
}

func (f fanOut) areAllSilent(isOutstanding []bool) bool {
	now := f.session.env.Now()
	for index, server := range f.servers {
		if isOutstanding[index] && !f.session.getPeer(server.ID).isSilent(now) {
			return false
		}
	}
	return true
}

// getMembers returns the group of partition, in member order.
func getMembers(clusterMap *cluster.Map, partition uint32) []cluster.Server {
	group := clusterMap.GetGroup(partition)
	members := make([]cluster.Server, len(group), len(group)+1)
	for member, index := range group {
		members[member] = clusterMap.Servers[index]
	}
	return members
}
