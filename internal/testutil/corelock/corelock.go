// Package corelock keeps the packages of one "go test" command from starving each other's real-time loads.
// A package's TestMain takes the lock, and holds it until the process exits.
package corelock

import (
	"flag"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/gofrs/flock"
)

const (
	// heldVariable exempts a holder's later calls, and the processes that it starts, such as those of knownbug.ExpectFailure.
	heldVariable = "MASKSTORE_TEST_HOLDS_CORE_LOCK"
	// coresPerTest covers the peaks of a cluster and its load, which need about one core on average.
	coresPerTest = 4
)

// heldLock keeps the file from being closed by its finalizer.
var heldLock *flock.Flock

// Share is for a package that uses much CPU time. It waits while another one has called Reserve.
func Share() { acquireLock((*flock.Flock).RLock) }

// Reserve is for a package whose tests allow no late operation. It waits for all other holders.
// Unless the command has -parallel, it also leaves several cores to each parallel test.
func Reserve() {
	acquireLock((*flock.Flock).Lock)
	hasLimit := testing.Short()
	flag.Visit(func(f *flag.Flag) { hasLimit = hasLimit || f.Name == "test.parallel" })
	if !hasLimit {
		if err := flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0)/coresPerTest, 2))); err != nil {
			panic(err)
		}
	}
}

func acquireLock(lock func(*flock.Flock) error) {
	flag.Parse()
	// The go command puts each test binary into a subdirectory of its temporary directory.
	workDirectory := filepath.Dir(filepath.Dir(os.Args[0]))
	if testing.Short() || os.Getenv(heldVariable) != "" || !strings.HasPrefix(filepath.Base(workDirectory), "go-build") {
		return
	}
	heldLock = flock.New(filepath.Join(workDirectory, "cores.lock"))
	if err := lock(heldLock); err != nil {
		panic(err)
	}
	if err := os.Setenv(heldVariable, "1"); err != nil {
		panic(err)
	}
}
