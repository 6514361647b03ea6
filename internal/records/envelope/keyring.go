package envelope

import (
	"context"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"hash"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/crypto/chacha20poly1305"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/reload"
)

// Keyring holds a cluster's secrets in usable form. It is safe for concurrent use.
type Keyring struct {
	recordIDSecret secret
	scratchPool    sync.Pool

	reloadMutex sync.Mutex
	file        reload.File // its Path is empty for a keyring in memory
	valueKeys   atomic.Pointer[valueKeySet]
}

// valueKeySet is immutable.
type valueKeySet struct {
	secrets  *Secrets
	activeID KeyID
	active   cipher.AEAD
	byID     map[KeyID]cipher.AEAD
}

// scratchState keeps the arguments of interface methods from escaping to the heap on every call.
type scratchState struct {
	mac    hash.Hash
	buffer [wire.MaxKeyBytes]byte
}

// NewKeyring returns a keyring for secrets that never reloads.
func NewKeyring(secrets *Secrets) (*Keyring, error) {
	if err := secrets.validate(); err != nil {
		return nil, err
	}
	keyring := &Keyring{recordIDSecret: secrets.RecordIDSecret}
	return keyring, keyring.installValueKeys(secrets)
}

// LoadKeyring returns a keyring for the secrets file at path.
func LoadKeyring(path string) (*Keyring, error) {
	secrets, err := LoadSecrets(path)
	if err != nil {
		return nil, err
	}
	keyring := &Keyring{file: reload.File{Path: path}, recordIDSecret: secrets.RecordIDSecret}
	return keyring, keyring.installValueKeys(secrets)
}

// GetRecordID returns the name under which servers store key.
func (k *Keyring) GetRecordID(key string) wire.RecordID {
	scratch := k.getScratch()
	scratch.mac.Reset()
	scratch.mac.Write(append(scratch.buffer[:0], key...))
	record := wire.RecordID(scratch.mac.Sum(scratch.buffer[:0]))
	k.scratchPool.Put(scratch)
	if strings.HasPrefix(key, reservedKeyPrefix) {
		return record.Reserve()
	}
	return record
}

// RecordIDCheck returns a public value that identifies the record ID secret.
func (k *Keyring) RecordIDCheck() []byte {
	check := k.GetRecordID("\xffrecord ID check") // This is not UTF-8, so no record has it as its key.
	return check[:]
}

// ActiveKeyID returns the ID of the value key that Seal uses.
func (k *Keyring) ActiveKeyID() KeyID { return k.valueKeys.Load().activeID }

// Reload reads the secrets file again and reports whether the value keys changed.
// After an error the previous keys stay in use.
func (k *Keyring) Reload() (bool, error) {
	if k.file.Path == "" {
		return false, nil
	}
	k.reloadMutex.Lock()
	defer k.reloadMutex.Unlock()
	return k.file.LoadIfChanged(k.loadValueKeys)
}

func (k *Keyring) loadValueKeys(content []byte) (changed bool, err error) {
	secrets, err := parseSecrets(k.file.Path, content)
	if err != nil {
		return false, err
	}
	if secrets.RecordIDSecret != k.recordIDSecret {
		return false, fmt.Errorf("%s: record_id_secret changed, so the file belongs to another cluster", k.file.Path)
	}
	previous := k.valueKeys.Load()
	for id := range previous.byID {
		if !secrets.hasValueKey(id) {
			return false, fmt.Errorf("%s: value key %s was removed, which would make its values unreadable", k.file.Path, id)
		}
	}
	if secrets.ActiveValueKey == previous.activeID && len(secrets.ValueKeys) == len(previous.byID) {
		return false, nil
	}
	return true, k.installValueKeys(secrets)
}

// WatchFile calls Reload periodically until ctx ends, so that a key rotation needs no restart.
func (k *Keyring) WatchFile(ctx context.Context, logger *slog.Logger) {
	reload.Poll(ctx, logger, "secrets file", func(time.Time) (bool, error) { return k.Reload() })
}

func (k *Keyring) installValueKeys(secrets *Secrets) error {
	keys := &valueKeySet{secrets: new(*secrets), activeID: secrets.ActiveValueKey, byID: map[KeyID]cipher.AEAD{}}
	for _, key := range secrets.ValueKeys {
		aead, err := chacha20poly1305.NewX(key.Secret[:])
		if err != nil {
			return err
		}
		keys.byID[key.ID] = aead
	}
	keys.active = keys.byID[keys.activeID]
	k.valueKeys.Store(keys)
	return nil
}

// findValueKey reloads the secrets file before it reports a key as unknown.
func (k *Keyring) findValueKey(id KeyID) (cipher.AEAD, error) {
	if aead, ok := k.valueKeys.Load().byID[id]; ok {
		return aead, nil
	}
	if _, err := k.Reload(); err != nil {
		return nil, fmt.Errorf("%w: key ID is %s, and the reload failed: %w", ErrUnknownKey, id, err)
	}
	if aead, ok := k.valueKeys.Load().byID[id]; ok {
		return aead, nil
	}
	return nil, fmt.Errorf(`%w: key ID is %s; run "maskstore fleet publish", or copy the administrator's current secrets file to this host`,
		ErrUnknownKey, id)
}

func (k *Keyring) getScratch() *scratchState {
	if scratch, ok := k.scratchPool.Get().(*scratchState); ok {
		return scratch
	}
	return &scratchState{mac: hmac.New(sha256.New, k.recordIDSecret[:])}
}
