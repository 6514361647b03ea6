package membership

import (
	"fmt"
	"path/filepath"

	"github.com/gofrs/flock"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/util/atomicfile"
)

// LockChanges takes the membership lock in the administrator's state directory, without waiting.
// The operating system releases it if the process is killed.
func LockChanges(stateDirectory string) (unlock func() error, err error) {
	if err := atomicfile.CreateDirectory(stateDirectory, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(stateDirectory, "membership.lock"))
	isLocked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock %s: %w", lock.Path(), err)
	}
	if !isLocked {
		return nil, fmt.Errorf("%w: another membership change holds %s; wait for it or stop it", cluster.ErrConflict, lock.Path())
	}
	return lock.Unlock, nil
}
