package datagram

import (
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"math"
	"math/big"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/atomicfile"
	"pickett.example/maskstore/internal/pki"
)

const (
	// MaxCookieLifetime is the age at which a cookie key, and so each of its cookies, expires.
	MaxCookieLifetime = 48 * time.Hour
	rotationInterval  = 24 * time.Hour
	// MaxClockStep is how far the wall clock may step back before a key's age counts as unknown.
	MaxClockStep = time.Hour

	keyFileVersion   = 1
	cookieFixedBytes = len(Keys{}) + 4 + 4 + 1 + 1
	fieldSeparator   = "\x00" // no ID contains it
)

// Session is the content of a cookie.
type Session struct {
	Keys Keys
	// Client always has pki.RoleClient, so that a stolen cookie key cannot impersonate an administrator.
	Client pki.Identity
	// Address is the IP address at which the client has been shown to receive packets.
	Address netip.Addr
}

// CookieKey seals and opens cookies.
type CookieKey struct {
	Secret    [32]byte  `json:"secret"`
	CreatedAt time.Time `json:"created_at"`
	// ServerSerial is that of the server's certificate. A new certificate discards the key.
	ServerSerial string `json:"server_serial"`

	aead cipher.AEAD
}

// GetExpiry returns the time from which the key's cookies are rejected.
func (k *CookieKey) GetExpiry() time.Time { return k.CreatedAt.Add(MaxCookieLifetime) }

func (k *CookieKey) isValid(now time.Time) bool {
	return now.Before(k.GetExpiry()) && now.After(k.CreatedAt.Add(-MaxClockStep))
}

// SealCookie returns a cookie that holds session. Every request datagram carries it, so its encoding is compact.
func (k *CookieKey) SealCookie(session Session) []byte {
	client, address := session.Client, session.Address.AsSlice()
	serial, isHexadecimal := new(big.Int).SetString(client.Serial, 16)
	if !isHexadecimal {
		panic("datagram: serial number is not hexadecimal: " + client.Serial)
	}
	plaintext := binary.BigEndian.AppendUint32(session.Keys[:], uint32(client.NotBefore.Unix()))
	plaintext = binary.BigEndian.AppendUint32(plaintext, uint32(min(client.NotAfter.Unix(), math.MaxUint32)))
	plaintext = append(plaintext, byte(len(address)), byte(len(serial.Bytes())))
	return k.aead.Seal(nil, nil, slices.Concat(plaintext, address, serial.Bytes(), []byte(client.ID+fieldSeparator+client.Site)), nil)
}

func (k *CookieKey) openCookie(cookie []byte) (session Session, isValid bool) {
	plaintext, err := k.aead.Open(nil, nil, cookie, nil)
	if err != nil || len(plaintext) < cookieFixedBytes {
		return Session{}, false
	}
	serialStart := cookieFixedBytes + int(plaintext[cookieFixedBytes-2])
	namesStart := serialStart + int(plaintext[cookieFixedBytes-1])
	if namesStart > len(plaintext) {
		return Session{}, false
	}
	address, _ := netip.AddrFromSlice(plaintext[cookieFixedBytes:serialStart])
	id, site, _ := strings.Cut(string(plaintext[namesStart:]), fieldSeparator)
	getTime := func(offset int) time.Time {
		return time.Unix(int64(binary.BigEndian.Uint32(plaintext[offset:])), 0).UTC()
	}
	return Session{Keys: Keys(plaintext), Address: address, Client: pki.Identity{
		Role: pki.RoleClient, Serial: new(big.Int).SetBytes(plaintext[serialStart:namesStart]).Text(16), ID: id, Site: site,
		NotBefore: getTime(len(Keys{})), NotAfter: getTime(len(Keys{}) + 4),
	}}, true
}

type keyFile struct {
	Version int          `json:"version"`
	Keys    []*CookieKey `json:"keys"` // the newest first
}

// Keyring holds one server's current cookie key and its predecessor.
// It is safe for concurrent use, except that calls of Rotate must not overlap.
type Keyring struct {
	path    string
	keys    atomic.Pointer[[]*CookieKey]
	isSaved bool
}

// LoadKeyring returns the keyring that is stored at path. The caller calls Rotate before it uses the keyring.
// A file that is missing or damaged gives an empty keyring, which costs each client one handshake.
func LoadKeyring(path string) *Keyring {
	var file keyFile
	if data, err := os.ReadFile(path); err != nil || json.Unmarshal(data, &file) != nil || file.Version != keyFileVersion {
		file.Keys = nil
	}
	file.Keys = slices.DeleteFunc(file.Keys, func(key *CookieKey) bool { return key == nil || key.Secret == [32]byte{} })
	for _, key := range file.Keys {
		key.aead = newAEAD(key.Secret[:])
	}
	keyring := &Keyring{path: path, isSaved: true}
	keyring.keys.Store(&file.Keys)
	return keyring
}

// Rotate discards the keys that have expired or belong to another certificate, and adds a key if one is due.
// After an error the change is in effect but not on disk, and the next call writes it again.
func (r *Keyring) Rotate(now time.Time, serverSerial string) error {
	previous := *r.keys.Load()
	keys := slices.DeleteFunc(slices.Clone(previous), func(key *CookieKey) bool { return key.ServerSerial != serverSerial || !key.isValid(now) })
	if len(keys) == 0 || now.Sub(keys[0].CreatedAt) >= rotationInterval {
		key := &CookieKey{CreatedAt: now.Round(0), ServerSerial: serverSerial}
		rand.Read(key.Secret[:])
		key.aead = newAEAD(key.Secret[:])
		keys = slices.Insert(keys, 0, key)
	}
	if r.isSaved && slices.Equal(keys, previous) {
		return nil
	}
	r.keys.Store(&keys)
	data, err := json.Marshal(keyFile{keyFileVersion, keys})
	if err == nil {
		err = atomicfile.Write(r.path, data, 0o600)
	}
	r.isSaved = err == nil
	return err
}

// GetCurrentKey returns the key for new cookies.
func (r *Keyring) GetCurrentKey() *CookieKey { return (*r.keys.Load())[0] }

// IsAccepted reports whether the cookies of key are still valid.
func (r *Keyring) IsAccepted(now time.Time, key *CookieKey) bool {
	return slices.Contains(*r.keys.Load(), key) && key.isValid(now)
}

// OpenCookie returns the content of cookie and the key that sealed it, or a nil key if the cookie is not valid.
func (r *Keyring) OpenCookie(now time.Time, cookie []byte) (Session, *CookieKey) {
	for _, key := range *r.keys.Load() {
		if session, isValid := key.openCookie(cookie); isValid && key.isValid(now) {
			return session, key
		}
	}
	return Session{}, nil
}
