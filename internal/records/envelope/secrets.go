package envelope

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2"

	"pickett.example/maskstore/internal/util/tomlfile"
)

const (
	secretsFormat  = 1
	secretsComment = "# Whoever has this file can decrypt every record, and nobody can without it.\n# Change it only with `maskstore key`. Never copy it to a server or a repair agent.\n"
)

// Secrets is the content of a secrets file.
//
// A value key is rotated in two steps. AddValueKey lets a host decrypt with it. Once every
// host has it, ActivateValueKey makes hosts encrypt with it. Keys are never removed.
type Secrets struct {
	Format         int        `toml:"format"`
	RecordIDSecret secret     `toml:"record_id_secret"`
	ActiveValueKey KeyID      `toml:"active_value_key"`
	ValueKeys      []ValueKey `toml:"value_keys"`
}

// ValueKey is one encryption key.
type ValueKey struct {
	ID        KeyID     `toml:"id"`
	Secret    secret    `toml:"secret"`
	CreatedAt time.Time `toml:"created_at"`
}

// KeyID names a value key. It is derived from the key, so it also detects a damaged key.
type KeyID [4]byte

func (id KeyID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText returns the ID in hexadecimal.
func (id KeyID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText is the inverse of MarshalText.
func (id *KeyID) UnmarshalText(text []byte) error { return decodeHex(id[:], text, "value key ID") }

type secret [32]byte

func (s secret) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

func (s *secret) UnmarshalText(text []byte) error { return decodeHex(s[:], text, "secret") }

func (s secret) getKeyID() KeyID {
	digest := sha256.Sum256(append([]byte("maskstore value key ID"), s[:]...))
	return KeyID(digest[:])
}

func decodeHex(dst, text []byte, name string) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(dst) {
		return fmt.Errorf("%s is malformed, expected %d hexadecimal digits", name, 2*len(dst))
	}
	copy(dst, decoded)
	return nil
}

// GenerateSecrets returns the secrets of a new cluster.
func GenerateSecrets() *Secrets {
	secrets := &Secrets{Format: secretsFormat}
	rand.Read(secrets.RecordIDSecret[:])
	secrets.ActiveValueKey = secrets.AddValueKey()
	return secrets
}

// LoadSecrets reads and validates a secrets file.
func LoadSecrets(path string) (*Secrets, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseSecrets(path, content)
}

func parseSecrets(path string, content []byte) (*Secrets, error) {
	secrets := &Secrets{}
	if err := tomlfile.Decode(path, bytes.NewReader(content), secrets); err != nil {
		return nil, err
	}
	if err := secrets.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return secrets, nil
}

// Encode returns the text of the secrets file.
func (s *Secrets) Encode() ([]byte, error) {
	text, err := toml.Marshal(s)
	return append([]byte(secretsComment), text...), err
}

// AddValueKey generates a value key, without activating it.
func (s *Secrets) AddValueKey() KeyID {
	key := ValueKey{CreatedAt: time.Now().UTC().Truncate(time.Second)}
	for key.Secret == (secret{}) || s.hasValueKey(key.ID) {
		rand.Read(key.Secret[:])
		key.ID = key.Secret.getKeyID()
	}
	s.ValueKeys = append(s.ValueKeys, key)
	return key.ID
}

// ActivateValueKey selects the key that encrypts new values.
func (s *Secrets) ActivateValueKey(id KeyID) error {
	if !s.hasValueKey(id) {
		return fmt.Errorf("%w: key ID is %s", ErrUnknownKey, id)
	}
	s.ActiveValueKey = id
	return nil
}

// ListValueKeyIDs returns the IDs of ValueKeys, the oldest first.
func (s *Secrets) ListValueKeyIDs() (ids []KeyID) {
	for _, key := range s.ValueKeys {
		ids = append(ids, key.ID)
	}
	return ids
}

func (s *Secrets) hasValueKey(id KeyID) bool {
	return slices.ContainsFunc(s.ValueKeys, func(key ValueKey) bool { return key.ID == id })
}

func (s *Secrets) validate() error {
	if s.Format != secretsFormat {
		return fmt.Errorf("format is %d, expected %d", s.Format, secretsFormat)
	}
	if s.RecordIDSecret == (secret{}) {
		return errors.New("record_id_secret is missing")
	}
	seen := map[KeyID]bool{}
	for _, key := range s.ValueKeys {
		if key.Secret.getKeyID() != key.ID || seen[key.ID] {
			return fmt.Errorf("value key %s is damaged or appears twice", key.ID)
		}
		seen[key.ID] = true
	}
	if !seen[s.ActiveValueKey] {
		return fmt.Errorf("active_value_key is %s, which is not in value_keys", s.ActiveValueKey)
	}
	return nil
}
