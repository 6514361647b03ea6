package engine

import (
	"errors"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// minExchangeInterval limits the exchanges that one server's refusals can cause.
	minExchangeInterval = 100 * time.Millisecond
	// invalidExchangeInterval follows a document that did not verify, which may have been megabytes long.
	invalidExchangeInterval = 10 * time.Second
)

// Exchange brings whichever of this client and the server is behind up to the other's signed map and revocation
// list. It calls done once, with an error or the server's last reply, whose Map and RevocationVersion are durable there.
func (e *Engine) Exchange(description cluster.Server, done func(*wire.Reply, error)) {
	request, _ := e.options.Store.NewExchangeRequest(nil)
	request.Control.Accusations = e.takeAccusations()
	e.sendExchange(description, request, func(reply *wire.Reply, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		e.options.Go(func() {
			if err := e.install(reply); err != nil {
				done(nil, err)
			} else if updates, hasUpdates := e.options.Store.NewExchangeRequest(reply); hasUpdates {
				e.sendExchange(description, updates, done)
			} else {
				done(reply, nil)
			}
		})
	})
}

// RequestExchange starts an Exchange, unless one with that server is in progress or has just ended.
func (e *Engine) RequestExchange(description cluster.Server) {
	s := e.getServer(description)
	if !claimInterval(&s.nextExchangeAt, e.options.Clock.Now(), DefaultTimeout) {
		return
	}
	e.Exchange(description, func(_ *wire.Reply, err error) {
		interval := minExchangeInterval
		if errors.Is(err, cluster.ErrInvalidUpdate) {
			interval = invalidExchangeInterval
		}
		if s.nextExchangeAt.Store(int64(e.options.Clock.Now() + interval)); err != nil {
			e.options.Logger.Debug("map exchange failed", "server", s.ID, "error", err)
		}
	})
}

func (e *Engine) sendExchange(description cluster.Server, request *wire.Request, done func(*wire.Reply, error)) {
	e.Call(description, request, func(reply *wire.Reply, err error) {
		if err == nil && reply.Status != wire.StatusOK {
			reply, err = nil, fmt.Errorf("map exchange refused: %v", reply.Status)
		}
		done(reply, err)
	})
}

// install verifies and persists the signed documents in a reply.
func (e *Engine) install(reply *wire.Reply) error {
	store := e.options.Store
	previousEpoch := store.Map().Epoch
	err := store.InstallUpdates(reply)
	if epoch := store.Map().Epoch; epoch != previousEpoch && e.loggedEpoch.Swap(epoch) != epoch {
		e.options.Logger.Info("installed cluster map", "epoch", epoch)
	}
	if len(reply.Control.SignedRevocations) > 0 {
		e.DisconnectRevokedServers()
	}
	if errors.Is(err, cluster.ErrNotPersisted) {
		e.options.Logger.Warn("cluster state is in effect but not on disk", "error", err)
		return nil
	}
	return err
}

// DisconnectRevokedServers closes the connections to servers whose certificate is revoked.
func (e *Engine) DisconnectRevokedServers() {
	for _, s := range e.listServers() {
		if identity, isConnected := s.peer.Identity(); isConnected && e.options.Store.IsRevoked(identity) {
			s.peer.Disconnect()
		}
	}
}
