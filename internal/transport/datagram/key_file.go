package datagram

import (
	"crypto/cipher"
	"encoding/json"
	"os"
	"time"

	"pickett.example/maskstore/internal/util/atomicfile"
)

const (
	// keyFileVersion 4 seals the secrets, which earlier versions have in the clear.
	keyFileVersion = 4
	keyFilePurpose = "maskstore cookie keys 1"
)

// PrivateKey is the part of pki.Credentials that seals the key file, so that a copy of a data directory has no usable key.
type PrivateKey interface {
	NewKeyCipher(purpose string) cipher.AEAD
}

type keyFile struct {
	Version int         `json:"version"`
	Keys    []storedKey `json:"keys"` // the newest first
	// WallClockLead is how far the time in messages is ahead of the wall clock.
	WallClockLead time.Duration `json:"wall_clock_lead,omitempty"`
}

// storedKey has either SealedSecret or CookieKey.Secret.
type storedKey struct {
	CookieKey
	SealedSecret []byte `json:"sealed_secret,omitempty"`
}

// readKeyFile returns no keys for a file that is missing or damaged, and omits those that another private key has sealed.
func readKeyFile(path string, privateKey PrivateKey) (file keyFile, keys []*CookieKey) {
	if data, err := os.ReadFile(path); err != nil || json.Unmarshal(data, &file) != nil || file.Version > keyFileVersion {
		return keyFile{}, nil
	}
	fileCipher := privateKey.NewKeyCipher(keyFilePurpose)
	for _, stored := range file.Keys {
		key := stored.CookieKey
		if secret, err := fileCipher.Open(nil, nil, stored.SealedSecret, nil); err == nil {
			copy(key.Secret[:], secret)
		}
		if key.Secret != [32]byte{} {
			key.aead = newAEAD(key.Secret[:])
			keys = append(keys, &key)
		}
	}
	return file, keys
}

func writeKeyFile(path string, privateKey PrivateKey, keys []*CookieKey, wallClockLead time.Duration) error {
	file := keyFile{Version: keyFileVersion, WallClockLead: wallClockLead}
	fileCipher := privateKey.NewKeyCipher(keyFilePurpose)
	for _, key := range keys {
		stored := storedKey{CookieKey: *key, SealedSecret: fileCipher.Seal(nil, nil, key.Secret[:], nil)}
		stored.Secret = [32]byte{}
		file.Keys = append(file.Keys, stored)
	}
	data, err := json.Marshal(file)
	if err != nil {
		return err
	}
	return atomicfile.Write(path, data, 0o600)
}
