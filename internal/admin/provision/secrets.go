package provision

import (
	"bytes"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/records/envelope"
)

// UpdateSecrets applies change to the administrator's secrets file, if checkSecrets accepts it.
func (i *Issuer) UpdateSecrets(change func(*envelope.Secrets) error) error {
	return envelope.UpdateSecrets(i.admin.SecretsFile, func(secrets *envelope.Secrets) error {
		if err := i.checkSecrets(secrets); err != nil {
			return err
		}
		return change(secrets)
	})
}

func (i *Issuer) loadSecrets() (*envelope.Secrets, error) {
	secrets, err := envelope.LoadSecrets(i.admin.SecretsFile)
	if err != nil {
		return nil, err
	}
	return secrets, i.checkSecrets(secrets)
}

// checkSecrets refuses a file of another cluster, or one that lacks a value key of the map. That is an
// old copy, and distributing it would replace the only copies of a key with which records are encrypted.
func (i *Issuer) checkSecrets(secrets *envelope.Secrets) error {
	if _, err := i.admin.LoadKeyring(i.store.Map()); err != nil {
		return err
	}
	_, err := SelectNewestKey(secrets, i.store.Map().ListValueKeyIDs()...)
	return err
}

// SelectNewestKey returns the one of keyIDs that was added to secrets last. An empty ID stands for the active key of secrets.
func SelectNewestKey(secrets *envelope.Secrets, keyIDs ...[]byte) (envelope.KeyID, error) {
	newest := 0
	for _, id := range slices.Backward(keyIDs) {
		if len(id) == 0 {
			id = secrets.ActiveValueKey[:]
		}
		index := slices.IndexFunc(secrets.ValueKeys, func(key envelope.ValueKey) bool { return bytes.Equal(key.ID[:], id) })
		if index < 0 {
			return envelope.KeyID{}, fmt.Errorf("%w: the secrets file lacks key %x; it is an old copy, so replace it with the current file of a client or gateway", envelope.ErrUnknownKey, id)
		}
		newest = max(newest, index)
	}
	return secrets.ValueKeys[newest].ID, nil
}

// CheckActivation returns an error if secrets lacks keyID or a key of current, or if keyID precedes the active key.
func CheckActivation(secrets *envelope.Secrets, current *cluster.Map, keyID envelope.KeyID) error {
	if _, err := SelectNewestKey(secrets, current.ListValueKeyIDs()...); err != nil {
		return err
	}
	// The file's order covers the replaced keys that a stored map does not name.
	newest, err := SelectNewestKey(secrets, current.ValueKeyID, keyID[:])
	if current.IsValueKeyReplaced(keyID[:]) {
		copy(newest[:], current.ValueKeyID)
	}
	if err == nil && newest != keyID {
		return fmt.Errorf("value key %s was replaced by %s and may be stolen; add a new key instead", keyID, newest)
	}
	return err
}

// ListEarlierKeys returns the IDs of the keys that precede keyID in secrets.
func ListEarlierKeys(secrets *envelope.Secrets, keyID envelope.KeyID) (keyIDs [][]byte) {
	for _, key := range secrets.ValueKeys {
		if key.ID == keyID {
			break
		}
		keyIDs = append(keyIDs, key.ID[:])
	}
	return keyIDs
}
