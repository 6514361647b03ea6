package commandlock

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/util/clock"
)

// ErrHeld means that a command was refused, because another one is unfinished.
var ErrHeld = errors.New("no record was written")

// pollInterval is the pause between the attempts of AcquireInTurn.
const pollInterval = 250 * time.Millisecond

// heldError is ErrHeld with the holder.
type heldError struct{ holder Holder }

func (e heldError) Error() string {
	return fmt.Sprintf("%v is unfinished, so %v; %s", e.holder, ErrHeld, Remedy)
}

func (heldError) Unwrap() error { return ErrHeld }

// Lock is the record, as one process has acquired it.
type Lock struct {
	*Guard
	id          string
	predecessor *Holder // nil if the record was free
}

// mayReplace reports whether h continues the work of holder. A recovery has stopped every
// earlier holder, which may need lost records, so the restore of those replaces any.
func (h Holder) mayReplace(holder Holder) bool {
	isRepetition := h.Kind == holder.Kind && h.Source == holder.Source
	return isRepetition || (h.Kind == KindRestore && holder.RecoveredEpoch < h.RecoveredEpoch)
}

// Acquire makes command the holder, unless a command of another kind or source is unfinished. It stops any
// other holder. Unless command has KindBindings, it also stops all imports.
func Acquire(ctx context.Context, store *bulk.StateStore, command Command) (*Lock, error) {
	l := &Lock{id: rand.Text()}
	own := Holder{Command: command, ID: l.id, Host: store.Identity.ID, StartedAt: time.Now().UTC()}
	err := updateState(ctx, store, func(state *State) error {
		own.FirstID = l.id
		own.RecoveredEpoch = getRecoveredEpoch(store.Cluster)
		switch holder := state.Holder; {
		case state.isHeldBy(l.id): // an earlier attempt had an unknown outcome
			return bulk.ErrUnchanged
		case holder == nil:
		case !own.mayReplace(*holder):
			return heldError{*holder}
		case holder.Command == command:
			own.FirstID = holder.FirstID
		}
		l.predecessor = state.Holder
		state.Holder = &own
		if command.Kind.blocksImports() {
			state.LastBlockerID = l.id
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	l.Guard = newGuard(store, func(state State) bool { return state.isHeldBy(l.id) })
	return l, nil
}

// AcquireInTurn is Acquire, and waits up to the timeout of store for a holder of the same
// kind. The operators of different sources do not know of each other's commands.
func AcquireInTurn(ctx context.Context, store *bulk.StateStore, command Command) (*Lock, error) {
	deadline := time.Now().Add(store.Options.GetTimeout())
	for isFirstAttempt := true; ; isFirstAttempt = false {
		lock, err := Acquire(ctx, store, command)
		held, isHeld := errors.AsType[heldError](err)
		if !isHeld || held.holder.Kind != command.Kind || time.Now().After(deadline) {
			return lock, err
		}
		if isFirstAttempt && store.Options.Progress != nil {
			fmt.Fprintf(store.Options.Progress, "waiting until %v has ended\n", held.holder)
		}
		if !clock.Sleep(ctx, pollInterval) {
			return nil, err
		}
	}
}

// updateRecord applies change with a conditional write. change gets the error of a damaged record, and may return
// bulk.ErrUnchanged. It must be idempotent, because a write with an unknown outcome is repeated.
func updateRecord(ctx context.Context, store *bulk.StateStore, change func(state *State, damage error) error) error {
	ctx, cancel := context.WithTimeout(ctx, store.Options.GetTimeout())
	defer cancel()
	for {
		current, err := store.Records.Read(ctx, Key)
		state, err := decodeState(current, err)
		if err == nil || errors.Is(err, ErrDamaged) {
			err = change(&state, err)
		}
		if errors.Is(err, bulk.ErrUnchanged) {
			return nil
		} else if err != nil {
			return err
		}
		_, err = store.Records.Replace(ctx, current.Version, state.encode(store.Identity.ID))
		isTemporary := errors.Is(err, register.ErrOutcomeUnknown) || errors.Is(err, register.ErrUnavailable)
		switch {
		case errors.Is(err, envelope.ErrUnknownKey):
			return fmt.Errorf("record %q: %s", Key, err.Error()) // It is no outage, and so must not match ErrUnavailable.
		case errors.Is(err, records.ErrConflict):
		case !isTemporary || !clock.Sleep(ctx, bulk.RetryDelay):
			return bulk.DescribeRecordError(Key, err)
		}
	}
}

// updateState is updateRecord for a change that refuses a damaged record.
func updateState(ctx context.Context, store *bulk.StateStore, change func(*State) error) error {
	return updateRecord(ctx, store, func(state *State, damage error) error {
		if damage != nil {
			return damage
		}
		return change(state)
	})
}

// replaceHolder does nothing unless the holder has id. It outlasts ctx, so that a signal leaves no needless holder.
func replaceHolder(ctx context.Context, store *bulk.StateStore, id string, next *Holder) error {
	err := updateState(context.WithoutCancel(ctx), store, func(state *State) error {
		if !state.isHeldBy(id) {
			return bulk.ErrUnchanged
		}
		state.Holder = next
		return nil
	})
	if err != nil {
		return fmt.Errorf(`the command may still count as unfinished; run it again, or run "maskstore abandon": %w`, err)
	}
	return nil
}

// ReleaseHolder frees the record if it still has holder, whose work another command has finished.
func ReleaseHolder(ctx context.Context, store *bulk.StateStore, holder Holder) error {
	return replaceHolder(ctx, store, holder.ID, nil)
}

// Release frees the record, unless another command has acquired it since.
func (l *Lock) Release(ctx context.Context) error { return replaceHolder(ctx, l.store, l.id, nil) }

// Cancel returns the record to the previous holder, if any, because the command was refused.
func (l *Lock) Cancel(ctx context.Context) error {
	return replaceHolder(ctx, l.store, l.id, l.predecessor)
}

// Finish ends a command whose result is commandErr, and returns that with any further error.
// A command that has failed after its first write stays the holder.
func (l *Lock) Finish(ctx context.Context, commandErr error) error {
	switch {
	case commandErr == nil:
		return l.Release(ctx)
	case errors.Is(commandErr, ErrLost):
		return commandErr
	case !l.hasWritten.Load():
		return errors.Join(commandErr, l.Cancel(ctx))
	}
	return fmt.Errorf("%w\nImports and other bulk commands are refused until you run this one again, or \"maskstore abandon\"", commandErr)
}

// Abandon frees the record, even if it is damaged, and so stops its holder. It returns that holder, and whether it has written.
func Abandon(ctx context.Context, store *bulk.StateStore) (holder *Holder, isChanged bool, err error) {
	err = updateRecord(records.WithSuspendedPartitions(ctx), store, func(state *State, damage error) error {
		switch {
		case damage != nil:
			state.LastBlockerID = rand.Text() // The record may have shown a blocker.
		case state.Holder == nil:
			return bulk.ErrUnchanged
		}
		holder = state.Holder
		isChanged = true
		state.Holder = nil
		return nil
	})
	return holder, isChanged, err
}
