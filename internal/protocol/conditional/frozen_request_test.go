package conditional

import (
	"crypto/rand"
	"testing"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

func (r *atomicRegisters) findFrozen(request FrozenRequest) string {
	for _, id := range request.ListLogIDs() {
		switch _, isFound, err := request.FindInLog(r.values[id]); {
		case err != nil:
			return "unknown"
		case isFound:
			return "found"
		}
	}
	return "absent"
}

// The activation interrupts a request at each of its four writes in turn.
func TestFrozenLogsShowEveryRequestThatMayHaveTakenEffect(t *testing.T) {
	change := func(register.ReadResult, wire.Version) ([]byte, error) { return []byte(rand.Text()), nil }
	for failingWrite, expected := range map[int]string{1: "absent", 2: "absent", 3: "unknown", 4: "unknown", 5: "found"} {
		for counter := uint64(1); counter <= 2*pairCount; counter++ {
			env := &atomicRegisters{values: map[wire.RecordID]register.ReadResult{}, failingWrite: 1 + failingWrite}
			request, base := FrozenRequest{ID: 1 << 40}, env.writeChain(t, counter, 0)
			if counter <= pairCount {
				request.Expected = base
				_, _ = UpdateForRequest(env, request.Record, request.ID, change)
			} else {
				_, _ = UpdateOnce(env, request.Record, request.ID, change)
			}
			other := FrozenRequest{ID: 1 << 50, Expected: request.Expected}
			if own, another := env.findFrozen(request), env.findFrozen(other); own != expected || another != "absent" {
				t.Errorf("write %d failed in chain %d: the request is %s and another is %s, expected %s and absent",
					failingWrite, counter, own, another, expected)
			}
		}
	}
}

func TestFrozenLogThatHasDroppedTheSlotProvesNothing(t *testing.T) {
	env := &atomicRegisters{values: map[wire.RecordID]register.ReadResult{}}
	current := env.writeChain(t, 1, maxWinnerCount+2)
	dropped := current
	dropped.Sequence, dropped.Digest = 1, [32]byte{1}
	for version, expected := range map[wire.Version]string{current: "absent", dropped: "unknown"} {
		if actual := env.findFrozen(FrozenRequest{ID: 1 << 40, Expected: version}); actual != expected {
			t.Errorf("a request for version %v is %s, expected %s", version, actual, expected)
		}
	}
}
