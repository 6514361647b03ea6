package datagram

import (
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

// restartKeyring returns the keyring of a server that starts at startTime plus age.
func restartKeyring(t *testing.T, path string, age time.Duration, serial string) *Keyring {
	t.Helper()
	keyring := LoadKeyring(path)
	if err := keyring.Rotate(startTime.Add(age), pki.Identity{Serial: serial, Role: pki.RoleServer}, []byte("key"), nil); err != nil {
		t.Fatal(err)
	}
	return keyring
}

func TestCookieOutlivesRestartsAndOneRotation(t *testing.T) {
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
	if _, key := LoadKeyring(path).OpenCookie(startTime, cookie); key != nil {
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
		"new certificate": func(path string) *Keyring { return restartKeyring(t, path, 0, "2") },
		"another server":  func(path string) *Keyring { return restartKeyring(t, path+"2", 0, "1") },
		"unknown age":     func(path string) *Keyring { return restartKeyring(t, path, -2*MaxClockStep, "1") },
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
