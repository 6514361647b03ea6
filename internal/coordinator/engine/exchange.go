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

var errInvalidDocument = errors.New("server sent an unusable map or revocation list")

// Exchange brings whichever of this client and the server is behind up to the other's signed map and revocation
// list. It calls done once, with an error or the server's last reply, whose Map and RevocationVersion are durable there.
func (e *Engine) Exchange(description cluster.Server, done func(*wire.Reply, error)) {
	e.sendExchange(description, &wire.ControlRequest{}, func(reply *wire.Reply, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		e.options.Go(func() {
			if err := e.install(reply.Control); err != nil {
				done(nil, fmt.Errorf("%w: %w", errInvalidDocument, err))
			} else if updates := e.selectUpdates(reply); updates != nil {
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
		if errors.Is(err, errInvalidDocument) {
			interval = invalidExchangeInterval
		}
		if s.nextExchangeAt.Store(int64(e.options.Clock.Now() + interval)); err != nil {
			e.options.Logger.Debug("map exchange failed", "server", s.ID, "error", err)
		}
	})
}

func (e *Engine) sendExchange(description cluster.Server, control *wire.ControlRequest, done func(*wire.Reply, error)) {
	control.RevocationVersion = e.options.Store.Revocations().GetVersion()
	e.Call(description, &wire.Request{Kind: wire.KindExchange, Map: e.options.Store.Map().ID(), Control: control}, func(reply *wire.Reply, err error) {
		if err == nil && reply.Status != wire.StatusOK {
			reply, err = nil, fmt.Errorf("map exchange refused: %v", reply.Status)
		}
		done(reply, err)
	})
}

// selectUpdates returns the documents that the sender of reply lacks, or nil.
func (e *Engine) selectUpdates(reply *wire.Reply) *wire.ControlRequest {
	var updates wire.ControlRequest
	if clusterMap := e.options.Store.Map(); reply.Map.Epoch < clusterMap.Epoch {
		updates.SignedMap = clusterMap.Signed()
	}
	if revocations := e.options.Store.Revocations(); reply.Control.RevocationVersion < revocations.GetVersion() {
		updates.SignedRevocations = revocations.Signed()
	}
	if updates.SignedMap == nil && updates.SignedRevocations == nil {
		return nil
	}
	return &updates
}

// install verifies and persists the signed documents in a reply.
func (e *Engine) install(control *wire.ControlReply) (err error) {
	store := e.options.Store
	if len(control.SignedMap) > 0 {
		var isNew bool
		if isNew, err = store.InstallMap(control.SignedMap); isNew {
			e.options.Logger.Info("installed cluster map", "epoch", store.Map().Epoch)
		}
	}
	if len(control.SignedRevocations) > 0 && (err == nil || errors.Is(err, cluster.ErrNotPersisted)) {
		_, err = store.InstallRevocations(control.SignedRevocations)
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
