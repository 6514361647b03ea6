package replica

import (
	"flag"
	"math/rand/v2"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"pickett.example/maskstore/internal/storage"
	"pickett.example/maskstore/internal/storage/memfs"
)

var testsPebble = flag.Bool("pebble", false, "also run the crash tests on Pebble, which fails them")

type pebbleDisk struct {
	memory *vfs.MemFS
	fault  atomic.Pointer[memfs.Fault]
}

func newPebbleDisk() disk { return &pebbleDisk{memory: vfs.NewCrashableMem()} }

func (d *pebbleDisk) injectError(operation errorfs.Op) error {
	fault := d.fault.Load()
	if fault == nil || *fault == nil {
		return nil
	}
	switch operation.Kind {
	case errorfs.OpCreate:
		return (*fault)(memfs.OperationCreate, operation.Path)
	case errorfs.OpFileWrite, errorfs.OpFileWriteAt:
		return (*fault)(memfs.OperationWrite, operation.Path)
	case errorfs.OpFileSync, errorfs.OpFileSyncData:
		return (*fault)(memfs.OperationSync, operation.Path)
	case errorfs.OpRemove:
		return (*fault)(memfs.OperationRemove, operation.Path)
	}
	return nil
}

func (d *pebbleDisk) openReplica(options Options, isNewCluster bool) (r *Replica, err error) {
	if options.Engine, err = storage.OpenPebble(errorfs.Wrap(d.memory, errorfs.InjectorFunc(d.injectError)), "data"); err != nil {
		return nil, err
	}
	return openReplica(options, isNewCluster)
}

func (d *pebbleDisk) setFault(fault memfs.Fault) { d.fault.Store(&fault) }

func (d *pebbleDisk) evictCache() {}

func (d *pebbleDisk) cloneAfterCrash(random *rand.Rand) disk {
	config := vfs.CrashCloneCfg{}
	if random != nil {
		config = vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}
	}
	return &pebbleDisk{memory: d.memory.CrashClone(config)}
}
