package conditional

import (
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// atomicRegisters is an Environment whose write number failingWrite fails.
type atomicRegisters struct {
	values                   map[wire.RecordID]register.ReadResult
	writeCount, failingWrite int
}

func (r *atomicRegisters) Read(id wire.RecordID, _ register.ReadOptions) (register.ReadResult, error) {
	return r.values[id], nil
}

func (r *atomicRegisters) Write(id wire.RecordID, options register.WriteOptions) (register.WriteResult, error) {
	if r.writeCount++; r.writeCount == r.failingWrite {
		return register.WriteResult{}, register.ErrOutcomeUnknown
	}
	isSuperseded := options.Version.Less(r.values[id].Version)
	if !isSuperseded {
		r.values[id] = register.ReadResult{Version: options.Version, Value: options.Value}
	}
	return register.WriteResult{Version: options.Version, IsSuperseded: isSuperseded}, nil
}

func (r *atomicRegisters) StartWrite(id wire.RecordID, options register.WriteOptions) {
	_, _ = r.Write(id, options)
}
func (*atomicRegisters) Sleep(time.Duration) error { return nil }
func (*atomicRegisters) Now() time.Time            { return time.Unix(1, 0) }
func (r *atomicRegisters) Random() uint64          { return uint64(r.writeCount) }

// The first copy of a request fails at each of its four writes in turn, and then another caller updates the record.
func TestRequestIsFoundByItsTag(t *testing.T) {
	const requestID, otherID = 1 << 40, 1 << 50
	var record wire.RecordID
	change := func(register.ReadResult, wire.Version) ([]byte, error) { return []byte(rand.Text()), nil }
	for failingWrite := 1; failingWrite <= 4; failingWrite++ {
		env := &atomicRegisters{values: map[wire.RecordID]register.ReadResult{}, failingWrite: failingWrite}
		requireFound := func(id uint64, expected bool) {
			t.Helper()
			if version, err := FindRequest(env, record, wire.Version{}, id); err != nil || version.IsZero() == expected {
				t.Errorf("write %d failed, and FindRequest(%#x) returned %v and %v; expected a version: %t", failingWrite, id, version, err, expected)
			}
		}
		updateRecord := func(count int) {
			for range count {
				if _, err := Update(env, record, change); err != nil {
					t.Fatal(err)
				}
			}
		}
		_, err := UpdateForRequest(env, record, requestID, change)
		requireFound(requestID, err == nil)
		updateRecord(1)
		requireFound(requestID, failingWrite > 2) // The second write proposes the value.
		requireFound(otherID, false)
		updateRecord(maxWinnerCount)
		if _, err := FindRequest(env, record, wire.Version{}, requestID); !errors.Is(err, register.ErrOutcomeUnknown) {
			t.Errorf("after the log has dropped the slot, FindRequest returned %v, expected an unknown outcome", err)
		}
	}
}

// writeChain stores a blind write with counter on the zero record, and updateCount conditional writes. It returns the last version.
func (r *atomicRegisters) writeChain(t *testing.T, counter uint64, updateCount int) wire.Version {
	t.Helper()
	var record wire.RecordID
	r.StartWrite(record, newWrite(wire.Version{Counter: counter}, []byte(rand.Text())))
	for range updateCount {
		if _, err := Update(r, record, func(register.ReadResult, wire.Version) ([]byte, error) { return []byte(rand.Text()), nil }); err != nil {
			t.Fatal(err)
		}
	}
	return r.values[record].Version
}

func requireNoRequest(t *testing.T, env Environment, base wire.Version) {
	t.Helper()
	if version, err := FindRequest(env, wire.RecordID{}, base, 1<<40); err != nil || !version.IsZero() {
		t.Errorf("FindRequest returned %v and %v, expected the zero version and no error", version, err)
	}
}

func TestRecentBaseOfAnEarlierChainIsKnown(t *testing.T) {
	env := &atomicRegisters{values: map[wire.RecordID]register.ReadResult{}}
	base := env.writeChain(t, 1, maxWinnerCount+1)
	env.writeChain(t, 1+pairCount, maxWinnerCount-2) // and one boundary
	requireNoRequest(t, env, base)
	env.writeChain(t, 1+2*pairCount, 1)
	if _, err := FindRequest(env, wire.RecordID{}, base, 1<<40); !errors.Is(err, register.ErrOutcomeUnknown) {
		t.Errorf("after the log has dropped base, FindRequest returned %v, expected an unknown outcome", err)
	}
}

func TestRecentBlindBaseOfAnEarlierChainIsKnown(t *testing.T) {
	env := &atomicRegisters{values: map[wire.RecordID]register.ReadResult{}}
	env.writeChain(t, 1, maxWinnerCount+1)
	base := env.writeChain(t, 1+pairCount, 0)
	env.writeChain(t, 1+2*pairCount, 1)
	requireNoRequest(t, env, base)
}

func TestDroppedSlotOfAnEarlierChainIsUnknown(t *testing.T) {
	env := &atomicRegisters{values: map[wire.RecordID]register.ReadResult{}}
	base := env.writeChain(t, 1, maxWinnerCount+1)
	base.Sequence, base.Digest = 1, [32]byte{}
	env.writeChain(t, 1+pairCount, 1)
	if _, err := FindRequest(env, wire.RecordID{}, base, 1<<40); !errors.Is(err, register.ErrOutcomeUnknown) {
		t.Errorf("FindRequest returned %v, expected an unknown outcome", err)
	}
}

// preemptedRegisters calls preempt once, before the first write. Its ballots are the lowest of their round.
type preemptedRegisters struct {
	*atomicRegisters
	preempt func()
}

func (r *preemptedRegisters) Write(id wire.RecordID, options register.WriteOptions) (register.WriteResult, error) {
	r.preempt()
	r.preempt = func() {}
	return r.atomicRegisters.Write(id, options)
}

func (*preemptedRegisters) Now() time.Time { return time.Unix(2, 0) }

func TestClosedChainNeedsNoFurtherBallot(t *testing.T) {
	env := &atomicRegisters{values: map[wire.RecordID]register.ReadResult{}}
	base := env.writeChain(t, 1, 0)
	env.writeChain(t, 2, 0)
	expectedWriteCount := 0
	requireNoRequest(t, &preemptedRegisters{env, func() {
		requireNoRequest(t, env, base)
		expectedWriteCount = env.writeCount + 1 // the preempted promise
	}}, base)
	requireNoRequest(t, env, base)
	if env.writeCount != expectedWriteCount {
		t.Errorf("%d writes followed the preempted promise, expected none", env.writeCount-expectedWriteCount)
	}
}
