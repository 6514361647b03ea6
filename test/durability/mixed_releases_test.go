package durability

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/clustertest"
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

	writeCount  atomic.Int64 // of successful writes
	usesBallots atomic.Bool  // the previous release can make no further write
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

// Clients of both releases edit one record at once, and some of each are interrupted.
func TestConditionalWritesOfTwoReleasesAreLinearizable(t *testing.T) {
	runForEachRelease(t, compatibleReleases, testConditionalWritesAreLinearizable)
}

func testConditionalWritesAreLinearizable(t *testing.T, r release) {
	t.Parallel()
	previousBinary := r.buildBinary(t)
	for _, previousServerCount := range []int{6, 3, 0} {
		t.Run(fmt.Sprintf("%d of 6 servers run the previous release", previousServerCount), func(t *testing.T) {
			f, _ := unpackRelease(t, r)
			f.startReleasedServers(previousBinary, previousServerCount)
			requireNoError(t, f.Gateway.StartCommand(previousBinary, "gateway", "--config", f.Gateway.ConfigPath))
			requireNoError(t, errors.Join(f.Start(f.ctx), f.WaitUntilActive(f.ctx)))
			f.checkHistory(f.runEditors(previousBinary, func(*listHistory) {}))
		})
	}
}

// runEditors runs the editors until each has made its writes, and runConcurrently has returned.
func (f *fixture) runEditors(previousBinary string, runConcurrently func(*listHistory)) *listHistory {
	h := &listHistory{handoverCounts: map[string]int{}}
	reader := f.openClient(f.ClientConfigPath())
	defer reader.Close()
	_, err := reader.Put(f.ctx, sharedKey, []byte(initialValue))
	requireNoError(f.t, err)

	var editing, killing sync.WaitGroup
	var mayStop atomic.Bool
	workerCount := 0
	startWorker := func(release string, writeCount int, write func(random *rand.Rand, entry string) bool) {
		workerCount++
		name, random := fmt.Sprint(release, workerCount), rand.New(rand.NewPCG(1, uint64(workerCount)))
		editing.Go(func() {
			for attempt := 0; (writeCount > 0 || !mayStop.Load()) && clock.Sleep(f.ctx, time.Duration(random.Int64N(30e6))); attempt++ {
				if write(random, fmt.Sprint(name, "-", attempt)) {
					h.writeCount.Add(1)
					writeCount--
				} else if release == "previous" && h.usesBallots.Load() {
					writeCount = 0
				}
			}
		})
	}
	startEditor := func(release string, writeCount int, e editor) {
		startWorker(release, writeCount, func(_ *rand.Rand, entry string) bool { return h.editOnce(f.ctx, e, release, entry) })
	}
	startEditor("previous", 3, commandEditor{previousBinary, f.ClientConfigPath(), filepath.Join(f.t.TempDir(), "version")})
	startEditor("current", 3, commandEditor{
		clustertest.BuildBinary(f.t, "maskstore"), f.AdminConfigPath(), filepath.Join(f.t.TempDir(), "version"),
	})
	token, err := f.ReadGatewayToken()
	requireNoError(f.t, err)
	for seed := range uint64(2) {
		client := f.openClient(f.ClientConfigPath())
		defer client.Close()
		startEditor("previous", 40, gatewayEditor{f.GatewayURL(), token})
		startEditor("previous", 40, gatewayEditor{f.GatewayURL(), token})
		startEditor("current", 40, &clientEditor{client: client, random: rand.New(rand.NewPCG(2, seed))})
		startWorker("current", 40, func(random *rand.Rand, entry string) bool { return h.writeOnce(f.ctx, client, random, entry) })
	}
	untilDone, cancel := context.WithCancel(f.ctx)
	killing.Go(func() {
		for killCount := 0; killCount < 8 && clock.Sleep(untilDone, 700*time.Millisecond); killCount++ {
			if err := errors.Join(f.Gateway.Kill(), f.Gateway.StartCommand(previousBinary, "gateway", "--config", f.Gateway.ConfigPath)); err != nil {
				f.t.Error(err)
			}
		}
	})
	waitForWorkers := func() {
		mayStop.Store(true)
		editing.Wait()
		cancel()
		killing.Wait()
	}
	defer waitForWorkers() // runConcurrently may call t.Fatal.
	runConcurrently(h)
	waitForWorkers()

	calledAt := clock.Now()
	final, err := reader.Get(f.ctx, sharedKey)
	requireNoError(f.t, errors.Join(f.ctx.Err(), err))
	h.addCall(calledAt, nil, func(state string) (string, bool) { return endOfHistory, state == string(final.Value) })
	return h
}

func (f *fixture) checkHistory(h *listHistory) {
	f.t.Logf("%d operations, %d conflicts, %d unknown outcomes; writes that replaced the other release's: %v",
		len(h.operations), h.conflictCount, h.unknownCount, h.handoverCounts)
	if result := porcupine.CheckOperationsTimeout(listModel, h.operations, time.Minute); result != porcupine.Ok {
		f.t.Errorf("the check of the history gave %s, expected %s", result, porcupine.Ok)
	}
	if min(h.handoverCounts["previous"], h.handoverCounts["current"], h.conflictCount) < 5 {
		f.t.Error("the releases did not compete, expected at least 5 conflicts and 5 such writes by each")
	}
}
