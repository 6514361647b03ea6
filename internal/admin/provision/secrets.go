package provision

import (
	"fmt"
	"path/filepath"

	"github.com/gofrs/flock"

	"pickett.example/maskstore/internal/atomicfile"
	"pickett.example/maskstore/internal/envelope"
)

// UpdateSecrets applies change to the administrator's secrets file and replaces it atomically.
// A lock keeps a concurrent update from dropping a value key.
func (i *Issuer) UpdateSecrets(change func(*envelope.Secrets) error) error {
	path, err := filepath.EvalSymlinks(i.admin.SecretsFile)
	if err != nil {
		return err
	}
	lock := flock.New(filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".lock"))
	if err := lock.Lock(); err != nil {
		return fmt.Errorf("lock %s: %w", lock.Path(), err)
	}
	defer lock.Close()
	if _, err := i.admin.LoadKeyring(i.store.Map()); err != nil {
		return err
	}
	secrets, err := envelope.LoadSecrets(path)
	if err != nil {
		return err
	}
	if err := change(secrets); err != nil {
		return err
	}
	text, err := secrets.Encode()
	if err != nil {
		return err
	}
	return atomicfile.Write(path, text, secretFileMode)
}
