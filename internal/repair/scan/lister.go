package scan

import (
	"context"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
)

// ListerNetwork is the part of coordinator.Coordinator that a Lister uses.
type ListerNetwork interface {
	remote.Network
	// ConfirmMap returns once the map is known to be recent, so that no retired server has a vote.
	ConfirmMap(ctx context.Context) error
}

// Lister lists records by vote. It needs the repair or admin role, and is safe for concurrent use.
type Lister struct {
	ctx        context.Context
	network    ListerNetwork
	env        *remote.LiveEnvironment
	replicator *Replicator
}

// NewLister returns a Lister that works until ctx ends or Close is called.
func NewLister(ctx context.Context, network ListerNetwork, store *cluster.Store) *Lister {
	env := remote.NewLiveEnvironment(ctx, network, store)
	return &Lister{ctx: ctx, network: network, env: env, replicator: NewReplicator(env)}
}

// Close releases the Lister's goroutines.
func (l *Lister) Close() { l.env.Close() }

// ListPartition returns, in ascending order, every record of partition that may have a completed write.
// A read of one of them may still find no record. Every error wraps register.ErrUnavailable.
func (l *Lister) ListPartition(partition uint32, timeout time.Duration) (records []wire.RecordID, err error) {
	ctx, cancel := context.WithTimeout(l.ctx, timeout)
	defer cancel()
	if err = l.network.ConfirmMap(ctx); err == nil {
		l.env.RunTask(func() { records, err = l.replicator.ListPartition(partition, timeout) })
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", register.ErrUnavailable, err)
	}
	return records, nil
}
