package engine

import (
	"errors"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/distribution"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
)

const (
	// minExchangeInterval limits the exchanges that one server's refusals can cause.
	minExchangeInterval = 100 * time.Millisecond
	// invalidExchangeInterval follows a document that did not verify, which may have been megabytes long.
	invalidExchangeInterval = 10 * time.Second
)

// Exchange brings whichever of this client and the server is behind up to the other's signed map and revocation
// list. It calls done once, with an error or the server's last reply, whose Map and RevocationVersion are durable there.
// The caller saves the store. isNeeded is that of Call.
func (e *Engine) Exchange(description cluster.Server, isNeeded func() bool, done func(*wire.Reply, error)) {
	e.RunExchange(description, rpc.StallTime, false, isNeeded, done)
}

// PollServer is an Exchange that no operation waits for, so a silent server causes no reachability check.
// Its repetitions outlast a round trip, because only a repetition moves an oversize reply to a connection.
func (e *Engine) PollServer(description cluster.Server, done func(*wire.Reply, error)) {
	duration := rpc.StallTime + 2*e.GetPeer(description).Health().GetTimeout()
	endsAt := e.options.Clock.Now() + duration
	e.RunExchange(description, duration, false, func() bool { return e.options.Clock.Now() < endsAt }, done)
}

// RunExchange is an Exchange that counts as stalled after stallTime. hasReplies is that of rpc.Repetition.
func (e *Engine) RunExchange(description cluster.Server, stallTime time.Duration, hasReplies bool, isNeeded func() bool, done func(*wire.Reply, error)) {
	request, _ := distribution.NewRequest(e.options.Store, nil)
	e.startExchange(description, request, stallTime, hasReplies, isNeeded, done)
}

// RunExchangeWithoutDownload is RunExchange, except that a server with a newer revocation list only states its version.
func (e *Engine) RunExchangeWithoutDownload(description cluster.Server, hasReplies bool, isNeeded func() bool, done func(*wire.Reply, error)) {
	request, _ := distribution.NewMapRequest(e.options.Store, nil)
	e.startExchange(description, request, rpc.StallTime, hasReplies, isNeeded, done)
}

func (e *Engine) startExchange(
	description cluster.Server, request *wire.Request, stallTime time.Duration, hasReplies bool, isNeeded func() bool, done func(*wire.Reply, error),
) {
	send := func(request *wire.Request, done func(*wire.Reply, error)) {
		e.callWithStallTime(description, request, stallTime, hasReplies, isNeeded, convertRefusal(done))
	}
	request.Control.Accusations = e.takeAccusations()
	send(request, func(reply *wire.Reply, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		e.options.Go(func() {
			hasChanged, err := distribution.InstallUpdatesInMemory(e.options.Store, reply.Control)
			if hasChanged && len(reply.Control.SignedMap) > 0 {
				e.options.Logger.Info("installed cluster map", "epoch", e.options.Store.Map().Epoch)
			}
			if err != nil {
				done(nil, err)
			} else if updates, hasUpdates := distribution.NewRequest(e.options.Store, reply); hasUpdates {
				send(updates, done)
			} else {
				done(reply, nil)
			}
		})
	})
}

// convertRefusal returns a callback for an Exchange that passes a refusal to done as an error.
func convertRefusal(done func(*wire.Reply, error)) func(*wire.Reply, error) {
	return func(reply *wire.Reply, err error) {
		if err == nil && reply.Status != wire.StatusOK {
			reply, err = nil, fmt.Errorf("map exchange refused: %v", reply.Status)
		}
		done(reply, err)
	}
}

// exchangeMaps starts an exchange with one of the members that have refused the operation's map, and
// returns when to call it again, or 0. The client as a whole asks one server at a time, and the next
// after the first one's timeout. Up to b refusals may be lies, so they count only once the operation retries.
func (x *execution) exchangeMaps(now time.Duration) (nextAt time.Duration) {
	e, j := x.engine, x.job.Load()
	if !x.hasRetried && !x.isMapRefused() {
		return 0
	}
	for _, member := range x.order {
		s := x.members[member]
		if !(x.wrongMap &^ x.askedForMap).Contains(int(member)) || int64(now) < s.nextExchangeAt.Load() {
			continue
		}
		if claimInterval(&e.nextExchangeAt, now, min(s.peer.Health().GetTimeout(), rpc.StallTime)) {
			x.askedForMap.Add(int(member))
			s.nextExchangeAt.Store(int64(now + DefaultTimeout))
			e.options.Go(func() { e.exchangeForJob(s, j) })
		}
		return time.Duration(e.nextExchangeAt.Load())
	}
	return 0
}

// isMapRefused reports whether a correct member has another map.
func (x *execution) isMapRefused() bool { return x.wrongMap.Len() > x.view.clusterMap.Faults }

func (e *Engine) exchangeForJob(s *server, j *job) {
	previous := e.options.Store.Map()
	isNeeded := func() bool { return e.options.Store.Map() == previous }
	e.Exchange(s.Server, isNeeded, func(_ *wire.Reply, err error) {
		interval := minExchangeInterval
		if errors.Is(err, distribution.ErrInvalidUpdate) {
			interval = invalidExchangeInterval
		}
		s.nextExchangeAt.Store(int64(e.options.Clock.Now() + interval))
		if err != nil {
			e.options.Logger.Debug("map exchange failed", "server", s.ID, "error", err)
		} else {
			j.handleExchange()
		}
	})
}
