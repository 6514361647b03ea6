package envelope

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"pickett.example/maskstore/internal/util/atomicfile"
)

// HostKeyPrefix begins the key of each record that delivers value keys to a host.
// Such a record is sealed with the oldest value key, which every host has.
const HostKeyPrefix = "maskstore/hosts/"

// reservedKeyPrefix begins each key whose record ID is reserved. No host's ID begins with '_'.
const reservedKeyPrefix = HostKeyPrefix + "_reserved/"

// ReserveHostKey returns the variant of a host key that clients cannot write. Release 0.7.0 does not know it.
func ReserveHostKey(key string) string {
	return reservedKeyPrefix + strings.TrimPrefix(key, HostKeyPrefix)
}

// IsHostKey reports whether key begins with HostKeyPrefix.
func IsHostKey(key string) bool { return strings.HasPrefix(key, HostKeyPrefix) }

// AddValueKeys adds the value keys in the text of another secrets file to the keyring, and then to its own file.
// They stay in use if that file cannot be replaced.
func (k *Keyring) AddValueKeys(secretsText []byte) error {
	delivered, err := parseSecrets("delivered secrets", secretsText)
	if err != nil {
		return err
	}
	if err := k.addValueKeysInMemory(delivered); err != nil || k.file.Path == "" {
		return err
	}
	// A file that needs no change may be in a directory in which the lock cannot be created.
	if saved, err := LoadSecrets(k.file.Path); err != nil || saved.hasValueKeysOf(delivered) {
		return err
	}
	return UpdateSecrets(k.file.Path, func(saved *Secrets) error { return saved.mergeValueKeys(delivered) })
}

func (k *Keyring) addValueKeysInMemory(delivered *Secrets) error {
	k.reloadMutex.Lock()
	defer k.reloadMutex.Unlock()
	merged := *k.valueKeys.Load().secrets
	if err := merged.mergeValueKeys(delivered); err != nil {
		return err
	}
	return k.installValueKeys(&merged)
}

func (s *Secrets) hasValueKeysOf(other *Secrets) bool {
	return !slices.ContainsFunc(other.ValueKeys, func(key ValueKey) bool { return !s.hasValueKey(key.ID) })
}

// mergeValueKeys replaces ValueKeys with the keys of both files, each of which has the oldest key first.
// Where neither file orders two keys, the delivered one is the newer.
func (s *Secrets) mergeValueKeys(delivered *Secrets) error {
	if delivered.RecordIDSecret != s.RecordIDSecret {
		return errors.New("the delivered secrets have another record_id_secret")
	}
	merged := slices.Clone(delivered.ValueKeys)
	nextIndex := 0 // in merged, after the last key of s
	for _, key := range s.ValueKeys {
		index := slices.IndexFunc(merged, func(other ValueKey) bool { return other.ID == key.ID })
		if index < 0 {
			index = nextIndex
			merged = slices.Insert(merged, index, key)
		}
		nextIndex = max(nextIndex, index+1)
	}
	s.ValueKeys = merged
	return nil
}

// MergeForkedValueKeys adds the value keys of another copy of the administrator's file. If each copy has keys that the other lacks,
// only their hosts' clocks order them, so newerID must name one of those keys. The keys of its copy become the newer ones.
func (s *Secrets) MergeForkedValueKeys(other *Secrets, newerID KeyID) error {
	if other.RecordIDSecret != s.RecordIDSecret || s.hasValueKeysOf(other) || other.hasValueKeysOf(s) {
		if err := s.mergeValueKeys(other); err != nil {
			return err
		}
		lastID := s.ValueKeys[len(s.ValueKeys)-1].ID
		if newerID != (KeyID{}) && (!s.hasValueKey(newerID) || other.hasValueKey(newerID) != other.hasValueKey(lastID)) {
			return fmt.Errorf("--newer-key is %s, but the secrets files have %s as the newest key; if an earlier run has named the wrong one, "+
				"delete the other copy's new keys from this copy's file, and run the command again", newerID, lastID)
		}
		return nil
	}
	if s.hasValueKey(newerID) == other.hasValueKey(newerID) {
		return fmt.Errorf("this copy has added the keys %s, and the other %s; name the newest active one of those in --newer-key",
			slices.DeleteFunc(s.ListValueKeyIDs(), other.hasValueKey), slices.DeleteFunc(other.ListValueKeyIDs(), s.hasValueKey))
	}
	if other.hasValueKey(newerID) {
		return s.mergeValueKeys(other)
	}
	merged := *other
	err := merged.mergeValueKeys(s)
	s.ValueKeys = merged.ValueKeys
	return err
}

// UpdateSecrets applies change to the secrets file at path, and replaces it atomically.
// A lock keeps a concurrent update from dropping a value key.
func UpdateSecrets(path string, change func(*Secrets) error) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	// If root creates the empty lock file, the owner of the secrets must still be able to open it.
	lock := flock.New(filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".lock"), flock.SetPermissions(0o644))
	if err := lock.Lock(); err != nil {
		return fmt.Errorf("lock %s: %w", lock.Path(), err)
	}
	defer lock.Close()
	secrets, err := LoadSecrets(path)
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
	return atomicfile.Replace(path, text)
}
