package commandlock

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"pickett.example/maskstore/internal/clinical/bulk"
)

// ErrLost means that a command may write no more, because of another command or a recovery.
var ErrLost = errors.New("this command has been stopped")

// Guard decides before each write of one process whether its command may still write. It is safe for concurrent use.
type Guard struct {
	store          *bulk.StateStore // its writes have no guard
	recoveredEpoch uint64
	isAllowed      func(State) bool

	hasWritten atomic.Bool
	readCount  atomic.Int64  // of the reads that have begun
	turn       chan struct{} // has an element while a caller reads or uses lastPassedRead
	// lastPassedRead is the value of readCount for the last read whose State was allowed.
	lastPassedRead int64
}

// newGuard must follow a read, which has updated the map.
func newGuard(store *bulk.StateStore, isAllowed func(State) bool) *Guard {
	return &Guard{store: store, recoveredEpoch: getRecoveredEpoch(store.Cluster), isAllowed: isAllowed, turn: make(chan struct{}, 1)}
}

func getRecoveredEpoch(c *bulk.Cluster) uint64 {
	if c.Store == nil {
		return 0
	}
	return c.Store.Map().Recovery.RecoveredEpoch
}

// NewCluster returns a copy of the guard's cluster whose writes all call CheckWrite.
func (g *Guard) NewCluster() *bulk.Cluster { return g.store.GuardWrites(g.CheckWrite) }

// CheckWrite is a records.WriteRequest.Guard. Concurrent calls share a read, but only one that began after each of them.
// So a write that passes has had its Prepare before the next holder began, and any ballot of that holder decides it.
func (g *Guard) CheckWrite(ctx context.Context) error {
	firstUsableRead := g.readCount.Load() + 1
	select {
	case g.turn <- struct{}{}:
		defer func() { <-g.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if g.lastPassedRead >= firstUsableRead {
		return nil
	}
	readNumber := g.readCount.Add(1)
	state, err := ReadState(ctx, g.store.Records)
	switch {
	case err != nil:
		return err
	case getRecoveredEpoch(g.store.Cluster) != g.recoveredEpoch: // The record may have returned to an older value.
		return fmt.Errorf("%w by a recovery; run it again once the cluster has recovered", ErrLost)
	case g.isAllowed(state):
		g.lastPassedRead = readNumber
		g.hasWritten.Store(true)
		return nil
	case state.Holder != nil:
		return fmt.Errorf("%w, because %v is unfinished; run this one again when that has ended", ErrLost, state.Holder)
	}
	return fmt.Errorf(`%w by another bulk command or by "maskstore abandon"; run it again`, ErrLost)
}

// ReadStateWithTimeout is ReadState within the timeout of store.
func ReadStateWithTimeout(ctx context.Context, store *bulk.StateStore) (State, error) {
	ctx, cancel := context.WithTimeout(ctx, store.Options.GetTimeout())
	defer cancel()
	return ReadState(ctx, store.Records)
}

// BeginImport refuses an import while a restore, an erasure or a revert is unfinished. Its Guard fails once one has
// begun. The result also has the record's Holder, which may be nil.
func BeginImport(ctx context.Context, store *bulk.StateStore) (*Guard, *Holder, error) {
	initial, err := ReadStateWithTimeout(ctx, store)
	if err != nil {
		return nil, nil, err
	}
	if initial.BlocksImports() {
		return nil, nil, heldError{*initial.Holder}
	}
	return newGuard(store, func(state State) bool { return !state.HasBlockedImportsSince(initial) }), initial.Holder, nil
}

// JoinCommand returns the Guard of a process that helps the holder, and whether that has command.
// The Guard accepts a repetition of the holder, and allows nothing if the holder has another command.
func JoinCommand(ctx context.Context, store *bulk.StateStore, command Command) (guard *Guard, isHeld bool, err error) {
	initial, err := ReadStateWithTimeout(ctx, store)
	isHeld = initial.Holder != nil && initial.Holder.Command == command
	return newGuard(store, func(state State) bool {
		return isHeld && state.Holder != nil && state.Holder.FirstID == initial.Holder.FirstID
	}), isHeld, err
}
