package provision_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/admin/fleet"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/util/clock"
)

var workstationCount = flag.Int("workstations", 5, "size of the fleet in TestFleetGetsRenewalsAndKeysWithoutAFailedCall")

// createExpiringWorkstation is createWorkstation with a certificate that expires tomorrow.
func (c liveCluster) createExpiringWorkstation(id string) string {
	configPath := c.createWorkstation(id)
	c.runCommand(0, "cert", "renew", id, "--days", "1", "--output", filepath.Join(id, "client.crt"))
	return configPath
}

// inspectHostFiles returns what a workstation would start with.
func (c liveCluster) inspectHostFiles(configPath string) (isRenewed bool, keyCount int) {
	files, err := config.LoadClient(configPath)
	c.check(err)
	credentials, err := pki.LoadCredentials(files.CAFile, files.CertificateFile, files.KeyFile)
	c.check(err)
	secrets, err := envelope.LoadSecrets(files.SecretsFile)
	c.check(err)
	return !credentials.Identity().ExpiresSoon(time.Now()), len(secrets.ValueKeys)
}

// startCalls has each client write its own record and read its neighbor's, until the result is called.
func (c liveCluster) startCalls(clients []*maskstore.Client) (stopCalls func() error) {
	for index, client := range clients {
		_, err := client.Put(c.Context(), fmt.Sprint(index), nil)
		c.check(err)
	}
	var callers errgroup.Group
	var callCount atomic.Int64
	running, stop := context.WithCancel(c.Context())
	for index, client := range clients {
		callers.Go(func() error {
			clock.Sleep(running, time.Duration(index)*5*time.Millisecond)
			for isLast := false; !isLast; clock.Sleep(running, time.Duration(len(clients))*5*time.Millisecond) {
				isLast = running.Err() != nil
				if _, err := client.Put(c.Context(), fmt.Sprint(index), nil); err != nil {
					return err
				}
				if _, err := client.Get(c.Context(), fmt.Sprint((index+1)%len(clients))); err != nil {
					return err
				}
				callCount.Add(2)
			}
			return nil
		})
	}
	return func() error {
		stop()
		err := callers.Wait()
		c.Logf("%d clients made %d calls", len(clients), callCount.Load())
		return err
	}
}

func TestFleetGetsRenewalsAndKeysWithoutAFailedCall(t *testing.T) {
	c := startCluster(t)
	var configPaths, stoppedPaths []string
	var clients []*maskstore.Client
	for index := range *workstationCount {
		configPath := c.createExpiringWorkstation(fmt.Sprint("ward-", index))
		configPaths = append(configPaths, configPath)
		if index%10 == 0 {
			stoppedPaths = append(stoppedPaths, configPath)
		} else {
			clients = append(clients, c.openClient(configPath))
		}
	}
	stolenPath, stopCalls := c.createExpiringWorkstation("stolen"), c.startCalls(clients)
	c.runCommand(0, "fleet", "publish")
	c.runCommand(0, "cert", "revoke", "stolen")
	c.runCommand(0, "cert", "renew", "--expiring", "--dir", "renewed")
	hostCount := *workstationCount + 2 // with the client and the gateway of init
	for range 2 {
		keyID := c.addValueKey()
		c.expectText(c.runFailingCommand(1, "key", "activate", keyID), "is not published to every host")
		c.expectText(c.runCommand(0, "fleet", "publish"), fmt.Sprintf("Published to %d hosts. Records written: %[1]d.", hostCount))
		c.runCommand(0, "key", "activate", keyID)
	}
	c.expectText(c.runCommand(0, "fleet", "publish"), "Records written: 0.")
	for _, client := range clients {
		c.waitUntil("the client used its renewal", func() bool { return time.Until(client.Stats().CertificateExpiry) > pki.ExpiryWarningPeriod })
	}
	c.check(stopCalls())

	c.putRecord("latest")
	for _, configPath := range stoppedPaths {
		c.expectRecord("latest", "--config", configPath)
	}
	for _, configPath := range configPaths {
		if isRenewed, keyCount := c.inspectHostFiles(configPath); !isRenewed || keyCount != 3 {
			t.Errorf("%s is renewed: %t, and has %d value keys, expected a renewal and 3 keys", configPath, isRenewed, keyCount)
		}
	}
	c.runCommand(exitUnavailable, "get", "latest", "--config", stolenPath, "--timeout", "500ms")
	if isRenewed, keyCount := c.inspectHostFiles(stolenPath); isRenewed || keyCount != 1 {
		t.Errorf("the revoked workstation is renewed: %t, and has %d value keys, expected no change", isRenewed, keyCount)
	}
}

func TestActivationRefusesAKeyThatAHostIssuedAfterThePublicationLacks(t *testing.T) {
	c := startCluster(t)
	keyID := c.addValueKey()
	c.runCommand(0, "fleet", "publish")
	c.createExpiringWorkstation("ward-new")
	c.expectText(c.runFailingCommand(1, "key", "activate", keyID), "ward-new lacks it")
	c.runCommand(0, "fleet", "publish")
	c.runCommand(0, "key", "activate", keyID)
}

func TestClientWithAnExpiringCertificateFetchesItsRenewalAtOpen(t *testing.T) {
	c := startCluster(t)
	configPath := c.createExpiringWorkstation("ward")
	c.runCommand(0, "cert", "renew", "ward")
	c.runCommand(0, "fleet", "publish")
	client := c.openClient(configPath)
	c.waitUntil("the workstation saved its renewal", func() bool {
		isRenewed, _ := c.inspectHostFiles(configPath)
		return isRenewed
	})
	_, err := client.Delete(t.Context(), envelope.HostKeyPrefix+"summary")
	c.expectText(fmt.Append(nil, err), "only fleet publish and restore may write")
}

func TestPublicationIsNeitherExportedNorPreventsTheSuspensionOfAnEmptyCluster(t *testing.T) {
	c := startCluster(t)
	c.runCommand(0, "fleet", "publish")
	output, errorOutput := c.captureCommand(0, []string{"export", "backup"})
	c.expectText(append(output, errorOutput...), " 0 records")
	c.runCommand(0, "restore", "backup")
	if _, store := c.openAdminStore(); store.Map().Recovery.ResumedEpoch == 0 {
		t.Errorf("map is %s, expected the end of a suspension", store.Map().Signed())
	}
}

// 0.6 cluster-5
func TestSlowPublicationWithdrawsNoKey(t *testing.T) {
	c := startCluster(t)
	configPath := c.createWorkstation("ward")
	admin, clusterStore := c.openAdminStore()
	slow, err := fleet.NewPublication(t.Context(), admin)
	c.check(err)
	keyID := c.addValueKey()
	c.runCommand(0, "fleet", "publish")
	c.runCommand(0, "key", "activate", keyID)

	credentials, _, err := admin.Open()
	c.check(err)
	keyring, err := admin.LoadKeyring(clusterStore.Map())
	c.check(err)
	client, err := coordinator.Open(t.Context(), coordinator.Options{Credentials: credentials, Store: clusterStore})
	c.check(err)
	store := records.NewStore(client, keyring)
	defer store.Close()
	_, err = slow.Publish(t.Context(), store, func() {})
	c.check(err)
	c.putRecord("latest")
	c.expectRecord("latest", "--config", configPath)
}

// 0.6 cluster-6
func TestRestoredDirectoryKeepsRenewalsAndReachesLaterHosts(t *testing.T) {
	c := startCluster(t)
	renewedPath := c.createExpiringWorkstation("renewed")
	restored := getConfigFlag(c.copyAdminDirectory(c.Directory))
	laterPath := c.createWorkstation("later")
	c.runCommand(0, "cert", "renew", "renewed", "--dir", "renewals")
	c.runCommand(0, "fleet", "publish")

	var added struct{ ID string }
	c.check(json.Unmarshal(c.runCommand(0, "key", "add", "--json", restored), &added))
	c.runCommand(0, "fleet", "publish", restored)
	c.runCommand(0, "key", "activate", added.ID, restored)
	c.putRecord("latest", "--config", renewedPath)
	c.expectRecord("latest", "--config", laterPath)
	if isRenewed, _ := c.inspectHostFiles(renewedPath); !isRenewed {
		t.Error("the workstation has not got its published renewal")
	}
}

// s1ops-7
func TestHostThatOnlyImportsInstallsItsRenewal(t *testing.T) {
	c := startCluster(t)
	configPath := c.createExpiringWorkstation("ward")
	c.runCommand(0, "cert", "renew", "ward")
	c.runCommand(0, "fleet", "publish")
	c.waitUntil("the workstation saved its renewal", func() bool {
		c.runCommand(0, "import", "conflicts", "--config", configPath)
		isRenewed, _ := c.inspectHostFiles(configPath)
		return isRenewed
	})
}

// s1ops-8
func TestRestoreAndInspectFetchAPublishedKey(t *testing.T) {
	c := startCluster(t)
	restoringPath, inspectingPath := c.createWorkstation("restoring"), c.createWorkstation("inspecting")
	keyID := c.addValueKey()
	c.runCommand(0, "fleet", "publish")
	c.runCommand(0, "key", "activate", keyID)
	c.putRecord("key")
	c.runCommand(0, "export", "backup")
	c.expectText(c.runCommand(0, "inspect", "--values", "key", "--config", inspectingPath), "value of key")
	c.runCommand(0, "restore", "--overwrite", "--key", "key", "backup", "--config", restoringPath)
}

// s1access-6
func TestPublicationWithdrawsAnotherDirectorysKeyOnlyOnRequest(t *testing.T) {
	c := startCluster(t)
	restored := getConfigFlag(c.copyAdminDirectory(c.Directory))
	c.addValueKey()
	c.runCommand(0, "fleet", "publish")
	c.runCommand(0, "key", "add", restored)
	c.expectText(c.runFailingCommand(1, "fleet", "publish", restored), "--withdraw-keys")
	c.runCommand(0, "fleet", "publish", "--withdraw-keys", restored)
}

// s2ops-11. A recovery that has lost the records of a publication leaves the same state.
func TestKeyActivationNeedsAPublicationAfterARecovery(t *testing.T) {
	c := startCluster(t)
	c.createWorkstation("ward")
	_, store := c.openAdminStore()
	spec := store.Map().NewSuccessor(store.Map().Servers, nil)
	spec.Recovery.RecoveredEpoch = spec.Epoch
	c.signMap(spec, 0, len(c.Servers)-1)
	keyID := c.addValueKey()
	c.expectText(c.runFailingCommand(1, "key", "activate", keyID), "is not published")
	c.runCommand(0, "fleet", "publish")
	c.runCommand(0, "key", "activate", keyID)
}

func TestPublicationWritesOnlyRenewedHosts(t *testing.T) {
	c := startCluster(t)
	c.createWorkstation("ward-1")
	c.createExpiringWorkstation("ward-2")
	c.runCommand(0, "fleet", "publish")
	c.runCommand(0, "cert", "renew", "--expiring", "--dir", "renewed")
	c.expectText(c.runCommand(0, "fleet", "publish"), "Published to 4 hosts. Records written: 1.")
	c.runCommand(0, "cert", "revoke", "ward-1")
	c.expectText(c.runCommand(0, "fleet", "publish"), "Published to 3 hosts. Records written: 0.")
}
