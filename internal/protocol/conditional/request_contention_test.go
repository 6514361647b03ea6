package conditional

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestChainStaysClosedAfterAnAbandonedPromise(t *testing.T) {
	env := &atomicRegisters{values: map[wire.RecordID]register.ReadResult{}}
	base := env.writeChain(t, 1, 0)
	env.writeChain(t, 1+pairCount, 0)
	env.failingWrite = env.writeCount + 2 // the write after the promise
	if _, err := Update(env, wire.RecordID{}, func(register.ReadResult, wire.Version) ([]byte, error) { return []byte("value"), nil }); err == nil {
		t.Fatal("Update succeeded, expected it to fail after its promise")
	}
	requireNoRequest(t, env, base)
	expectedWriteCount := env.writeCount
	requireNoRequest(t, env, base)
	if env.writeCount != expectedWriteCount {
		t.Errorf("the second lookup made %d writes, expected none", env.writeCount-expectedWriteCount)
	}
}

func TestMarkerClosesAChainBehindALaterPromise(t *testing.T) {
	env := &atomicRegisters{values: map[wire.RecordID]register.ReadResult{}}
	base := env.writeChain(t, 1, 0)
	env.writeChain(t, 1+pairCount, 1)
	env.failingWrite = env.writeCount + 2 // the write after the promise
	_, _ = Update(env, wire.RecordID{}, formatSuccessor)
	if requireNoRequest(t, env, base); env.writeCount != env.failingWrite {
		t.Errorf("the lookup made %d writes, expected none", env.writeCount-env.failingWrite)
	}
}

// remoteRegisters is atomicRegisters for concurrent callers, with a delay of roundTrip for each read and write.
type remoteRegisters struct {
	*atomicRegisters
	roundTrip time.Duration
	deadline  time.Time
	mutex     sync.Mutex
}

func (r *remoteRegisters) Read(id wire.RecordID, options register.ReadOptions) (register.ReadResult, error) {
	time.Sleep(r.roundTrip)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.atomicRegisters.Read(id, options)
}

func (r *remoteRegisters) Write(id wire.RecordID, options register.WriteOptions) (register.WriteResult, error) {
	time.Sleep(r.roundTrip)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.atomicRegisters.Write(id, options)
}

func (r *remoteRegisters) StartWrite(id wire.RecordID, options register.WriteOptions) {
	_, _ = r.Write(id, options)
}

func (r *remoteRegisters) Sleep(duration time.Duration) error {
	if time.Sleep(duration); time.Now().After(r.deadline) {
		return context.DeadlineExceeded
	}
	return nil
}

func (*remoteRegisters) Now() time.Time { return time.Now() }

// Random depends only on synctest's clock, so that every run has the same schedule.
func (*remoteRegisters) Random() uint64 {
	return rand.NewPCG(uint64(time.Now().UnixNano()), 0).Uint64()
}

func TestStaggeredLookupsShareABallot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxDuration = 2 * time.Second
		registers := &atomicRegisters{values: map[wire.RecordID]register.ReadResult{}}
		base := registers.writeChain(t, 1, 0)
		registers.writeChain(t, 2, 0)
		env := &remoteRegisters{atomicRegisters: registers, roundTrip: 20 * time.Millisecond, deadline: time.Now().Add(time.Minute)}
		durations := make([]time.Duration, 200)
		var lookups sync.WaitGroup
		for index := range durations {
			lookups.Go(func() {
				startedAt := time.Now()
				requireNoRequest(t, env, base)
				durations[index] = time.Since(startedAt)
			})
			time.Sleep(10*time.Millisecond + time.Microsecond) // No two callers' steps coincide.
		}
		lookups.Wait()
		if slowest := slices.Max(durations); slowest > maxDuration {
			t.Errorf("the slowest lookup took %v, expected at most %v", slowest, maxDuration)
		}
	})
}
