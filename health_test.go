package maskstore_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/harness/network"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

func TestCheckHealth(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Options{})
	original := must(maskstore.LoadConfig(cluster.ClientConfigPath()))
	requireFailure := func(client *maskstore.Client, expectedText string) {
		t.Helper()
		err := client.CheckHealth(t.Context())
		if checkError(t, err, maskstore.ErrUnavailable); !strings.Contains(fmt.Sprint(err), expectedText) {
			t.Errorf("error is %v, expected one with %q", err, expectedText)
		}
	}

	limited, readQuorum := original, cluster.Map().Thresholds().Exclusion
	limited.Dialer = limitDialer(cluster.Map().Thresholds().WriteQuorum)
	confirming := openClient(t, limited) // It saves the confirmation of the map, for which a read quorum is too small.
	checkError(t, confirming.CheckHealth(t.Context()), nil)
	checkError(t, confirming.Close(), nil)
	limited.Dialer = limitDialer(readQuorum)
	checkError(t, openClient(t, limited).CheckHealth(t.Context()), nil)
	limited.Dialer = limitDialer(readQuorum - 1)
	requireFailure(openClient(t, limited), "link is down")

	outdated, secrets := original, envelope.GenerateSecrets()
	secrets.RecordIDSecret = must(envelope.LoadSecrets(original.SecretsFile)).RecordIDSecret
	outdated.SecretsFile = filepath.Join(t.TempDir(), "secrets.toml")
	must(0, os.WriteFile(outdated.SecretsFile, must(secrets.Encode()), 0o600))
	requireFailure(openClient(t, outdated), "active key")

	const validity = 3 * time.Second
	expiring, authority := original, must(must(config.LoadClient(cluster.AdminConfigPath())).LoadAuthority())
	identity, publicKey, err := pki.ParseCertificate(must(os.ReadFile(original.CertificateFile)))
	must(0, err)
	expiring.CertificateFile = filepath.Join(t.TempDir(), "client.crt")
	must(0, os.WriteFile(expiring.CertificateFile, must(authority.Issue(identity, publicKey, time.Now(), validity)), 0o600))
	client := openClient(t, expiring)
	time.Sleep(validity)
	requireFailure(client, "certificate expired")

	// Recovering servers answer the administrator's role.
	for _, process := range slices.Concat(cluster.RepairAgents, cluster.Servers) {
		must(0, process.Kill())
	}
	for _, server := range cluster.Servers {
		must(0, server.Start())
	}
	admin := openClient(t, must(maskstore.LoadConfig(cluster.AdminConfigPath())))
	for deadline := time.Now().Add(clustertest.StartTimeout); admin.WaitUntilConnected(t.Context()) != nil && time.Now().Before(deadline); {
		time.Sleep(100 * time.Millisecond)
	}
	requireFailure(admin, "recovering")
}

// The only group has a write quorum, but its sites are a minority, so they cannot confirm the map.
func TestCheckHealthRequiresAConfirmedMap(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Options{Faults: new(1), GroupSize: 6, ServerCount: 12, PartitionCount: 1})
	config := must(maskstore.LoadConfig(cluster.ClientConfigPath()))
	links := network.New(cluster.Map().Servers, network.Options{})
	for index := range cluster.Servers {
		links.SetCondition(index, network.Condition{CutsRequests: true})
	}
	for _, index := range cluster.Map().GetGroup(0) {
		links.SetCondition(int(index), network.Condition{})
	}
	config.StateDirectory, config.Dialer = t.TempDir(), links.NewDialer(0)
	client := openClient(t, config)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	err := client.CheckHealth(ctx)
	if checkError(t, err, maskstore.ErrUnavailable); !strings.Contains(fmt.Sprint(err), "of 12 sites answered") {
		t.Errorf("error is %v, expected the count of sites that answered", err)
	}
	for index := range cluster.Servers {
		links.SetCondition(index, network.Condition{})
	}
	ctx, cancel = context.WithTimeout(t.Context(), clustertest.StartTimeout)
	defer cancel()
	checkError(t, client.CheckHealth(ctx), nil)
}
