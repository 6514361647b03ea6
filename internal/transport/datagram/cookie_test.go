package datagram

import (
	"cmp"
	"crypto/cipher"
	"encoding/hex"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
)

var (
	startTime   = time.Unix(1_800_000_000, 0).UTC()
	testSession = Session{Keys: testKeys, Address: netip.MustParseAddr("::1"), Client: pki.Identity{
		ID: "client-1", Site: "site 1", Role: pki.RoleClient, Serial: "abc", NotBefore: startTime, NotAfter: startTime.Add(time.Hour),
	}}
)

const day = 24 * time.Hour

// certificate is a server's. The zero value is valid for a year.
type certificate struct {
	serial, publicKey, revokedSerial string
	validity                         time.Duration
}

func (c certificate) rotate(t *testing.T, keyring *Keyring, age time.Duration) *Keyring {
	t.Helper()
	identity := pki.Identity{Serial: c.serial, Role: pki.RoleServer, NotAfter: startTime.Add(cmp.Or(c.validity, 365*day))}
	isRevoked := func(identity pki.Identity) bool { return identity.Serial == c.revokedSerial }
	if err := keyring.Rotate(startTime.Add(age), identity, []byte("key"+c.publicKey), isRevoked); err != nil {
		t.Fatal(err)
	}
	return keyring
}

// restartKeyring returns the keyring of a server that starts at startTime plus age.
func restartKeyring(t *testing.T, path string, age time.Duration, serial string) *Keyring {
	t.Helper()
	return certificate{serial: serial}.rotate(t, LoadKeyring(path, testPrivateKey), age)
}

func TestEveryCookieLasts16Days(t *testing.T) {
	keyring, cookies := LoadKeyring("", nil), map[time.Duration][]byte{}
	for age := time.Duration(0); age < 40*day; age += time.Hour {
		if age > 0 { // The last cookie before a rotation has the shortest life.
			cookies[age] = keyring.GetCurrentKey().SealCookie(testSession)
		}
		certificate{serial: "1"}.rotate(t, keyring, age)
		for cookieAge, expected := range map[time.Duration]bool{16 * day: true, MaxCookieLifetime: false} {
			cookie, isIssued := cookies[age-cookieAge]
			if _, key := keyring.OpenCookie(startTime.Add(age), cookie); isIssued && (key != nil) != expected {
				t.Fatalf("a cookie of %v is accepted: %t, expected %t", cookieAge, !expected, expected)
			}
		}
	}
}

// countingAEAD counts the attempts to decrypt.
type countingAEAD struct {
	cipher.AEAD
	openCount *int
}

func (c countingAEAD) Open(output, nonce, ciphertext, associatedData []byte) ([]byte, error) {
	*c.openCount++
	return c.AEAD.Open(output, nonce, ciphertext, associatedData)
}

func TestInvalidCookieIsNotTriedUnderEveryKey(t *testing.T) {
	keyring, openCount := LoadKeyring("", nil), 0
	for age := time.Duration(0); age < 20*day; age += time.Hour {
		certificate{serial: "1"}.rotate(t, keyring, age)
	}
	keys := *keyring.keys.Load()
	for _, key := range keys {
		key.aead.gcm = countingAEAD{key.aead.gcm, &openCount}
	}
	for firstByte := range 256 {
		keyring.OpenCookie(startTime, append([]byte{byte(firstByte)}, make([]byte, 100)...))
	}
	if len(keys) > 18 || openCount != len(keys) {
		t.Errorf("256 different cookies took %d decryptions with %d keys, expected one for each of at most 18", openCount, len(keys))
	}
}

func TestCookieOutlivesARenewalWhileItsCertificateIsValid(t *testing.T) {
	for name, test := range map[string]struct {
		renewed    certificate
		age        time.Duration
		isAccepted bool
	}{
		"renewed":         {certificate{serial: "2"}, 4 * day, true},
		"expired":         {certificate{serial: "2"}, 6 * day, false},
		"revoked":         {certificate{serial: "2", revokedSerial: "1"}, 4 * day, false},
		"new private key": {certificate{serial: "2", publicKey: "2"}, 0, false},
	} {
		path := filepath.Join(t.TempDir(), "keys")
		first := certificate{serial: "1", validity: 5 * day}.rotate(t, LoadKeyring(path, testPrivateKey), 0).GetCurrentKey()
		keyring := test.renewed.rotate(t, LoadKeyring(path, testPrivateKey), test.age)
		if _, key := keyring.OpenCookie(startTime.Add(test.age), first.SealCookie(testSession)); (key != nil) != test.isAccepted {
			t.Errorf("%s: the cookie is accepted: %t, expected %t", name, !test.isAccepted, test.isAccepted)
		}
		if keyring.GetCurrentKey().Secret == first.Secret {
			t.Errorf("%s: the new certificate uses the key of the old one", name)
		}
	}
}

// Release 0.2.0 wrote both files at startTime, for the certificate with serial number 1.
func TestKeyFileOfVersion1KeepsItsCookies(t *testing.T) {
	text, err := os.ReadFile("testdata/cookie-version-1")
	cookie, decodeErr := hex.DecodeString(string(text))
	if err := errors.Join(err, decodeErr); err != nil {
		t.Fatal(err)
	}
	// Each digit is the serial number at one start. The second start has a renewed certificate.
	for serials, expected := range map[string]Session{"1": testSession, "12": testSession, "2": {}} {
		directory := t.TempDir()
		if err := os.CopyFS(directory, os.DirFS("testdata")); err != nil {
			t.Fatal(err)
		}
		var keyring *Keyring
		for _, serial := range serials {
			keyring = restartKeyring(t, filepath.Join(directory, "cookie-keys-version-1"), time.Hour, string(serial))
		}
		if session, _ := keyring.OpenCookie(startTime.Add(time.Hour), cookie); session != expected {
			t.Errorf("after starts with the serial numbers %s the cookie opens as %+v, expected %+v", serials, session, expected)
		}
	}
}

func TestCookieOutlivesRestartsUntilItsKeyExpires(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys")
	first := restartKeyring(t, path, 0, "1")
	cookie := first.GetCurrentKey().SealCookie(testSession)
	for _, age := range []time.Duration{time.Minute, rotationInterval, MaxCookieLifetime - 1, MaxCookieLifetime} {
		keyring := restartKeyring(t, path, age, "1")
		if session, _ := keyring.OpenCookie(startTime.Add(age), cookie); (session == testSession) != (age < MaxCookieLifetime) {
			t.Errorf("after %v the cookie opens as %+v", age, session)
		}
		if isRotated := keyring.GetCurrentKey().Secret != first.GetCurrentKey().Secret; isRotated != (age >= rotationInterval) {
			t.Errorf("after %v isRotated is %v", age, isRotated)
		}
	}
	if _, key := LoadKeyring(path, testPrivateKey).OpenCookie(startTime, cookie); key != nil {
		t.Error("the expired key is still on disk")
	}
	if first.IsAccepted(startTime.Add(MaxCookieLifetime), first.GetCurrentKey()) {
		t.Error("an expired key is accepted until the next rotation")
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("Stat returned %v and %v, expected mode 0600", info, err)
	}
}

func TestCookieKeyIsDiscarded(t *testing.T) {
	for name, restart := range map[string]func(path string) *Keyring{
		"another server": func(path string) *Keyring { return restartKeyring(t, path+"2", 0, "1") },
		"unknown age":    func(path string) *Keyring { return restartKeyring(t, path, -2*MaxClockStep, "1") },
		"damaged file": func(path string) *Keyring {
			if err := os.Truncate(path, 20); err != nil {
				t.Fatal(err)
			}
			return restartKeyring(t, path, 0, "1")
		},
	} {
		path := filepath.Join(t.TempDir(), "keys")
		cookie := restartKeyring(t, path, 0, "1").GetCurrentKey().SealCookie(testSession)
		if _, key := restart(path).OpenCookie(startTime, cookie); key != nil {
			t.Errorf("%s: the cookie still opens", name)
		}
	}
}

func TestCookieGrantsOnlyTheClientRole(t *testing.T) {
	keyring, forged := restartKeyring(t, filepath.Join(t.TempDir(), "keys"), 0, "1"), testSession
	forged.Client.Role = pki.RoleAdmin
	if session, _ := keyring.OpenCookie(startTime, keyring.GetCurrentKey().SealCookie(forged)); session != testSession {
		t.Errorf("session is %+v, expected %+v", session, testSession)
	}
}

func TestCookieKeepsAPostdatedTimeOfIssuance(t *testing.T) {
	key, expected := restartKeyring(t, "", 0, "1").GetCurrentKey(), testSession
	expected.Client.KeyHash, expected.Client.PostdatedTo = pki.KeyHash{1}, startTime.Add(30*day)
	if actual, isValid := key.openCookie(key.SealCookie(expected)); !isValid || actual != expected {
		t.Errorf("the cookie has %+v, expected %+v", actual, expected)
	}
}
