package membership

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/repair/remote"
)

const recoveryLockPollInterval = 100 * time.Millisecond

// LockRecovery loads the key with which settle, recover and restore sign their epochs. It waits for the other runs
// of the state directory, because each new epoch would make them fail, and writes a line to notices if it does.
func LockRecovery(
	ctx context.Context, env remote.Environment, configuration config.Client, notices io.Writer,
) (publish recovery.Publisher, unlock func(), err error) {
	authority, err := configuration.LoadAuthority()
	if err != nil {
		return nil, nil, err
	}
	lock := flock.New(filepath.Join(configuration.StateDirectory, "recovery.lock"))
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		fmt.Fprintf(notices, "Waiting for another run of settle or recover, which holds %s.\n", lock.Path())
		_, err = lock.TryLockContext(ctx, recoveryLockPollInterval)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("lock %s: %w", lock.Path(), err)
	}
	return NewPublisher(env, authority.Key()), func() { lock.Close() }, nil
}
