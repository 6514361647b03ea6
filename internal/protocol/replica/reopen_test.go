package replica

import (
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage/memfs"
)

func (f *fixture) reopenOn(directory *memfs.FS) {
	f.t.Helper()
	f.options.FS = directory
	f.reopenAfterFailure()
}

func (f *fixture) getTermStates() (states []wire.TermState) {
	for index := range f.partitions {
		states = append(states, f.partitions[index].acceptor.Report().State)
	}
	return states
}

// s1core-2
func TestVolumeThatIsMountedAfterTheStartOpensAsAtAStart(t *testing.T) {
	original, w := startFixture(t, newOptions(t)), newWrite(0, 1)
	original.storeAndCommit(w)
	requireNoError(t, original.Close())
	started := original.openCrashedCopy(func(*memfs.FS) {})
	for restartCount := range 2 {
		f := openFixture(t, newOptions(t))
		f.store(newWrite(1, 1)) // a refill that does not finish
		for range restartCount {
			f.reopen()
		}
		emptyBootID := f.getBootID()
		f.reopenOn(original.getFS().Clone())
		f.requireAllStates(wire.StateRecovering)
		f.requireRecord(w.record, w)
		requireEqual(t, "term states", f.getTermStates(), started.getTermStates())
		requireEqual(t, "position at the opening", f.opening.AtOpening, started.opening.AtOpening)
		requireEqual(t, "reuse of the boot ID", f.getBootID() == emptyBootID, false)
	}
}

// s1core-2
func TestReturnedVolumeIsComparedWithTheLastDirectoryThatWasComplete(t *testing.T) {
	for name, test := range map[string]struct {
		isSnapshot, isEmptyDirectoryActivated bool
		expected                              wire.State
	}{
		"intact volume":             {expected: wire.StateRecovering},
		"snapshot":                  {isSnapshot: true, expected: wire.StateIncomplete},
		"activated empty directory": {isEmptyDirectoryActivated: true, expected: wire.StateIncomplete},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, newOptions(t))
			f.store(newWrite(0, 1))
			volume, snapshot := f.getFS(), f.getFS().Clone()
			f.store(newWrite(0, 2))
			for range 2 {
				f.reopenOn(memfs.New())
				f.requireAllStates(wire.StateIncomplete)
			}
			if test.isEmptyDirectoryActivated {
				f.activateAll()
			}
			if test.isSnapshot {
				volume = snapshot
			}
			f.reopenOn(volume)
			f.requireAllStates(test.expected)
		})
	}
}

func TestOtherDirectoryThatReplacesARecoveringOneIsIncomplete(t *testing.T) {
	other, f := startFixture(t, newOptions(t)), startFixture(t, newOptions(t))
	requireNoError(t, other.Close())
	f.reopen()
	f.reopenOn(other.getFS())
	f.requireAllStates(wire.StateIncomplete)
}

// s1core-2: only partition 0 can have accepted a write that the volume lacks.
func TestVolumeThatReplacesAPartlyActivatedDirectoryKeepsItsOtherPartitions(t *testing.T) {
	for name, runBeforeMount := range map[string]func(*fixture){
		"at once":                       func(*fixture) {},
		"after a reopening":             (*fixture).reopenAfterFailure,
		"after another empty directory": func(f *fixture) { f.reopenOn(memfs.New()) },
	} {
		t.Run(name, func(t *testing.T) {
			original, f := startFixture(t, newOptions(t)), openFixture(t, newOptions(t))
			requireNoError(t, original.Close())
			f.call(wire.Request{Kind: wire.KindActivate, Control: &wire.ControlRequest{Partitions: []uint32{0}, BootID: f.getBootID()}})
			runBeforeMount(f)
			f.reopenOn(original.getFS())
			expected := []wire.State{wire.StateIncomplete, wire.StateRecovering}
			requireEqual(t, "states", f.getStates()[:2], expected)
			requireEqual(t, "term state of partition 0", f.getTermStates()[0], wire.TermLost)
			f.reopen()
			requireEqual(t, "states after a restart", f.getStates()[:2], expected)
		})
	}
}

// s2core-7
func TestVolumeThatIsMountedLateGetsTheRevocationsOfTheEmptyDirectory(t *testing.T) {
	original, f := startFixture(t, newOptions(t)), openFixture(t, newOptions(t))
	original.sendListUpdate(signList(t, 1, "earlier").Signed())
	requireNoError(t, original.Close())
	f.sendListUpdate(signList(t, 2, "later").Signed())
	f.reopenOn(original.getFS())
	requireEqual(t, "entries", f.Revocations().Serials, []string{"earlier", "later"})
	f.reopen()
	requireEqual(t, "entries after a restart", f.Revocations().Serials, []string{"earlier", "later"})
}
