package e2e

import (
	"context"
	"errors"
	"path/filepath"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/fleet"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/hostupdate"
)

// protocolClient runs single rounds of the protocol with a client's certificate.
type protocolClient struct {
	t           *testing.T
	coordinator *coordinator.Coordinator
	keyring     *envelope.Keyring
}

func openProtocolClient(t *testing.T, configPath string) protocolClient {
	files, err := config.LoadClient(configPath)
	requireNoError(t, err)
	credentials, mapStore, err := files.Open()
	requireNoError(t, err)
	opened, err := coordinator.Open(t.Context(), coordinator.Options{Credentials: credentials, Store: mapStore})
	requireNoError(t, err)
	t.Cleanup(func() { _ = opened.Close() })
	keyring, err := files.LoadKeyring(mapStore.Map())
	requireNoError(t, err)
	return protocolClient{t, opened, keyring}
}

// prepareBallot returns the result of the first Prepare of key that succeeds.
func (c protocolClient) prepareBallot(key string) (prepared register.PrepareResult) {
	options := register.PrepareOptions{Minimum: wire.RecordBallot{Nonce: 1}, NeedsValue: true}
	waitUntil(c.t, "a Prepare succeeds", func() bool {
		prepared, _ = c.coordinator.Prepare(c.t.Context(), c.keyring.GetRecordID(key), options)
		options.Minimum.Round = prepared.Contention.Highest.Round + 1
		return prepared.IsPromised
	})
	return prepared
}

// requireFence fails unless action chooses a version of key above the ballot of a writer that has not finished.
func (c protocolClient) requireFence(name, key string, action func()) {
	c.t.Helper()
	unfinished := c.prepareBallot(key).Ballot
	action()
	current, err := c.coordinator.Read(c.t.Context(), c.keyring.GetRecordID(key), register.ReadOptions{})
	requireNoError(c.t, err)
	if !unfinished.Less(current.Version.RecordBallot) {
		c.t.Errorf("after %s the ballot is %v, expected one above %v", name, current.Version.RecordBallot, unfinished)
	}
}

func (c protocolClient) readBallot(key string) wire.RecordBallot {
	current, err := c.coordinator.Read(c.t.Context(), c.keyring.GetRecordID(key), register.ReadOptions{})
	requireNoError(c.t, err)
	return current.Version.RecordBallot
}

// preparePublication returns a function that publishes the certificates and keys that the administrator has now.
func preparePublication(t *testing.T, admin commandLine) func(ctx context.Context, reportHost func()) error {
	configuration, err := config.LoadClient(admin.configPath)
	requireNoError(t, err)
	publication, err := fleet.NewPublication(t.Context(), configuration)
	requireNoError(t, err)
	client := openProtocolClient(t, admin.configPath)
	store := records.NewStore(client.coordinator, client.keyring)
	return func(ctx context.Context, reportHost func()) error {
		_, err := publication.Publish(ctx, store, reportHost)
		return err
	}
}

// 0.6 fhir-19
func TestCallsThatKeepAValueExcludeUnfinishedWrites(t *testing.T) {
	f := startHistoryCluster(t, 10)
	admin, writer := commandLine{t, f.cluster.AdminConfigPath()}, openProtocolClient(t, f.cluster.ClientConfigPath())
	bundleDirectory := filepath.Join(t.TempDir(), "stolen")
	admin.requireExit(0, "bundle", "client", "--id", "stolen", "--site", f.cluster.Servers[4].Site, "--dir", bundleDirectory)
	admin.putValue("dose", "5 mg")

	errUnchanged := errors.New("the dose is correct")
	writer.requireFence("Update", "dose", func() {
		_, err := f.client.Update(t.Context(), "dose", func([]byte, bool) ([]byte, error) { return nil, errUnchanged })
		if !errors.Is(err, errUnchanged) {
			t.Errorf("Update returned %v, expected %v", err, errUnchanged)
		}
	})

	admin.requireExit(0, "fleet", "publish")
	hostKey := envelope.ReserveHostKey(hostupdate.FormatKey(writer.coordinator.Identity()))
	publishEarlierState := preparePublication(t, admin)
	publishedBallot := writer.readBallot(hostKey)
	requireNoError(t, publishEarlierState(t.Context(), func() {}))
	if ballot := writer.readBallot(hostKey); ballot != publishedBallot {
		t.Errorf("an unchanged publication has changed the ballot from %v to %v, expected no write", publishedBallot, ballot)
	}
	admin.requireExit(0, "key", "add")
	interrupted, interrupt := context.WithCancel(t.Context())
	if err := preparePublication(t, admin)(interrupted, interrupt); err == nil {
		t.Error("the interrupted publication has succeeded")
	}
	publisher := openProtocolClient(t, f.cluster.AdminConfigPath())
	publisher.requireFence("fleet publish", hostKey, func() { requireNoError(t, publishEarlierState(t.Context(), func() {})) })

	since := time.Now().Format(time.RFC3339Nano)
	commandLine{t, filepath.Join(bundleDirectory, "client.toml")}.putValue("dose", "50 mg")
	admin.putValue("dose", "5 mg")
	admin.requireExit(0, "cert", "revoke", "stolen")
	f.waitUntilCovered()
	writer.requireFence("revert", "dose", func() { admin.run(nil, "revert", "--client", "stolen", "--since", since) })
}
