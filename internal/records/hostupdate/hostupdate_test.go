package hostupdate

import (
	"bytes"
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

var wardIdentity = pki.Identity{ID: "ward", Site: "north", Role: pki.RoleClient}

// fixture is one workstation, and the administrator's authority and secrets.
type fixture struct {
	*testing.T
	authority   *pki.Authority
	secrets     *envelope.Secrets
	directory   string
	key         ed25519.PrivateKey
	credentials *pki.Credentials
	keyring     *envelope.Keyring
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newFixture(t *testing.T) fixture {
	f := fixture{T: t, authority: must(pki.NewAuthority("test")), secrets: envelope.GenerateSecrets(), directory: t.TempDir(), key: pki.GenerateKey()}
	for name, content := range map[string][]byte{
		"ca.crt": f.authority.CertificatePEM(), "client.crt": f.issueCertificate(wardIdentity, f.key, 1),
		"client.key": pki.EncodeKey(f.key), "secrets.toml": must(f.secrets.Encode()),
	} {
		f.check(os.WriteFile(f.getPath(name), content, 0o600))
	}
	f.credentials = must(pki.LoadCredentials(f.getPath("ca.crt"), f.getPath("client.crt"), f.getPath("client.key")))
	f.keyring = must(envelope.LoadKeyring(f.getPath("secrets.toml")))
	return f
}

func (f fixture) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f fixture) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f fixture) issueCertificate(identity pki.Identity, key ed25519.PrivateKey, hourCount time.Duration) []byte {
	return must(f.authority.Issue(identity, key.Public().(ed25519.PublicKey), time.Now(), hourCount*time.Hour))
}

func (f fixture) signUpdate(certificatePEM []byte) []byte {
	return must(Sign(certificatePEM, f.secrets, f.authority.Key()))
}

func (f fixture) expectFiles(certificatePEM []byte, keyIDs []envelope.KeyID) {
	f.Helper()
	if actual := must(os.ReadFile(f.getPath("client.crt"))); !bytes.Equal(actual, certificatePEM) {
		f.Errorf("certificate is %s, expected %s", actual, certificatePEM)
	}
	if actual := must(envelope.LoadSecrets(f.getPath("secrets.toml"))).ListValueKeyIDs(); !slices.Equal(actual, keyIDs) {
		f.Errorf("value keys are %v, expected %v", actual, keyIDs)
	}
}

func TestReplayedUpdateChangesNothing(t *testing.T) {
	f := newFixture(t)
	f.secrets.AddValueKey()
	earlier, renewal := f.signUpdate(f.issueCertificate(wardIdentity, f.key, 2)), f.issueCertificate(wardIdentity, f.key, 3)
	f.secrets.AddValueKey()
	for _, document := range [][]byte{f.signUpdate(renewal), earlier} {
		f.check(Install(document, f.credentials, f.keyring))
		f.expectFiles(renewal, f.secrets.ListValueKeyIDs())
	}
}

func TestInvalidUpdateChangesNothing(t *testing.T) {
	f := newFixture(t)
	original, originalKeyIDs := must(os.ReadFile(f.getPath("client.crt"))), f.secrets.ListValueKeyIDs()
	otherSite := f.signUpdate(f.issueCertificate(pki.Identity{ID: "ward", Site: "south", Role: pki.RoleClient}, f.key, 2))
	postdated := f.signUpdate(must(f.authority.Issue(wardIdentity, f.key.Public().(ed25519.PublicKey), time.Now().AddDate(0, 1, 0), time.Hour)))
	f.secrets.AddValueKey()
	renewal := f.issueCertificate(wardIdentity, f.key, 2)
	for expected, document := range map[string][]byte{
		"signature is not from":            must(Sign(renewal, f.secrets, f.key)),
		"not encrypted to this host's key": f.signUpdate(f.issueCertificate(wardIdentity, pki.GenerateKey(), 2)),
		"document has 20 bytes":            f.signUpdate(renewal)[:20],
		"another ID, role, site or key":    otherSite,
		"is valid from":                    postdated,
		"another record_id_secret":         must(Sign(original, envelope.GenerateSecrets(), f.authority.Key())),
	} {
		if err := Install(document, f.credentials, f.keyring); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
		f.expectFiles(original, originalKeyIDs)
	}
}

func TestKeysAreUsableAlthoughTheSecretsFileCannotBeReplaced(t *testing.T) {
	f := newFixture(t)
	originalKeyIDs, keyID := f.secrets.ListValueKeyIDs(), f.secrets.AddValueKey()
	lockPath, renewal := f.getPath(".secrets.toml.lock"), f.issueCertificate(wardIdentity, f.key, 2)
	f.check(os.Symlink("absent/lock", lockPath)) // Root could write to a read-only directory.
	if err := Install(f.signUpdate(renewal), f.credentials, f.keyring); err == nil {
		t.Error("Install returned nil, expected the error of the lock")
	}
	_, _, err := f.keyring.SealVersion(keyID[:], wire.RecordID{}, wire.Version{}, envelope.Plaintext{})
	f.check(err)
	f.expectFiles(renewal, originalKeyIDs)

	f.check(os.Remove(lockPath))
	f.check(Install(f.signUpdate(renewal), f.credentials, f.keyring))
	f.expectFiles(renewal, f.secrets.ListValueKeyIDs())
}

func TestUpdateKeepsTheModeAndTheSymbolicLink(t *testing.T) {
	f := newFixture(t)
	f.check(os.Rename(f.getPath("client.crt"), f.getPath("target")))
	f.check(os.Symlink("target", f.getPath("client.crt")))
	f.check(os.Chmod(f.getPath("target"), 0o640))
	renewal := f.issueCertificate(wardIdentity, f.key, 2)
	f.check(Install(f.signUpdate(renewal), f.credentials, f.keyring))
	if mode := must(os.Stat(f.getPath("target"))).Mode(); mode != 0o640 || !bytes.Equal(must(os.ReadFile(f.getPath("target"))), renewal) {
		t.Errorf("the link's target has mode %v, expected the renewal with mode 0640", mode)
	}
}
