package replica

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/access"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage/memfs"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

const (
	workloadRecordCount = 6
	workloadStepCount   = 160
)

// obligations are what a replica has acknowledged or shown, and so must keep.
type obligations struct {
	writes map[wire.Version]write
	epoch  uint64
}

// workload applies seeded requests to a replica, and reopens it after a storage failure.
type workload struct {
	t       *testing.T
	random  *rand.Rand
	disk    *memfs.FS
	options Options
	replica *Replica
	now     time.Duration
	issued  []write
	// onFailure runs before each attempt to reopen.
	onFailure func()

	obligations obligations
	commits     map[wire.Version]bool // Commit was sent
}

func newWorkload(t *testing.T, seed uint64) *workload {
	w := &workload{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), disk: memfs.New(), options: newOptions(t), now: time.Second,
		obligations: obligations{writes: map[wire.Version]write{}}, commits: map[wire.Version]bool{}, onFailure: func() {},
	}
	w.options.Retention, w.options.ScrubInterval = 2*time.Second, 1000*time.Hour
	w.options.FS, w.options.SegmentBytes = w.disk, 4096
	requireNoError(t, Format(w.options))
	return w
}

type responderFunc func(*wire.Reply)

func (f responderFunc) Respond(reply *wire.Reply) { f(reply) }

func (w *workload) send(request wire.Request, onSuccess func(*wire.Reply)) {
	r := w.replica
	request.Map = r.Map().ID()
	r.Handle(w.now, access.Principal{Role: pki.RoleRepair}, &request, responderFunc(func(reply *wire.Reply) {
		if reply.Status != wire.StatusOK {
			return
		}
		if err := r.Err(); err != nil {
			w.t.Errorf("%v succeeded after the failure %v", reply.Kind, err)
		}
		onSuccess(reply)
	}))
}

// reopenReplica also reads every record, because a version that a reply shows must survive too.
func (w *workload) reopenReplica() {
	if w.replica != nil {
		_ = w.replica.Close()
	}
	for attempt := 0; ; attempt++ {
		w.onFailure()
		var err error
		if w.replica, err = Open(w.options); err == nil {
			break
		}
		if attempt == 5 {
			w.t.Fatal(err)
		}
	}
	for recordNumber := range workloadRecordCount {
		w.send(wire.Request{Kind: wire.KindRead, Record: newWrite(recordNumber, 0).record}, func(reply *wire.Reply) {
			for _, issued := range w.issued {
				if issued.version == reply.Committed || slices.Contains(reply.Versions, issued.version) {
					w.obligations.writes[issued.version] = issued
				}
			}
		})
	}
}

func (w *workload) sendStore(step int) {
	value := make([]byte, 8+w.random.IntN(1200))
	for index := range value {
		value[index] = byte(w.random.Uint32())
	}
	// Low record numbers are frequent, so the others stay behind in old segments. Counters arrive out of order.
	recordNumber := min(w.random.IntN(workloadRecordCount), w.random.IntN(workloadRecordCount))
	issued := newWriteWithValue(recordNumber, uint64(step+w.random.IntN(12)), value)
	w.issued = append(w.issued, issued)
	w.send(wire.Request{Kind: wire.KindStore, Record: issued.record, Version: issued.version, Value: value},
		func(*wire.Reply) { w.obligations.writes[issued.version] = issued })
}

func (w *workload) sendCommit() {
	issued := w.issued[len(w.issued)-1-w.random.IntN(min(len(w.issued), 2))]
	w.commits[issued.version] = true
	w.send(wire.Request{Kind: wire.KindCommit, Record: issued.record, Version: issued.version}, nil)
}

func (w *workload) runSteps() {
	w.reopenReplica()
	for step := range workloadStepCount {
		switch choice := w.random.IntN(40); {
		case choice < 14 || step == 0:
			w.sendStore(step)
		case choice < 26:
			w.sendCommit()
		case choice < 32:
			_ = w.replica.Sync(w.now)
		case choice < 38:
			w.now += time.Second
			_ = w.replica.Maintain(w.now)
		case choice < 39:
			next := signMap(w.t, w.replica.Map().Epoch+1, withServer, nil)
			w.send(wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{SignedMap: next.Signed()}},
				func(reply *wire.Reply) { w.obligations.epoch = reply.Map.Epoch })
		default:
			w.reopenReplica()
		}
		if w.replica.Err() != nil {
			w.sendStore(step) // must be refused
			_ = w.replica.Sync(w.now)
			w.reopenReplica()
		}
	}
}

// checkCrash reports an error unless a power loss at this moment keeps every obligation and is not taken for corruption.
func (w *workload) checkCrash(name string, random *rand.Rand) {
	crashed := w.disk.Clone()
	crashed.Crash(random)
	if err := w.verifyDisk(crashed); err != nil {
		w.t.Errorf("power loss %s: %v", name, err)
	}
}

func (w *workload) verifyDisk(crashed *memfs.FS) error {
	options, expected := w.options, w.obligations
	options.FS = crashed
	r, err := Open(options)
	if err != nil {
		return err
	}
	defer r.Close()
	if status := r.Status(); status.IncompleteCount > 0 || r.Map().Epoch < expected.epoch {
		return fmt.Errorf("%d partitions are incomplete and the epoch is %d, expected 0 and at least %d", status.IncompleteCount, r.Map().Epoch, expected.epoch)
	}
	f := fixture{Replica: r, t: w.t}
	for _, kept := range expected.writes {
		if err := w.verifyVersion(&f, kept); err != nil {
			return err
		}
	}
	return nil
}

// verifyVersion requires the value of kept, or of a higher version for which a Commit was sent. The Commit
// itself may be lost: it proves that a quorum holds the higher version, so no read returns a lower one.
func (w *workload) verifyVersion(f *fixture, kept write) error {
	state := f.sendRead(pki.RoleRepair, kept.record)
	if !state.Committed.IsZero() && !w.commits[state.Committed] {
		return fmt.Errorf("version %v is committed, but no Commit was sent", state.Committed)
	}
	for _, held := range append(state.Versions, state.Committed) {
		if held == kept.version || kept.version.Less(held) && w.commits[held] {
			request := wire.Request{Kind: wire.KindFetch, Record: kept.record, Versions: []wire.Version{held}, ValueChoice: wire.ValueHighest}
			if sha256.Sum256(f.send(pki.RoleRepair, request).reply.Value) == held.Digest {
				return nil
			}
		}
	}
	return fmt.Errorf("version %v is lost: status %v, committed %v, pending %v", kept.version, state.Status, state.Committed, state.Versions)
}

func TestPowerLossAtEveryFileOperation(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(8) {
		w := newWorkload(t, seed)
		random, operationCount := rand.New(rand.NewPCG(seed, 1)), 0
		w.disk.SetFault(func(operation memfs.Operation, name string) error {
			operationCount++
			description := fmt.Sprintf("with seed %d before operation %d (%s %s)", seed, operationCount, operation, name)
			for _, source := range []*rand.Rand{nil, random, random} {
				w.checkCrash(description, source)
			}
			return nil
		})
		w.runSteps()
		requireNoError(t, w.replica.Close())
		t.Logf("seed %d: %d operations", seed, operationCount)
	}
}

// TestWorkloadCompacts guards the coverage of the tests in this file.
func TestWorkloadCompacts(t *testing.T) {
	w := newWorkload(t, 0)
	w.runSteps()
	if contents := w.disk.GetContents("000000000001.segment"); contents != nil {
		t.Fatalf("the first segment still has %d bytes, expected that it is compacted", len(contents))
	}
}

// runWithFaultAtEveryOperation runs one workload for each file operation. newFault may set w.onFailure.
func runWithFaultAtEveryOperation(t *testing.T, newFault func(w *workload, failingIndex int) func(index int, operation memfs.Operation) error) {
	for failingIndex, operationCount := 1, 1; failingIndex <= operationCount && !t.Failed(); failingIndex++ {
		w := newWorkload(t, 0)
		fault := newFault(w, failingIndex)
		operationCount = 0
		w.disk.SetFault(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationRead {
				return nil // an unreadable value is corruption; see corruption_test.go
			}
			operationCount++
			return fault(operationCount, operation)
		})
		w.runSteps()
		w.checkCrash(fmt.Sprintf("after a fault in operation %d", failingIndex), nil)
		w.disk.SetFault(nil)
		_ = w.replica.Close()
	}
}

func TestIOErrorAtEveryFileOperation(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, evictsCache := range []bool{false, true} {
		runWithFaultAtEveryOperation(t, func(w *workload, failingIndex int) func(int, memfs.Operation) error {
			w.onFailure = func() {
				if evictsCache {
					w.disk.EvictCache()
				}
			}
			return func(index int, _ memfs.Operation) error {
				if index == failingIndex {
					return syscall.EIO
				}
				return nil
			}
		})
	}
}

func TestDiskFullAtEveryFileOperation(t *testing.T) {
	slowtest.SkipIfShort(t)
	runWithFaultAtEveryOperation(t, func(w *workload, failingIndex int) func(int, memfs.Operation) error {
		// The disk stays full for two attempts to reopen.
		isFull, attemptCount := false, 0
		w.onFailure = func() {
			if isFull {
				attemptCount++
				isFull = attemptCount <= 2
			}
		}
		return func(index int, operation memfs.Operation) error {
			isFull = isFull || index == failingIndex
			if isFull && (operation == memfs.OperationWrite || operation == memfs.OperationCreate) {
				return syscall.ENOSPC
			}
			return nil
		}
	})
}

func TestFirstStartCanBeInterruptedAtEveryFileOperation(t *testing.T) {
	options, disk := newOptions(t), memfs.New()
	var snapshots []*memfs.FS
	disk.SetFault(func(memfs.Operation, string) error {
		snapshots = append(snapshots, disk.Clone())
		return nil
	})
	options.FS = disk
	openFixture(t, options)
	for _, snapshot := range snapshots {
		options.FS = snapshot
		openFixture(t, options).requireAllStates(wire.StateIncomplete)
	}
}
