package durability

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/util/clock"
)

// The record is a JSON array. Each write adds an entry of its own, so no two writes store the same value.
const (
	sharedKey    = "shared"
	initialValue = `["initial"]`
	endOfHistory = "" // the state after the last call
)

func appendEntry(list, entry string) string { return list[:len(list)-1] + `,"` + entry + `"]` }

// call is an operation of the history. Its step returns the next state, and whether its result is possible in state.
type call struct {
	step      func(state string) (next string, isPossible bool)
	isUnknown bool // it may also take effect after the end of the history, which stands for never
}

var listModel = porcupine.Model{
	Init: func() any { return initialValue },
	Step: func(state, input, _ any) (bool, any) {
		if state == endOfHistory {
			return input.(call).isUnknown, state
		}
		next, isPossible := input.(call).step(state.(string))
		return isPossible, next
	},
}

// listHistory is safe for concurrent use.
type listHistory struct {
	mutex      sync.Mutex
	operations []porcupine.Operation
	// handoverCounts counts, by release, the conditional writes that replaced a write of the other release.
	handoverCounts              map[string]int
	conflictCount, unknownCount int

	writeCount      atomic.Int64 // of successful writes
	allowsOnlyEdits atomic.Bool  // writeOnce then does nothing
}

// addCall records a call that has just returned err. Any error but ErrUnavailable leaves its outcome unknown.
func (h *listHistory) addCall(calledAt time.Duration, err error, step func(string) (string, bool)) {
	returnedAt := clock.Now()
	if errors.Is(err, maskstore.ErrUnavailable) {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err != nil {
		returnedAt = math.MaxInt64
		h.unknownCount++
	}
	operation := porcupine.Operation{Input: call{step, err != nil}, Call: int64(calledAt), Return: int64(returnedAt)}
	h.operations = append(h.operations, operation)
}

// editOnce reads the record through e and adds entry conditionally. It reports whether that succeeded.
func (h *listHistory) editOnce(ctx context.Context, e editor, release, entry string) bool {
	calledAt := clock.Now()
	value, version, err := e.getRecord(ctx)
	if err != nil {
		return false
	}
	h.addCall(calledAt, nil, func(state string) (string, bool) { return state, state == value })

	next := appendEntry(value, entry)
	calledAt = clock.Now()
	err = e.putIf(ctx, version, next)
	isConflict := errors.Is(err, maskstore.ErrConflict)
	if isConflict {
		h.addCall(calledAt, nil, func(state string) (string, bool) { return state, state != value })
	} else {
		h.addCall(calledAt, err, func(state string) (string, bool) { return next, state == value })
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if isConflict {
		h.conflictCount++
	} else if err == nil && !strings.Contains(value[strings.LastIndexAny(value, "[,"):], release) {
		h.handoverCounts[release]++
	}
	return err == nil
}

// writeOnce adds entry with Update or Patch, or starts a new chain and list with Put.
func (h *listHistory) writeOnce(ctx context.Context, client *maskstore.Client, random *rand.Rand, entry string) bool {
	if h.allowsOnlyEdits.Load() {
		return false
	}
	var err error
	step := func(state string) (string, bool) { return appendEntry(state, entry), true }
	calledAt := clock.Now()
	switch choice := random.IntN(9); {
	case choice == 0:
		list := `["` + entry + `"]`
		step = func(string) (string, bool) { return list, true }
		_, err = client.Put(ctx, sharedKey, []byte(list))
	case choice <= 4:
		_, err = client.Patch(ctx, sharedKey, fmt.Appendf(nil, `[{"op":"add","path":"/-","value":%q}]`, entry))
	default:
		_, err = client.Update(ctx, sharedKey, func(current []byte, _ bool) ([]byte, error) {
			return []byte(appendEntry(string(current), entry)), nil
		})
	}
	h.addCall(calledAt, err, step)
	return err == nil
}

// minHandoverCount shows that the releases have competed.
const minHandoverCount = 5

// checkHistory ends the history with a read.
func (f *fixture) checkHistory(h *listHistory) {
	reader := f.openClient(f.ClientConfigPath())
	defer reader.Close()
	calledAt := clock.Now()
	final, err := reader.Get(f.ctx, sharedKey)
	requireNoError(f.t, err)
	h.addCall(calledAt, nil, func(state string) (string, bool) { return endOfHistory, state == string(final.Value) })
	f.t.Logf("%d operations, %d conflicts, %d unknown outcomes; writes that replaced the other release's: %v",
		len(h.operations), h.conflictCount, h.unknownCount, h.handoverCounts)
	if result := porcupine.CheckOperationsTimeout(listModel, h.operations, time.Minute); result != porcupine.Ok {
		f.t.Errorf("the check of the history gave %s, expected %s", result, porcupine.Ok)
	}
	if min(h.handoverCounts["previous"], h.handoverCounts["current"], h.conflictCount) < minHandoverCount {
		f.t.Errorf("the releases did not compete, expected at least %d conflicts and as many such writes by each", minHandoverCount)
	}
}

func (h *listHistory) getHandoverCounts() map[string]int {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return maps.Clone(h.handoverCounts)
}

// mixedLoadTimeout is how long a handover competes with writeOnce. On a busy machine one of
// those writes is nearly always queued, so that every conditional write behind it gets a conflict.
const mixedLoadTimeout = 3 * time.Second

// waitForHandovers waits until the clients of each release have replaced one more write of the other release.
func (f *fixture) waitForHandovers(h *listHistory) {
	f.t.Helper()
	initialCounts, startedAt := h.getHandoverCounts(), clock.Now()
	defer h.allowsOnlyEdits.Store(false)
	for _, release := range []string{"previous", "current"} {
		for h.getHandoverCounts()[release] == initialCounts[release] {
			h.allowsOnlyEdits.Store(clock.Now()-startedAt > mixedLoadTimeout)
			if !clock.Sleep(f.ctx, 10*time.Millisecond) {
				f.t.Fatalf("no client of the %s release replaced a write of the other release before the timeout", release)
			}
		}
	}
}

func (f *fixture) waitForWrites(h *listHistory) {
	f.t.Helper()
	targetCount := h.writeCount.Load() + 20
	f.waitUntil("20 further writes have succeeded", func() bool { return h.writeCount.Load() >= targetCount })
}
