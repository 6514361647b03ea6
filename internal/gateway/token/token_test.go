package token

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	firstSecret  = strings.Repeat("a", 16)
	secondSecret = strings.Repeat("b", 40)
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("the error is %v, expected one with %q", err, expectedText)
	}
}

func writeFile(t *testing.T, path, content string) {
	t.Helper()
	requireNoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
}

// loadTestSet returns a set in which firstSecret has the default name, and secondSecret the name "ward 7".
func loadTestSet(t *testing.T) *Set {
	path := filepath.Join(t.TempDir(), "gateway.token")
	writeFile(t, path, byteOrderMark+firstSecret+"\r\n\r\n# comment\r\n  "+secondSecret+"\tward 7\r\n")
	set, err := LoadSet(path)
	requireNoError(t, err)
	return set
}

// checkName reloads set. expectedName is empty if the secret must be refused.
func checkName(t *testing.T, set *Set, secret, expectedName string) {
	t.Helper()
	_, _ = set.Reload(time.Now())
	token, err := set.Authenticate(secret, time.Now())
	if (err == nil) != (expectedName != "") || (err == nil && token.Name != expectedName) {
		t.Errorf("%q authenticates as %v with the error %v, expected the name %q", secret, token, err, expectedName)
	}
}

func TestTokenFile(t *testing.T) {
	set := loadTestSet(t)
	checkName(t, set, firstSecret, defaultName)
	checkName(t, set, secondSecret, "ward 7")
	checkName(t, set, "", "")

	writeFile(t, set.tokenFile, "secret1\n"+firstSecret+"\n")
	if _, err := set.Reload(time.Now()); err == nil || !strings.Contains(err.Error(), "line 1") || strings.Contains(err.Error(), "secret1") {
		t.Errorf("a short token gives the error %v, expected one that names the line but not the token", err)
	}
	checkName(t, set, secondSecret, "")
	checkName(t, set, firstSecret, defaultName)

	writeFile(t, set.tokenFile, "")
	for _, isChangeExpected := range []bool{true, false} {
		if changed, err := set.Reload(time.Now()); changed != isChangeExpected || err != nil {
			t.Errorf("Reload of an emptied file returned %t and %v, expected %t", changed, err, isChangeExpected)
		}
	}
	checkName(t, set, firstSecret, "")
	_, err := LoadSet(set.tokenFile)
	requireError(t, err, "has no token")
}

func TestAddStoresNothingThatAuthenticates(t *testing.T) {
	set := loadTestSet(t)
	secret, err := Add(set.tokenFile, "pharmacy", fullScope, time.Time{})
	requireNoError(t, err)
	checkName(t, set, secret, "pharmacy")
	content, err := os.ReadFile(filepath.Join(GetDirectory(set.tokenFile), "pharmacy.toml"))
	requireNoError(t, err)
	if strings.Contains(string(content), strings.TrimPrefix(secret, secretPrefix)) || strings.Contains(string(content), "expires") {
		t.Errorf("the file is %q, expected neither the secret nor an expiry", content)
	}
	for text := range strings.SplitSeq(string(content), "'") {
		checkName(t, set, text, "")
	}
	for name, expected := range map[string]string{"pharmacy": "exists", defaultName: "exists", "../x": "name is", "": "name is"} {
		_, err = Add(set.tokenFile, name, fullScope, time.Time{})
		requireError(t, err, expected)
	}
}

func TestOneOfConcurrentAddsWithOneNameSucceeds(t *testing.T) {
	set := loadTestSet(t)
	var secret atomic.Pointer[string]
	var adds sync.WaitGroup
	for range 8 {
		adds.Go(func() {
			if added, err := Add(set.tokenFile, "pharmacy", fullScope, time.Time{}); err == nil && secret.Swap(&added) != nil {
				t.Error("a second Add succeeded")
			}
		})
	}
	adds.Wait()
	checkName(t, set, *secret.Load(), "pharmacy")
}

func TestRevokeKeepsTheTokenFileAndItsOtherLines(t *testing.T) {
	set := loadTestSet(t)
	before, err := os.Stat(set.tokenFile)
	requireNoError(t, err)
	requireNoError(t, Revoke(set.tokenFile, defaultName))
	checkName(t, set, firstSecret, "")
	checkName(t, set, secondSecret, "ward 7")
	requireError(t, Revoke(set.tokenFile, defaultName), "no token is named")
	requireNoError(t, Revoke(set.tokenFile, "ward 7"))
	if tokens, err := List(set.tokenFile); len(tokens) != 0 || err != nil {
		t.Errorf("List returned %v and %v, expected neither a token nor an error", tokens, err)
	}
	if after, err := os.Stat(set.tokenFile); err != nil || !os.SameFile(before, after) {
		t.Errorf("the file was replaced (error %v), which can change its owner", err)
	}
}

func TestOtherFilesDoNotBlockARevocation(t *testing.T) {
	set := loadTestSet(t)
	secret, err := Add(set.tokenFile, "pharmacy", fullScope, time.Time{})
	requireNoError(t, err)
	checkName(t, set, secret, "pharmacy")
	path := filepath.Join(GetDirectory(set.tokenFile), "pharmacy.toml")
	requireNoError(t, os.Link(path, path+"~"))
	writeFile(t, filepath.Join(GetDirectory(set.tokenFile), "broken.toml"), "format =")
	requireNoError(t, Revoke(set.tokenFile, "pharmacy"))
	requireNoError(t, os.Remove(set.tokenFile))
	requireNoError(t, os.Mkdir(set.tokenFile, 0o700)) // Unlike a mode, it gives root a read error too.
	checkName(t, set, secret, "")
	checkName(t, set, firstSecret, defaultName)
}

// deleted-token-file
func TestDeletedOrEmptyTokenFileHasNoValidToken(t *testing.T) {
	for _, removeTokens := range []func(string) error{os.Remove, func(path string) error { return os.Truncate(path, 0) }} {
		set := loadTestSet(t)
		secret, err := Add(set.tokenFile, "pharmacy", fullScope, time.Time{})
		requireNoError(t, err)
		requireNoError(t, removeTokens(set.tokenFile))
		checkName(t, set, firstSecret, "")
		checkName(t, set, secret, "pharmacy")
		_, err = LoadSet(set.tokenFile) // s4gate-1
		requireNoError(t, err)
		_, err = Add(set.tokenFile, "lab", fullScope, time.Time{})
		requireNoError(t, err)
		requireNoError(t, Revoke(set.tokenFile, "lab"))
		writeFile(t, set.tokenFile, firstSecret)
		checkName(t, set, firstSecret, defaultName)
	}
}

// writeScopedFile defines the token called name, with secret and one rule.
func writeScopedFile(t *testing.T, set *Set, name, secret, rule string) {
	t.Helper()
	content := fmt.Sprintf("format = 1\nsha256 = '%x'\nallow = ['%s']\n", sha256.Sum256([]byte(secret)), rule)
	writeFile(t, filepath.Join(GetDirectory(set.tokenFile), name+fileSuffix), content)
}

// s1client-6
func TestScopedSecretWithASecondDefinitionIsRefused(t *testing.T) {
	for _, rule := range []string{"read:Patient/7/**", "read:Patient/7*", "'"} {
		set := loadTestSet(t)
		writeScopedFile(t, set, "pharmacy", firstSecret, rule)
		checkName(t, set, firstSecret, "")
		checkName(t, set, secondSecret, "ward 7")
		_, err := LoadSet(set.tokenFile)
		requireError(t, err, "pharmacy.toml")

		writeFile(t, set.tokenFile, "")
		writeScopedFile(t, set, "copy", firstSecret, "read:**")
		checkName(t, set, firstSecret, "")
	}
}

// s1client-6
func TestRevokeRemovesEveryDefinitionOfTheSecret(t *testing.T) {
	for _, name := range []string{"pharmacy", "invalid", "first", "second"} {
		set := loadTestSet(t)
		writeFile(t, set.tokenFile, firstSecret+" first\n"+firstSecret+" second\n"+secondSecret+" other\n")
		writeScopedFile(t, set, "pharmacy", firstSecret, "read:Patient/7/**")
		writeScopedFile(t, set, "invalid", firstSecret, "read:Patient/7*")
		requireNoError(t, Revoke(set.tokenFile, name))
		checkName(t, set, firstSecret, "")
		if tokens, err := List(set.tokenFile); len(tokens) != 1 || tokens[0].Name != "other" || err != nil {
			t.Errorf("after the revocation of %s, List returned %v and %v, expected only the token \"other\"", name, tokens, err)
		}
	}
}

func TestStoredFormat(t *testing.T) {
	const stored = `format = 1
sha256 = '2bb80d537b1da3e38bd30361aa855686bde0eacd7162fef6a25fe97bf527a25b'
allow = ['read:Patient/*/MedicationRequest']
expires = 2030-01-02T03:04:05Z
`
	set := loadTestSet(t)
	path := filepath.Join(GetDirectory(set.tokenFile), "pharmacy.toml")
	expiresAt := time.Date(2030, 1, 2, 3, 4, 5, 0, time.UTC)
	writeFile(t, path, stored)
	_, err := set.Reload(time.Now())
	requireNoError(t, err)
	token, err := set.Authenticate("secret", expiresAt.Add(-time.Second))
	requireNoError(t, err)
	if !token.Scope.AllowsAccess(Read, "Patient/7/MedicationRequest") || !token.ExpiresAt.Equal(expiresAt) {
		t.Errorf("the token is %+v, expected the stored scope and expiry", token)
	}
	for _, edit := range [][2]string{{"= 1", "= 2"}, {"2bb8", ""}, {"expires", "expire"}, {"read:", "raed:"}, {"allow", "#"}} {
		writeFile(t, path, strings.Replace(stored, edit[0], edit[1], 1))
		_, err := set.Reload(time.Now())
		requireError(t, err, path)
		_, err = set.Authenticate("secret", expiresAt.Add(-time.Second))
		requireError(t, err, ErrUnknown.Error())
	}
}

func TestParseExpiry(t *testing.T) {
	now := time.Date(2027, 1, 9, 12, 0, 0, 0, time.UTC)
	for text, expected := range map[string]string{
		"90d":                       "2027-04-09T12:00:00Z",
		"1D":                        "2027-01-10T12:00:00Z",
		"1h30m":                     "2027-01-09T13:30:00Z",
		"2027-06-30":                "2027-06-30T00:00:00Z",
		"2027-06-30T10:00:00+02:00": "2027-06-30T08:00:00Z",
		"Never":                     "0001-01-01T00:00:00Z",
	} {
		if actual, err := ParseExpiry(text, now); err != nil || actual.Format(time.RFC3339) != expected {
			t.Errorf("ParseExpiry(%q) returned %v and %v, expected %s", text, actual, err, expected)
		}
	}
	for _, text := range []string{"", "90", "0", "0d", "-1h", "-1d", "1y", "2027-01-09", "0001-01-01", "9999999d"} {
		_, err := ParseExpiry(text, now)
		requireError(t, err, "expected a")
	}
}
