package pki

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

var (
	serverIdentity = Identity{ID: "north-1", Site: "north", Role: RoleServer}
	clientIdentity = Identity{ID: "ward-7", Site: "north", Role: RoleClient}
)

// fixture is one cluster's authority and a listener on the loopback interface.
type fixture struct {
	testing.TB
	authority *Authority
	listener  net.Listener
}

func newFixture(t testing.TB) fixture {
	f := fixture{TB: t}
	var err error
	f.authority, err = NewAuthority("test")
	f.check(err)
	f.listener, err = net.Listen("tcp", "127.0.0.1:0")
	f.check(err)
	t.Cleanup(func() { f.listener.Close() })
	return f
}

func (f fixture) check(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f fixture) expectError(err error, expectedText string) {
	f.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		f.Errorf("error is %v, expected it to contain %q", err, expectedText)
	}
}

func (f fixture) newCredentials(identity Identity) *Credentials {
	credentials, err := f.authority.NewCredentials(identity)
	f.check(err)
	return credentials
}

// writeKeyPair writes the files of a new key and certificate into directory.
func (f fixture) writeKeyPair(directory string, identity Identity, issuedAt time.Time) {
	key := GenerateKey()
	certificatePEM, err := f.authority.Issue(identity, key.Public().(ed25519.PublicKey), issuedAt, time.Hour)
	f.check(err)
	for name, text := range map[string][]byte{"ca": f.authority.CertificatePEM(), "certificate": certificatePEM, "key": EncodeKey(key)} {
		f.check(os.WriteFile(filepath.Join(directory, name), text, 0o600))
	}
}

func loadDirectory(directory string) (*Credentials, error) {
	return LoadCredentials(filepath.Join(directory, "ca"), filepath.Join(directory, "certificate"), filepath.Join(directory, "key"))
}

// handshakeResult is one side's view of a handshake.
type handshakeResult struct {
	peer      Identity
	isResumed bool
	err       error
}

// exchangeByte completes the handshake. Its read also processes the session ticket.
func exchangeByte(connection *tls.Conn) (result handshakeResult) {
	defer connection.Close()
	if _, result.err = connection.Write([]byte{0}); result.err == nil {
		_, result.err = io.ReadFull(connection, make([]byte, 1))
	}
	if result.err == nil {
		result.peer, result.err = GetPeerIdentity(connection.ConnectionState())
	}
	result.isResumed = connection.ConnectionState().DidResume
	return result
}

func (f fixture) runHandshake(clientConfig, serverConfig *tls.Config) (client, server handshakeResult) {
	dialed, err := net.Dial("tcp", f.listener.Addr().String())
	f.check(err)
	accepted, err := f.listener.Accept()
	f.check(err)
	results := make(chan handshakeResult)
	go func() { results <- exchangeByte(tls.Server(accepted, serverConfig)) }()
	return exchangeByte(tls.Client(dialed, clientConfig)), <-results
}

func (f fixture) expectHandshake(clientConfig, serverConfig *tls.Config, expectedClient, expectedServer Identity, expectedResumed bool) {
	f.Helper()
	client, server := f.runHandshake(clientConfig, serverConfig)
	f.check(errors.Join(client.err, server.err))
	if client.peer != expectedServer || server.peer != expectedClient || server.isResumed != expectedResumed {
		f.Errorf("client saw %+v and server %+v, expected %+v, %+v and resumed=%t", client, server, expectedServer, expectedClient, expectedResumed)
	}
}

func TestHandshakeProvesIdentitiesAndResumes(t *testing.T) {
	f := newFixture(t)
	for _, roles := range [][2]Role{{RoleClient, RoleServer}, {RoleRepair, RoleServer}, {RoleAdmin, RoleServer}, {RoleClient, RoleRepair}} {
		client, server := f.newCredentials(Identity{ID: "a", Role: roles[0]}), f.newCredentials(Identity{ID: "b", Site: "Hôpital Nord", Role: roles[1]})
		clientConfig, serverConfig := client.NewClientTLSConfig("b", roles[1], nil), server.NewServerTLSConfig(nil)
		f.expectHandshake(clientConfig, serverConfig, client.Identity(), server.Identity(), false)
		f.expectHandshake(clientConfig, serverConfig, client.Identity(), server.Identity(), true)
	}
}

func TestServerRefusesWrongCertificates(t *testing.T) {
	f := newFixture(t)
	serverConfig := f.newCredentials(serverIdentity).NewServerTLSConfig(nil)
	for expectedText, presented := range map[string]tls.Certificate{
		"incompatible key usage": f.newCredentials(Identity{ID: "south-1", Site: "south", Role: RoleServer}).current.Load().certificate,
		"unknown authority":      newFixture(t).newCredentials(clientIdentity).current.Load().certificate,
		"didn't provide":         {},
		"invalid signature":      {Certificate: f.newCredentials(clientIdentity).current.Load().certificate.Certificate, PrivateKey: GenerateKey()},
		"2 certificates":         {Certificate: [][]byte{f.authority.certificate.Raw, f.authority.certificate.Raw}, PrivateKey: f.authority.key},
	} {
		clientConfig := f.newCredentials(clientIdentity).NewClientTLSConfig(serverIdentity.ID, RoleServer, nil)
		clientConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &presented, nil }
		for range 2 { // A refused handshake must not yield a session to resume.
			_, server := f.runHandshake(clientConfig, serverConfig)
			f.expectError(server.err, expectedText)
		}
	}
}

func TestClientRefusesWrongCertificates(t *testing.T) {
	f := newFixture(t)
	clientConfig := f.newCredentials(clientIdentity).NewClientTLSConfig(serverIdentity.ID, RoleServer, nil)
	for expectedText, server := range map[string]*Credentials{
		`peer is server "north-2"`: f.newCredentials(Identity{ID: "north-2", Site: "north", Role: RoleServer}),
		`peer is repair "north-1"`: f.newCredentials(Identity{ID: "north-1", Role: RoleRepair}),
		"incompatible key usage":   f.newCredentials(Identity{ID: "north-1", Role: RoleClient}),
		"unknown authority":        newFixture(t).newCredentials(serverIdentity),
	} {
		client, _ := f.runHandshake(clientConfig, server.NewServerTLSConfig(nil))
		f.expectError(client.err, expectedText)
	}
}

func TestRevocationAppliesToResumedAndNewSessions(t *testing.T) {
	for _, revokedRole := range []Role{RoleClient, RoleServer} {
		f := newFixture(t)
		isListed := false
		isRevoked := func(identity Identity) bool { return isListed && identity.Role == revokedRole }
		client, server := f.newCredentials(clientIdentity), f.newCredentials(serverIdentity)
		clientConfig, serverConfig := client.NewClientTLSConfig(serverIdentity.ID, RoleServer, isRevoked), server.NewServerTLSConfig(isRevoked)
		f.expectHandshake(clientConfig, serverConfig, client.Identity(), server.Identity(), false)
		isListed = true
		for index, config := range []*tls.Config{clientConfig, client.NewClientTLSConfig(serverIdentity.ID, RoleServer, isRevoked)} {
			clientResult, serverResult := f.runHandshake(config, serverConfig)
			if err := errors.Join(clientResult.err, serverResult.err); !errors.Is(err, ErrRevoked) || serverResult.isResumed != (index == 0) {
				t.Errorf("handshake %d with a revoked %s returned %v and resumed=%t, expected ErrRevoked", index, revokedRole, err, serverResult.isResumed)
			}
		}
	}
}

func TestReloadEndsSessionsOfThePreviousCertificate(t *testing.T) {
	f := newFixture(t)
	identities, directories := []Identity{clientIdentity, serverIdentity}, []string{t.TempDir(), t.TempDir()}
	var hosts []*Credentials
	for index, directory := range directories {
		f.writeKeyPair(directory, identities[index], time.Now())
		credentials, err := loadDirectory(directory)
		f.check(err)
		hosts = append(hosts, credentials)
	}
	clientConfig, serverConfig := hosts[0].NewClientTLSConfig(serverIdentity.ID, RoleServer, nil), hosts[1].NewServerTLSConfig(nil)
	f.expectHandshake(clientConfig, serverConfig, hosts[0].Identity(), hosts[1].Identity(), false)
	for index, credentials := range hosts {
		f.writeKeyPair(directories[index], identities[index], time.Now())
		for _, isFirst := range []bool{true, false} {
			if changed, err := credentials.Reload(); err != nil || changed != isFirst {
				t.Fatalf("Reload returned %t and %v, expected %t", changed, err, isFirst)
			}
			f.expectHandshake(clientConfig, serverConfig, hosts[0].Identity(), hosts[1].Identity(), !isFirst)
		}
	}
}

func TestReloadDuringHandshakeEndsItsSession(t *testing.T) {
	f, directory := newFixture(t), t.TempDir()
	f.writeKeyPair(directory, serverIdentity, time.Now())
	server, err := loadDirectory(directory)
	f.check(err)
	client, previous := f.newCredentials(clientIdentity), server.Identity()
	f.writeKeyPair(directory, serverIdentity, time.Now())
	// This runs after the server has sent its certificate and before it sends a ticket.
	serverConfig := server.NewServerTLSConfig(func(Identity) bool {
		_, err := server.Reload()
		return err != nil
	})
	clientConfig := client.NewClientTLSConfig(serverIdentity.ID, RoleServer, nil)
	f.expectHandshake(clientConfig, serverConfig, client.Identity(), previous, false)
	f.expectHandshake(clientConfig, serverConfig, client.Identity(), server.Identity(), false)
}

// BenchmarkHandshake measures both sides of a connection, TCP included. Run it with -cpu 1 for CPU time.
func BenchmarkHandshake(b *testing.B) {
	for _, name := range []string{"full", "resumed"} {
		b.Run(name, func(b *testing.B) {
			f := newFixture(b)
			clientConfig := f.newCredentials(clientIdentity).NewClientTLSConfig(serverIdentity.ID, RoleServer, nil)
			serverConfig := f.newCredentials(serverIdentity).NewServerTLSConfig(nil)
			b.ReportAllocs()
			for b.Loop() {
				if name == "full" {
					clientConfig.ClientSessionCache.Put("", nil)
				}
				client, server := f.runHandshake(clientConfig, serverConfig)
				f.check(errors.Join(client.err, server.err))
			}
		})
	}
}
