package provision

import (
	"archive/zip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/records/envelope"
)

func openPreviousDirectory(t *testing.T) fixture {
	f := fixture{T: t, directory: t.TempDir()}
	archive, err := zip.OpenReader("testdata/admin-0.3.0.zip")
	f.check(err)
	defer archive.Close()
	f.check(os.CopyFS(f.directory, archive))
	admin, err := config.LoadClient(filepath.Join(f.directory, AdminConfigFileName))
	f.check(err)
	f.Issuer, err = OpenIssuer(admin)
	f.check(err)
	return f
}

func TestAdminDirectoryOfThePreviousReleaseWorks(t *testing.T) {
	f := openPreviousDirectory(t)
	previous := f.store.Revocations()
	_, err := f.revokeLocally(Selection{IDs: []string{"gateway"}})
	f.check(err)
	if current := f.store.Revocations(); !current.IsSingleDocument() || current.Version <= previous.Version {
		t.Errorf("the list is %s, expected one document with a version above %d", current.Signed(), previous.Version)
	}
	if current := f.store.Revocations(); previous.Version != 2 || previous.Merge(current) != current {
		t.Errorf("list %s does not supersede %s", current.Signed(), previous.Signed())
	}
	certificates, err := f.ListCertificates()
	f.check(err)
	var revokedIDs []string
	for _, certificate := range certificates {
		if renewed, err := f.Renew(certificate, time.Hour); (err != nil) != certificate.IsRevoked || renewed.IsRevoked {
			t.Errorf("the renewal of %+v returned %v, expected an error only for a revoked certificate", certificate.Identity, err)
		} else if certificate.IsRevoked {
			revokedIDs = append(revokedIDs, certificate.ID)
		}
	}
	if expected := []string{"breached", "gateway", "stolen"}; !slices.Equal(revokedIDs, expected) {
		t.Errorf("the revoked IDs are %v, expected %v", revokedIDs, expected)
	}

	f.check(f.UpdateSecrets(func(secrets *envelope.Secrets) error {
		f.expectError(CheckActivation(secrets, f.Map(), secrets.ValueKeys[1].ID), "was replaced by")
		keyID := secrets.AddValueKey()
		if earlierIDs := ListEarlierKeys(secrets, keyID); len(earlierIDs) != 3 {
			t.Errorf("the next map would list the replaced keys %x, expected 3", earlierIDs)
		}
		return CheckActivation(secrets, f.Map(), keyID)
	}))
}

func TestNextRevocationListsTheKeysThatThePreviousReleaseRevoked(t *testing.T) {
	f := openPreviousDirectory(t)
	_, err := f.revokeLocally(Selection{IDs: []string{"gateway"}})
	f.check(err)
	certificates, err := f.ListCertificates()
	f.check(err)
	for _, certificate := range certificates {
		if isListed := f.store.Revocations().IsKeyRevoked(certificate.KeyHash); isListed != certificate.IsRevoked {
			t.Errorf("the key of %q is listed: %t, expected %t", certificate.ID, isListed, certificate.IsRevoked)
		}
	}
}

func TestIssuerRefusesADamagedRevocationList(t *testing.T) {
	f := openPreviousDirectory(t)
	f.check(os.Truncate(filepath.Join(f.admin.StateDirectory, cluster.RevocationsFileName), 40))
	_, err := OpenIssuer(f.admin)
	f.expectError(err, cluster.RevocationsFileName)
}
