package durability

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

// The ward's bundle has the first map, and no revocation list.
func TestReleasedClientStateOpensWhole(t *testing.T) {
	runForEachRelease(t, releasesWithClientState, testClientStateOpensWhole)
}

func testClientStateOpensWhole(t *testing.T, r release) {
	root, _ := r.extractArchive(t)
	ward := filepath.Join(root, "bundles", "ward")
	authority, err := pki.LoadAuthority(filepath.Join(ward, "ca.crt"), filepath.Join(root, "cluster", "admin", "ca.key"))
	requireNoError(t, err)
	store, err := cluster.OpenStore(filepath.Join(ward, "cluster.map"), filepath.Join(ward, "state"), authority.PublicKey())
	requireNoError(t, err)
	revoked, _, err := pki.ParseCertificate(readFile(t, filepath.Join(root, "bundles", "revoked", "client.crt")))
	requireNoError(t, err)
	// An earlier release's confirmation names no boot, so its age is unknown.
	trustsUndatedConfirmation := r != fourthRelease && !store.ConfirmedAt().IsZero()
	if store.Map().Epoch != 2 || !store.IsRevoked(revoked) || trustsUndatedConfirmation {
		t.Errorf("the epoch is %d, the revocation %t and the confirmation %v, expected 2, true and zero",
			store.Map().Epoch, store.IsRevoked(revoked), store.ConfirmedAt())
	}
}

// countCookies returns the number of servers, at their current addresses, for which the client has saved a usable cookie.
func (f *fixture) countCookies(configPath string) (cookieCount int) {
	configuration, err := config.LoadClient(configPath)
	requireNoError(f.t, err)
	credentials, _, err := configuration.Open()
	requireNoError(f.t, err)
	sealed := readFile(f.t, filepath.Join(configuration.StateDirectory, "cookies"))
	encoded, err := credentials.NewFileCipher("maskstore cookies 1").Open(nil, nil, sealed, nil)
	if err != nil {
		return 0 // The file is the archive's, and unpackRelease has renewed the certificate.
	}
	var routes []struct {
		Server   struct{ ID, Address string }
		IsUsable bool
	}
	requireNoError(f.t, gob.NewDecoder(bytes.NewReader(encoded)).Decode(&routes))
	for _, route := range routes {
		if route.IsUsable && route.Server.Address == f.FindServer(route.Server.ID).Address {
			cookieCount++
		}
	}
	return cookieCount
}

// The client cannot dial, so only the cookies of release 0.5.0 and the servers' keys for them let it read.
// Those in the archive expire, so that release's own programs issue new ones.
func TestReleasedCookiesNeedNoHandshake(t *testing.T) {
	previousBinary := clustertest.BuildRelease(t, fifthReleaseCommit)
	f, root := unpackRelease(t, fourthRelease)
	configPath := filepath.Join(root, "bundles", "ward", "client.toml")
	f.startReleasedCluster(previousBinary)
	for f.countCookies(configPath) < len(f.Servers) {
		// With the cookies of a quorum, the release's command may exit before any further handshake.
		requireNoError(t, os.Remove(filepath.Join(filepath.Dir(configPath), "state", "cookies")))
		if output, err := exec.CommandContext(f.ctx, previousBinary, "get", "--config", configPath, "gateway").CombinedOutput(); err != nil {
			t.Fatalf("get: %v\n%s", err, output)
		}
	}
	for _, process := range f.ListProcesses() {
		requireNoError(t, process.Kill())
	}
	requireNoError(t, f.Start(f.ctx))
	configuration, err := maskstore.LoadConfig(configPath)
	requireNoError(t, err)
	configuration.Dialer = func(context.Context, string, string) (net.Conn, error) {
		return nil, errors.New("the test allows no connection")
	}
	configuration.ListenPacket = func(ctx context.Context) (net.PacketConn, error) {
		return new(net.ListenConfig).ListenPacket(ctx, "udp", "127.0.0.1:0")
	}
	client, err := maskstore.Open(f.ctx, configuration)
	requireNoError(t, err)
	defer client.Close()
	if record, err := client.Get(t.Context(), "gateway"); err != nil || !bytes.Equal(record.Value, f.expected["gateway"]) {
		t.Errorf("Get returned %q and error %v, expected %q", record.Value, err, f.expected["gateway"])
	}
}
