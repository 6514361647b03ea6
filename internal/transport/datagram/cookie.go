package datagram

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"math"
	"math/big"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/pki"
)

const (
	// MaxCookieLifetime is the age at which a cookie key, and so each of its cookies, expires.
	// It exceeds rotationInterval by over 16 days, so a workstation that was off for two weeks needs no handshake.
	MaxCookieLifetime = 17 * 24 * time.Hour
	rotationInterval  = 23 * time.Hour
	// MaxClockStep is how far the wall clock may step back before a key's age counts as unknown.
	MaxClockStep = time.Hour
	// KeyFileName is the file in a server's data directory that lets cookies outlive a restart.
	KeyFileName = "cookie-keys"

	cookieFixedBytes = len(Keys{}) + 4 + 4 + 1 + 1
	fieldSeparator   = "\x00" // no ID or site contains it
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
	Secret    [32]byte  `json:"secret,omitzero"`
	CreatedAt time.Time `json:"created_at"`
	// Prefix starts each cookie, so that opening one needs no trial of every key. It is empty in a file of version 1.
	Prefix []byte `json:"prefix"`
	// Server and PublicKey are those of the certificate under which the key issues cookies.
	Server    pki.Identity `json:"server"`
	PublicKey []byte       `json:"public_key"`
	// Version1Serial is all that a file of version 1 says about that certificate.
	Version1Serial string `json:"server_serial,omitempty"`

	aead *syntheticNonceAEAD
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
	plaintext = slices.Concat(plaintext, address, serial.Bytes(), []byte(client.ID+fieldSeparator+client.Site))
	if client.KeyHash != (pki.KeyHash{}) {
		plaintext = slices.Concat(plaintext, []byte(fieldSeparator), client.KeyHash[:])
		if !client.PostdatedTo.IsZero() {
			plaintext = binary.BigEndian.AppendUint64(plaintext, uint64(client.PostdatedTo.Unix()))
		}
	}
	return k.aead.sealPlaintext(slices.Clone(k.Prefix), plaintext, nil)
}

var cookieBufferPool = sync.Pool{New: func() any { return new([MaxCookieBytes]byte) }}

func (k *CookieKey) openCookie(cookie []byte) (session Session, isValid bool) {
	sealed, hasPrefix := bytes.CutPrefix(cookie, k.Prefix)
	if !hasPrefix {
		return Session{}, false
	}
	buffer := cookieBufferPool.Get().(*[MaxCookieBytes]byte)
	defer cookieBufferPool.Put(buffer)
	plaintext, err := k.aead.openCiphertext(buffer[:0], sealed, nil)
	if err != nil || len(plaintext) < cookieFixedBytes {
		return Session{}, false
	}
	serialStart := cookieFixedBytes + int(plaintext[cookieFixedBytes-2])
	namesStart := serialStart + int(plaintext[cookieFixedBytes-1])
	if namesStart > len(plaintext) {
		return Session{}, false
	}
	address, _ := netip.AddrFromSlice(plaintext[cookieFixedBytes:serialStart])
	// One allocation holds all three strings.
	serial := formatSerial(make([]byte, 0, 256), plaintext[serialStart:namesStart])
	text := string(append(serial, plaintext[namesStart:]...))
	id, fields, _ := strings.Cut(text[len(serial):], fieldSeparator)
	site, keyHashField, _ := strings.Cut(fields, fieldSeparator)
	var keyHash pki.KeyHash
	var postdatedTo time.Time
	if seconds := keyHashField[copy(keyHash[:], keyHashField):]; len(seconds) == 8 {
		postdatedTo = time.Unix(int64(binary.BigEndian.Uint64([]byte(seconds))), 0).UTC()
	}
	getTime := func(offset int) time.Time {
		return time.Unix(int64(binary.BigEndian.Uint32(plaintext[offset:])), 0).UTC()
	}
	return Session{Keys: Keys(plaintext), Address: address, Client: pki.Identity{
		Role: pki.RoleClient, Serial: text[:len(serial)], ID: id, Site: site,
		NotBefore: getTime(len(Keys{})), NotAfter: getTime(len(Keys{}) + 4), KeyHash: keyHash, PostdatedTo: postdatedTo,
	}}, true
}

// formatSerial writes number to the empty buffer, in hexadecimal without a leading zero.
func formatSerial(buffer, number []byte) []byte {
	if len(number) == 0 {
		return append(buffer, '0')
	}
	return bytes.TrimPrefix(hex.AppendEncode(buffer, number), []byte("0"))
}

// Keyring holds one server's current cookie key and its predecessors.
// It is safe for concurrent use, except that calls of Rotate must not overlap.
type Keyring struct {
	path       string
	privateKey PrivateKey
	keys       atomic.Pointer[[]*CookieKey]
	isSaved    bool
	clock      messageClock
}

// LoadKeyring returns the keyring at path, or one in memory if path is empty, for which privateKey may be nil.
// The caller calls Rotate before any use.
// A file that is missing or damaged gives an empty keyring, which costs each client one handshake.
func LoadKeyring(path string, privateKey PrivateKey) *Keyring {
	file, keys := readKeyFile(path, privateKey)
	keyring := &Keyring{path: path, privateKey: privateKey, isSaved: file.Version == keyFileVersion}
	keyring.keys.Store(&keys)
	if info, err := os.Stat(path); err == nil && len(keys) > 0 {
		c := &keyring.clock
		c.loadedLead, c.savedLead, c.modifiedAt = file.WallClockLead, file.WallClockLead, info.ModTime()
		c.loadedTime = time.Duration(c.modifiedAt.UnixNano()) + c.loadedLead
		c.wallClockLead.Store(int64(c.loadedLead))
	}
	return keyring
}

// Rotate adds a key for the server's current certificate if one is due, and discards the expired keys. It keeps those
// of an earlier certificate only while that is valid and has the same publicKey.
// After an error the change is in effect but not on disk, and the next call writes it again.
func (r *Keyring) Rotate(now time.Time, server pki.Identity, publicKey []byte, isRevoked func(pki.Identity) bool) error {
	previous := *r.keys.Load()
	for _, key := range previous {
		if key.PublicKey == nil && key.Version1Serial == server.Serial {
			key.Version1Serial, key.Server, key.PublicKey = "", server, publicKey
			r.isSaved = false
		}
	}
	keys := slices.DeleteFunc(slices.Clone(previous), func(key *CookieKey) bool {
		isRetired := key.Server.Serial != server.Serial && (now.After(key.Server.NotAfter) || isRevoked(key.Server))
		return isRetired || !bytes.Equal(key.PublicKey, publicKey) || !key.isValid(now)
	})
	if len(keys) == 0 || keys[0].Server.Serial != server.Serial || now.Sub(keys[0].CreatedAt) >= rotationInterval {
		key := &CookieKey{CreatedAt: now.Round(0), Prefix: make([]byte, 1), Server: server, PublicKey: publicKey}
		rand.Read(key.Prefix)
		rand.Read(key.Secret[:])
		key.aead = newAEAD(key.Secret[:])
		keys = slices.Insert(keys, 0, key)
	}
	lead := time.Duration(r.clock.wallClockLead.Load())
	if r.isSaved && slices.Equal(keys, previous) && lead == r.clock.savedLead {
		r.recordWallTime(now)
		return nil
	}
	r.keys.Store(&keys)
	var err error
	if r.path != "" {
		err = writeKeyFile(r.path, r.privateKey, keys, lead)
	}
	if r.isSaved = err == nil; r.isSaved {
		r.clock.savedLead, r.clock.modifiedAt = lead, time.Time{}
		r.recordWallTime(now)
	}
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
