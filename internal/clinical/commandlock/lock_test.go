package commandlock

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/bulk/bulktest"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

var (
	requireNoError = bulktest.RequireNoError

	restoreCommand = Command{Kind: KindRestore, Backup: "monday"}
	northCommand   = Command{Kind: KindBindings, Source: "north"}
	allCommands    = []Command{
		restoreCommand, {Kind: KindRestore, Backup: "tuesday"}, {Kind: KindErase}, {Kind: KindRevert},
		northCommand, {Kind: KindBindings, Source: "south"},
	}
)

type testCluster struct {
	*bulktest.Fixture
	store *bulk.StateStore
	t     *testing.T
}

func newTestCluster(t *testing.T) testCluster {
	fixture := bulktest.NewNamedCluster(t, "own")
	return testCluster{fixture, &bulk.StateStore{Cluster: fixture.Connection}, t}
}

func (c testCluster) acquireLock(command Command) *Lock {
	c.t.Helper()
	lock, err := Acquire(c.t.Context(), c.store, command)
	requireNoError(c.t, err)
	return lock
}

// checkWrites tries each kind of write through guard.
func (c testCluster) checkWrites(guard *Guard, isAllowed bool) {
	c.t.Helper()
	ctx, store, plaintext := c.t.Context(), guard.NewCluster().Records, envelope.Plaintext{Key: "key"}
	getVersion := func() wire.Version { return c.Memory.Records[plaintext.Key].Version }
	initial := getVersion()
	_, replaceErr := store.Replace(ctx, getVersion(), plaintext)
	_, restoreErr := store.RestoreValue(ctx, getVersion(), records.RestoredValue{Plaintext: plaintext})
	_, updateErr := store.Update(ctx, plaintext.Key, func(records.Record) (envelope.Plaintext, error) { return plaintext, nil })
	for _, err := range []error{replaceErr, restoreErr, updateErr} {
		if (err == nil) != isAllowed || (getVersion() != initial) != isAllowed {
			c.t.Fatalf("a write returned %v and left the version %v, expected isAllowed = %t", err, getVersion(), isAllowed)
		}
	}
}

func TestOnlyOneCommandMayWrite(t *testing.T) {
	for _, first := range allCommands {
		for _, second := range allCommands {
			c := newTestCluster(t)
			holder := c.acquireLock(first)
			successor, err := Acquire(t.Context(), c.store, second)
			isRepetition := first.Kind == second.Kind && first.Source == second.Source
			if errors.Is(err, ErrHeld) == isRepetition {
				t.Fatalf("%+v after %+v: error = %v, expected ErrHeld unless it is a repetition", second, first, err)
			}
			c.checkWrites(holder.Guard, !isRepetition)
			requireNoError(t, holder.Release(t.Context()))
			if !isRepetition {
				successor = c.acquireLock(second)
			}
			c.checkWrites(successor.Guard, true)
			c.checkWrites(holder.Guard, false)
		}
	}
}

func TestSourcesWaitForEachOtherUntilTheTimeout(t *testing.T) {
	for _, duration := range []time.Duration{bulk.DefaultTimeout / 2, 2 * bulk.DefaultTimeout} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			holder := c.acquireLock(northCommand)
			timer := time.AfterFunc(duration, func() { _ = holder.Release(t.Context()) })
			defer timer.Stop()
			_, err := AcquireInTurn(t.Context(), c.store, Command{Kind: KindBindings, Source: "south"})
			if (err == nil) != (duration < bulk.DefaultTimeout) {
				t.Errorf("beside a command of %v, error = %v; expected one only after the timeout", duration, err)
			}
		})
	}
}

func TestImportStopsOnceACommandForAllSourcesHasBegun(t *testing.T) {
	for _, command := range allCommands {
		c := newTestCluster(t)
		running, _, err := BeginImport(t.Context(), c.store)
		requireNoError(t, err)
		lock, isAllowed := c.acquireLock(command), command.Kind == KindBindings
		if _, _, err := BeginImport(t.Context(), c.store); errors.Is(err, ErrHeld) == isAllowed {
			t.Errorf("an import beside %+v: error = %v, expected isAllowed = %t", command, err, isAllowed)
		}
		requireNoError(t, lock.Release(t.Context()))
		c.checkWrites(running, isAllowed)
	}
}

func TestFailedCommandStaysTheHolderOnlyAfterAWrite(t *testing.T) {
	c := newTestCluster(t)
	_ = c.acquireLock(restoreCommand).Finish(t.Context(), bulktest.ErrKilled)
	lock := c.acquireLock(Command{Kind: KindRevert})
	c.checkWrites(lock.Guard, true)
	_ = lock.Finish(t.Context(), bulktest.ErrKilled)
	_ = c.acquireLock(Command{Kind: KindRevert}).Finish(t.Context(), bulktest.ErrKilled)
	if _, err := Acquire(t.Context(), c.store, restoreCommand); !errors.Is(err, ErrHeld) {
		t.Errorf("error = %v, expected ErrHeld", err)
	}
}

func TestAcquisitionWithAnUnknownOutcomeIsNotItsOwnPredecessor(t *testing.T) {
	c := newTestCluster(t)
	c.Memory.InterceptWrite = func(_ string, write func() error) error {
		return errors.Join(write(), register.ErrOutcomeUnknown)
	}
	requireNoError(t, c.acquireLock(restoreCommand).Cancel(t.Context()))
	c.acquireLock(northCommand)
}

func TestRecoveryStopsTheHolderAndAdmitsARestore(t *testing.T) {
	c := newTestCluster(t)
	lock := c.acquireLock(northCommand)
	c.SetRecovery(records.Record{}, true)
	c.checkWrites(lock.Guard, false)
	c.checkWrites(c.acquireLock(restoreCommand).Guard, true)
}

func TestPartFollowsRepetitionsOfItsRestore(t *testing.T) {
	c := newTestCluster(t)
	c.acquireLock(restoreCommand)
	part, _, err := JoinCommand(t.Context(), c.store, restoreCommand)
	requireNoError(t, err)
	c.acquireLock(restoreCommand)
	c.checkWrites(part, true)
	_, _, err = Abandon(t.Context(), c.store)
	requireNoError(t, err)
	c.checkWrites(part, false)
	c.acquireLock(restoreCommand)
	c.checkWrites(part, false)
}

func TestAbandonReplacesADamagedRecord(t *testing.T) {
	for _, value := range []string{"text", `{"format":2}`} {
		c := newTestCluster(t)
		running, _, err := BeginImport(t.Context(), c.store)
		requireNoError(t, err)
		c.Memory.EditValue(Key, true, func([]byte) []byte { return []byte(value) })
		if _, err := Acquire(t.Context(), c.store, restoreCommand); !errors.Is(err, ErrDamaged) {
			t.Errorf("error = %v, expected ErrDamaged", err)
		}
		_, _, err = Abandon(t.Context(), c.store)
		requireNoError(t, err)
		c.checkWrites(running, false)
		c.acquireLock(northCommand)
	}
}

func TestFirstFormatIsRead(t *testing.T) {
	c := newTestCluster(t)
	c.Memory.EditValue(Key, true, func([]byte) []byte {
		return []byte(`{"format":1,"holder":{"kind":"bindings","source":"north","id":"A","first_id":"A","host":"admin",` +
			`"started_at":"2027-01-10T05:00:00Z","recovered_epoch":0},"last_blocker_id":"B"}`)
	})
	state, err := ReadState(t.Context(), c.Memory)
	requireNoError(t, err)
	const expected = `an undo, unbind or confirmation of source "north", which "admin" started at 2027-01-10T05:00:00Z,`
	if !state.isHeldBy("A") || state.LastBlockerID != "B" || state.Holder.String() != expected {
		t.Errorf("state = %+v, expected the holder %s", state, expected)
	}
}

// delayedStore returns the result of each read only when the test sends to replies.
type delayedStore struct {
	*bulktest.MemoryStore
	replies chan struct{}
}

func (s delayedStore) Read(ctx context.Context, key string) (records.Record, error) {
	record, err := s.MemoryStore.Read(ctx, key)
	<-s.replies
	return record, err
}

func TestGuardsShareOnlyAReadThatBeganAfterThem(t *testing.T) {
	for _, isAbandoned := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			lock, delayed := c.acquireLock(restoreCommand), delayedStore{c.Memory, make(chan struct{})}
			lock.store = &bulk.StateStore{Cluster: &bulk.Cluster{Records: delayed}}
			var writes sync.WaitGroup
			writes.Go(func() { _ = lock.CheckWrite(t.Context()) })
			synctest.Wait()
			if isAbandoned {
				_, _, err := Abandon(t.Context(), c.store)
				requireNoError(t, err)
			}
			for range 8 {
				writes.Go(func() {
					if err := lock.CheckWrite(t.Context()); errors.Is(err, ErrLost) != isAbandoned {
						t.Errorf("error = %v, expected ErrLost only if isAbandoned (%t)", err, isAbandoned)
					}
				})
			}
			synctest.Wait()
			close(delayed.replies)
			writes.Wait()
			if count := lock.readCount.Load(); !isAbandoned && count != 2 {
				t.Errorf("readCount = %d, expected 2", count)
			}
		})
	}
}
