package datagram

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"os"
	"path/filepath"
	"testing"
	"time"
)

type fixedPrivateKey [32]byte

var testPrivateKey = fixedPrivateKey{1}

func (k fixedPrivateKey) NewKeyCipher(string) cipher.AEAD {
	block, _ := aes.NewCipher(k[:]) // The size is valid.
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

// 0.6 listed-16
func TestKeyFileOpensOnlyWithItsPrivateKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "keys")
	cookie := restartKeyring(t, path, 0, "1").GetCurrentKey().SealCookie(testSession)
	for privateKey, expected := range map[fixedPrivateKey]Session{testPrivateKey: testSession, {2}: {}} {
		if session, _ := LoadKeyring(path, privateKey).OpenCookie(startTime, cookie); session != expected {
			t.Errorf("with the private key %x the cookie opens as %+v, expected %+v", privateKey[0], session, expected)
		}
	}
}

// Release 0.6.0 wrote the file at startTime, for the certificate with serial number 1.
func TestKeyFileOfVersion3KeepsItsCookiesAndIsSealed(t *testing.T) {
	directory := t.TempDir()
	if err := os.CopyFS(directory, os.DirFS("testdata")); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(directory, "cookie-keys-version-3")
	cookie := LoadKeyring(path, testPrivateKey).GetCurrentKey().SealCookie(testSession)
	restartKeyring(t, path, time.Hour, "1")
	if data, err := os.ReadFile(path); err != nil || bytes.Contains(data, []byte(`"secret"`)) {
		t.Errorf("after a start the file is %s with error %v, expected no secret in the clear", data, err)
	}
	if session, _ := restartKeyring(t, path, time.Hour, "1").OpenCookie(startTime.Add(time.Hour), cookie); session != testSession {
		t.Errorf("the cookie opens as %+v, expected %+v", session, testSession)
	}
}
