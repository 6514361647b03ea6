package provision

import (
	"archive/zip"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/envelope"
)

func TestAdminDirectoryOfThePreviousReleaseWorks(t *testing.T) {
	f := fixture{T: t, directory: t.TempDir()}
	archive, err := zip.OpenReader("testdata/admin-0.3.0.zip")
	f.check(err)
	defer archive.Close()
	f.check(os.CopyFS(f.directory, archive))
	admin, err := config.LoadClient(filepath.Join(f.directory, AdminConfigFileName))
	f.check(err)
	f.Issuer, err = OpenIssuer(admin)
	f.check(err)

	previous := f.store.Revocations()
	_, err = f.revokeLocally(Selection{IDs: []string{"gateway"}})
	f.check(err)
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
