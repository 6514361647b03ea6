package conditional

import (
	"crypto/rand"
	"errors"
	"maps"
	"testing"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// checkRequestWithoutItsLog completes a request, loses every auxiliary register, and calls continueRecovery with the request's version.
func checkRequestWithoutItsLog(t *testing.T, continueRecovery func(*atomicRegisters, wire.Version)) {
	const requestID = 1 << 40
	var record wire.RecordID
	env := &atomicRegisters{values: map[wire.RecordID]register.ReadResult{}}
	base := env.writeChain(t, 2, 0)
	if _, err := UpdateForRequest(env, record, requestID, createRandomValue); err != nil {
		t.Fatal(err)
	}
	maps.DeleteFunc(env.values, func(id wire.RecordID, _ register.ReadResult) bool { return id != record })
	continueRecovery(env, env.values[record].Version)
	if version, err := FindRequest(env, record, base, requestID); !errors.Is(err, register.ErrOutcomeUnknown) {
		t.Errorf("FindRequest returned %v and %v, expected an unknown outcome", version, err)
	}
}

func createRandomValue(register.ReadResult, wire.Version) ([]byte, error) {
	return []byte(rand.Text()), nil
}

func TestRequestWhoseLogIsLostHasAnUnknownOutcome(t *testing.T) {
	var record wire.RecordID
	for name, continueRecovery := range map[string]func(*atomicRegisters, wire.Version){
		"recover": func(*atomicRegisters, wire.Version) {},
		"restore of the lost record": func(env *atomicRegisters, _ wire.Version) {
			env.values[record] = register.ReadResult{Version: GetSuccessor(wire.Version{}), Generation: 3, Epoch: 4}
		},
		"settle in the chain": func(env *atomicRegisters, version wire.Version) {
			_, accepted := GetPairIDs(record, version)
			slot := addSlots(getSlot(version), 1<<62)
			env.StartWrite(accepted, NewChainFence(record, accepted, slot, register.WriteOptions{}))
			env.StartWrite(record, newWrite(slot, []byte("choice")))
		},
		"settle by a blind write": func(env *atomicRegisters, version wire.Version) {
			_, accepted := GetPairIDs(record, version)
			env.StartWrite(record, newWrite(wire.Version{Counter: 1 << 62}, []byte("choice")))
			env.StartWrite(accepted, NewFence(record, accepted, 1<<62))
		},
	} {
		t.Run(name, func(t *testing.T) { checkRequestWithoutItsLog(t, continueRecovery) })
	}
}

func updateRepeatedly(t *testing.T, env Environment, requestID uint64, count int) {
	t.Helper()
	for range count {
		if _, err := UpdateForRequest(env, wire.RecordID{}, requestID, createRandomValue); err != nil {
			t.Fatal(err)
		}
	}
}

func TestRequestWhoseLogIsLostHasAnUnknownOutcomeAfterAnotherWrite(t *testing.T) {
	for _, count := range []int{1, 126, 127, 128, 300} {
		checkRequestWithoutItsLog(t, func(env *atomicRegisters, survivor wire.Version) {
			updateRepeatedly(t, env, 1<<50, 1)
			requireNoRequest(t, env, survivor)
			updateRepeatedly(t, env, 1<<50, count-1)
		})
	}
}

// recoveredRegisters report a generation.
type recoveredRegisters struct{ *atomicRegisters }

func (r recoveredRegisters) Read(id wire.RecordID, options register.ReadOptions) (register.ReadResult, error) {
	result, err := r.atomicRegisters.Read(id, options)
	result.Generation, result.Epoch = 3, 4
	return result, err
}

func TestRequestInARestoredValueHasAnUnknownOutcome(t *testing.T) {
	var record wire.RecordID
	for lostCount := range 3 { // of the writes up to the request's base
		env := recoveredRegisters{&atomicRegisters{values: map[wire.RecordID]register.ReadResult{}}}
		env.writeChain(t, 2, 1)
		survivors := maps.Clone(env.values)
		updateRepeatedly(t, env, 0, lostCount)
		base := env.values[record].Version
		updateRepeatedly(t, env, 1<<40, 1)
		env.values = survivors
		updateRepeatedly(t, env, GapRequestID, 1)
		restored := env.values[record].Version
		updateRepeatedly(t, env, 0, 3)
		if version, err := FindRequest(env, record, base, 1<<40); !errors.Is(err, register.ErrOutcomeUnknown) {
			t.Errorf("with %d lost writes, FindRequest returned %v and %v, expected an unknown outcome", lostCount, version, err)
		}
		requireNoRequest(t, env, restored)
	}
}

func TestRequestWhoseLogIsLostHasAnUnknownOutcomeAfterABlindWrite(t *testing.T) {
	knownbug.ExpectFailure(t, "recovery-lead-5", "and <nil>, expected an unknown outcome", func(t *testing.T) {
		checkRequestWithoutItsLog(t, func(env *atomicRegisters, _ wire.Version) {
			env.values[wire.RecordID{}] = register.ReadResult{Version: env.writeChain(t, 3, 0), Generation: 3, Epoch: 4}
		})
	})
}
