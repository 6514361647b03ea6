package provision

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/atomicfile"
	"pickett.example/maskstore/internal/util/clock"
)

const activationRetryInterval = 100 * time.Millisecond

// activation is one run of Issuer.Activate.
type activation struct {
	*Issuer
	credentials *pki.Credentials
	client      *coordinator.Coordinator
}

// Activate puts a new cluster into service, and reports whether this call did so. It waits until ctx
// ends for every server and repair agent to answer. It may be interrupted and repeated at any time.
//
// Servers refuse record requests in epoch 0, so declaring them complete in that epoch loses nothing. Only then
// is epoch 1 signed. Any host that has a later map than epoch 0 therefore proves that records may exist, and
// Activate then declares no server complete. A Byzantine server can hide only its own copy of that proof.
func (i *Issuer) Activate(ctx context.Context) (isNew bool, err error) {
	a := activation{Issuer: i}
	if a.credentials, a.client, err = i.connect(ctx); err != nil {
		return false, err
	}
	defer a.client.Close()
	if err := a.retryDeclaration(ctx); err != nil {
		return false, err
	}
	if isNew = !i.store.Map().IsActivated(); isNew {
		if err := a.signFirstEpoch(); err != nil {
			return false, err
		}
	}
	a.sendMap(ctx)
	// The local client and gateway share this file.
	return isNew, atomicfile.Write(i.admin.MapFile, i.store.Map().Signed(), publicFileMode)
}

// sendMap ignores failures, because the repair agents and the servers pass the map on to each other.
func (a activation) sendMap(ctx context.Context) {
	_ = ExchangeWithAgents(ctx, a.credentials, a.store, a.admin.RepairAgents)
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	_ = forEachHost(a.store.Map().Servers, func(_ int, server cluster.Server) error {
		_, err := a.client.Exchange(ctx, server)
		return err
	})
}

// retryDeclaration returns nil once every server is complete in epoch 0, or the store has a later map.
func (a activation) retryDeclaration(ctx context.Context) error {
	var lastErr error
	for !a.store.Map().IsActivated() {
		err := a.declareServersComplete(ctx)
		if err == nil {
			return nil
		}
		if lastErr == nil || ctx.Err() == nil { // An attempt that ctx cut short blames every host.
			lastErr = err
		}
		if !clock.Sleep(ctx, activationRetryInterval) {
			return fmt.Errorf("%w: activation needs every server and repair agent to be running, and the servers to be empty:\n%w", register.ErrUnavailable, lastErr)
		}
	}
	return nil
}

// declareServersComplete does nothing if any host has the map of an activated cluster. Each request names the
// boot ID from the check, so a delayed one cannot affect a server that has since lost its disk.
func (a activation) declareServersComplete(ctx context.Context) error {
	initial := a.store.Map()
	bootIDs := make([]uint64, len(initial.Servers))
	err := ExchangeWithAgents(ctx, a.credentials, a.store, a.admin.RepairAgents)
	err = errors.Join(err, forEachHost(initial.Servers, func(index int, server cluster.Server) (err error) {
		bootIDs[index], err = a.checkServerIsEmpty(ctx, server)
		return err
	}))
	if a.store.Map().IsActivated() {
		return nil
	} else if err != nil {
		return err
	}
	return forEachHost(initial.Servers, func(index int, server cluster.Server) error {
		control := &wire.ControlRequest{BootID: bootIDs[index], Partitions: initial.GetPartitionsOf(server.ID)}
		_, err := callServer(ctx, a.client, server, &wire.Request{Kind: wire.KindActivate, Map: initial.ID(), Control: control})
		if err == nil && initial.RequiresRelease8() { // No server can have lost a vote yet.
			vote := &wire.VoteRequest{RejoiningBootID: bootIDs[index]}
			_, err = callServer(ctx, a.client, server, &wire.Request{Kind: wire.KindVote, Map: initial.ID(), Vote: vote})
		}
		return err
	})
}

// checkServerIsEmpty also installs the server's map. A server that has lost only its metadata still has records.
func (a activation) checkServerIsEmpty(ctx context.Context, server cluster.Server) (bootID uint64, err error) {
	exchanged, err := a.client.Exchange(ctx, server)
	if err != nil {
		return 0, err
	}
	reply, err := callServer(ctx, a.client, server, &wire.Request{Kind: wire.KindStatus})
	if err == nil && reply.Control.Server.RecordCount > 0 {
		err = fmt.Errorf("record count is %d, expected 0 in a new cluster", reply.Control.Server.RecordCount)
	}
	return exchanged.Control.BootID, err
}

func (a activation) signFirstEpoch() error {
	initial := a.store.Map()
	spec := initial.NewSuccessor(initial.Servers, nil)
	spec.ActivationID = rand.Text()
	first, err := cluster.SignMap(spec, a.authority.Key())
	if err != nil {
		return err
	}
	return a.store.PublishMap(first)
}
