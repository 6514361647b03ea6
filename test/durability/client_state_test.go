package durability

import (
	"bytes"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/pki"
)

// The ward's bundle has the first map, and no revocation list.
func TestReleasedClientStateOpensWhole(t *testing.T) {
	root, _ := secondRelease.extractArchive(t)
	ward := filepath.Join(root, "bundles", "ward")
	authority, err := pki.LoadAuthority(filepath.Join(ward, "ca.crt"), filepath.Join(root, "cluster", "admin", "ca.key"))
	requireNoError(t, err)
	store, err := cluster.OpenStore(filepath.Join(ward, "cluster.map"), filepath.Join(ward, "state"), authority.PublicKey())
	requireNoError(t, err)
	revoked, _, err := pki.ParseCertificate(readFile(t, filepath.Join(root, "bundles", "revoked", "client.crt")))
	requireNoError(t, err)
	var confirmedAt time.Time
	requireNoError(t, confirmedAt.UnmarshalText(bytes.TrimSpace(readFile(t, filepath.Join(ward, "state", "confirmed-at")))))
	// A confirmation in the future counts as none.
	isConfirmed := store.ConfirmedAt().Equal(confirmedAt) || time.Now().Before(confirmedAt)
	if store.Map().Epoch != 2 || !store.IsRevoked(revoked) || !isConfirmed {
		t.Errorf("the epoch is %d, the revocation %t and the confirmation %v, expected 2, true and %v",
			store.Map().Epoch, store.IsRevoked(revoked), store.ConfirmedAt(), confirmedAt)
	}
}

// releasedRoute is an element of the cookie file of release 0.2.0.
type releasedRoute struct {
	Server struct{ ID, Address string }
	Grant  *struct {
		Keys               [32]byte
		Cookie             []byte
		Server             pki.Identity
		Address            netip.AddrPort
		ClientSerial       string
		RenewAt, ExpiresAt time.Duration // since the Unix epoch
	}
	ClockOffset, RoundTrip time.Duration
	IsUsable               bool
}

// moveCookies gives the client's cookies the servers' new ports, and makes them as young as they were in the
// archive. The cookies, their keys and the formats stay those of the release.
func (f *fixture) moveCookies(configPath string) {
	t := f.t
	configuration, err := config.LoadClient(configPath)
	requireNoError(t, err)
	credentials, _, err := configuration.Open()
	requireNoError(t, err)
	identity := credentials.Identity()
	if time.Since(identity.IssuedAt()) < time.Minute {
		t.Skip("the archive's certificates have expired, and their cookies with them; create it again")
	}
	age := time.Since(identity.IssuedAt()) - time.Minute

	path, cipher := filepath.Join(configuration.StateDirectory, "cookies"), credentials.NewFileCipher("maskstore cookies 1")
	encoded, err := cipher.Open(nil, nil, readFile(t, path), nil)
	requireNoError(t, err)
	var routes []releasedRoute
	requireNoError(t, gob.NewDecoder(bytes.NewReader(encoded)).Decode(&routes))
	for index := range routes {
		route := &routes[index]
		route.Server.Address = f.FindServer(route.Server.ID).Address
		route.Grant.Address = netip.MustParseAddrPort(route.Server.Address)
		route.Grant.RenewAt += age
		route.Grant.ExpiresAt += age
	}
	var moved bytes.Buffer
	requireNoError(t, gob.NewEncoder(&moved).Encode(routes))
	requireNoError(t, os.WriteFile(path, cipher.Seal(nil, nil, moved.Bytes(), nil), 0o600))
	now := time.Now().UTC().Format(time.RFC3339)
	requireNoError(t, os.WriteFile(filepath.Join(configuration.StateDirectory, "confirmed-at"), []byte(now), 0o600))

	for _, server := range f.Servers {
		var file struct {
			Version int              `json:"version"`
			Keys    []map[string]any `json:"keys"`
		}
		path := filepath.Join(server.DataDirectory, "cookie-keys")
		requireNoError(t, json.Unmarshal(readFile(t, path), &file))
		for _, key := range file.Keys {
			key["created_at"] = now
		}
		contents, err := json.Marshal(file)
		requireNoError(t, errors.Join(err, os.WriteFile(path, contents, 0o600)))
	}
}

// The client cannot dial, so only the release's cookies and the servers' keys for them let it read.
func TestReleasedCookiesNeedNoHandshake(t *testing.T) {
	f, root := unpackRelease(t, secondRelease)
	configPath := filepath.Join(root, "bundles", "ward", "client.toml")
	f.moveCookies(configPath)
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
