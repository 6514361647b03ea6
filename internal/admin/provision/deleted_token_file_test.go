package provision

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/gateway/token"
)

// s4gate-1
func TestRepeatedInstallKeepsADeletedTokenRevoked(t *testing.T) {
	f, installed := newFixture(t), filepath.Join(t.TempDir(), "gateway")
	bundle, err := f.createBundle(KindGateway, "ehr", "site-1")
	f.check(err)
	_, err = InstallBundle(bundle, installed)
	f.check(err)
	tokenPath := filepath.Join(installed, GatewayTokenFileName)
	secret := strings.TrimSpace(string(f.readFile(tokenPath)))
	removeErr := os.Remove(tokenPath)
	_, err = InstallBundle(bundle, installed)
	f.check(errors.Join(removeErr, err))
	if set, err := token.LoadSet(tokenPath); err == nil {
		if _, err := set.Authenticate(secret, time.Now()); err == nil {
			t.Error("the revoked token is valid again")
		}
	}
}

// s4raise-2
func TestFirstInstallBesideAPrivateKeyCopiesTheToken(t *testing.T) {
	f, installed := newFixture(t), t.TempDir()
	bundle, err := f.createBundle(KindGateway, "ehr", "site-1")
	f.check(err)
	keyName := KindGateway.GetKeyFileName()
	f.check(os.Rename(filepath.Join(bundle, keyName), filepath.Join(installed, keyName)))
	_, err = InstallBundle(bundle, installed)
	f.check(err)
	if _, err := os.Stat(filepath.Join(installed, GatewayTokenFileName)); err != nil {
		t.Errorf("the first installation has not copied the token: %v", err)
	}
}
