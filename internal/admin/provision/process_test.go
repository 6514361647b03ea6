package provision_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

// newTLSConfig returns the configuration of a client that ignores revocations.
func (c liveCluster) newTLSConfig(configPath string, server *devcluster.Process) *tls.Config {
	c.Helper()
	files, err := config.LoadClient(configPath)
	c.check(err)
	return c.newHostTLSConfig(files.Host, server)
}

func (c liveCluster) newHostTLSConfig(host config.Host, server *devcluster.Process) *tls.Config {
	c.Helper()
	credentials, _, err := host.Open()
	c.check(err)
	tlsConfig := credentials.NewClientTLSConfig(server.ID, pki.RoleServer, nil)
	tlsConfig.NextProtos = wire.ListProtocols()
	return tlsConfig
}

// dialServer succeeds also if the server refuses the certificate: a TLS 1.3 client learns that on its first read.
func (c liveCluster) dialServer(server *devcluster.Process, tlsConfig *tls.Config) *tls.Conn {
	c.Helper()
	connection, err := tls.DialWithDialer(&net.Dialer{Timeout: waitTimeout}, "tcp", server.Address, tlsConfig)
	c.check(err)
	c.Cleanup(func() { connection.Close() })
	return connection
}

// expectReply checks whether the server answers request, or else closes the connection.
func (c liveCluster) expectReply(connection *tls.Conn, request wire.Request, isExpected bool) {
	c.Helper()
	request.Map = c.Map().ID()
	c.check(connection.SetDeadline(time.Now().Add(waitTimeout)))
	_, err := connection.Write(wire.AppendRequest(nil, &request))
	if err == nil {
		_, err = connection.Read(make([]byte, 4096))
	}
	if (err == nil) != isExpected || errors.Is(err, os.ErrDeadlineExceeded) {
		c.Fatalf("%v to %s returned %v, expected reply=%t", request.Kind, connection.RemoteAddr(), err, isExpected)
	}
}

func (c liveCluster) expectAccess(configPath string, server *devcluster.Process, isExpected bool) {
	c.Helper()
	c.expectReply(c.dialServer(server, c.newTLSConfig(configPath, server)), queryRequest, isExpected)
}

var queryRequest = wire.Request{Kind: wire.KindQuery}

// runTraffic writes and reads a record until the returned function is called. No operation may fail.
func (c liveCluster) runTraffic(writer, reader *maskstore.Client) (stop func()) {
	ctx, cancel := context.WithCancel(c.Context())
	var traffic sync.WaitGroup
	traffic.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			expected := fmt.Append(nil, index)
			_, putErr := writer.Put(context.Background(), "traffic", expected)
			record, getErr := reader.Get(context.Background(), "traffic")
			if err := errors.Join(putErr, getErr); err != nil || !bytes.Equal(record.Value, expected) {
				c.Errorf("Get returned %q and %v, expected %q", record.Value, err, expected)
				return
			}
			time.Sleep(5 * time.Millisecond)
		}
	})
	stop = func() { cancel(); traffic.Wait() }
	c.Cleanup(stop)
	return stop
}

func TestRunningServerUsesAReplacedCertificate(t *testing.T) {
	c := startCluster(t)
	server, client := c.Servers[0], c.openClient(c.ClientConfigPath())
	defer c.runTraffic(client, client)()
	files, err := config.LoadServer(server.ConfigPath)
	c.check(err)
	processID, tlsConfig := server.PID(), c.newTLSConfig(c.ClientConfigPath(), server)
	established := c.dialServer(server, tlsConfig)
	c.expectReply(established, queryRequest, true)
	waitForCertificate := func() pki.Identity {
		certificatePEM, err := os.ReadFile(files.CertificateFile)
		c.check(err)
		expected, _, err := pki.ParseCertificate(certificatePEM)
		c.check(err)
		c.waitUntil("the server presented serial "+expected.Serial, func() bool {
			connection := c.dialServer(server, tlsConfig)
			defer connection.Close()
			c.expectReply(connection, queryRequest, true)
			presented, err := pki.GetPeerIdentity(connection.ConnectionState())
			return err == nil && presented == expected
		})
		return expected
	}

	c.runCommand(0, "cert", "renew", server.ID, "--days", "10", "--output", files.CertificateFile)
	renewed := waitForCertificate()
	c.waitUntil("the server warned of the expiry", func() bool { return strings.Contains(server.ReadLogTail(), "expires soon") })
	if output := c.runCommand(0, "cert", "list", "--expiring"); bytes.Count(output, []byte("\n")) != 2 || !bytes.Contains(output, []byte(renewed.Serial)) {
		t.Errorf("cert list --expiring printed %q, expected only serial %s", output, renewed.Serial)
	}

	identityFlags := []string{"--id", server.ID, "--role", "server", "--site", server.Site}
	c.runCommand(0, append([]string{"cert", "request"}, identityFlags...)...)
	c.runCommand(0, append([]string{"cert", "issue", server.ID + ".csr"}, identityFlags...)...)
	c.copyFile(c.getPath(server.ID+".key"), files.KeyFile)
	c.copyFile(c.getPath(server.ID+".crt"), files.CertificateFile)
	waitForCertificate()
	c.expectReply(established, queryRequest, true)

	c.runCommand(0, "cert", "revoke", "--serial", renewed.Serial)
	c.runCommand(0, "status")
	if server.PID() != processID {
		t.Errorf("process ID is %d, expected %d", server.PID(), processID)
	}
}

func TestRevokedClientLosesOpenResumedAndNewConnections(t *testing.T) {
	c := startCluster(t)
	configPath, other := c.createWorkstation("ward"), c.openClient(c.ClientConfigPath())
	defer c.runTraffic(other, other)()
	revoked := c.openClient(configPath)
	_, err := revoked.Put(t.Context(), "key", []byte("before"))
	c.check(err)
	var connections []*tls.Conn
	var tlsConfigs []*tls.Config
	for _, server := range c.Servers {
		tlsConfig := c.newTLSConfig(configPath, server)
		c.expectReply(c.dialServer(server, tlsConfig), queryRequest, true)
		connection := c.dialServer(server, tlsConfig)
		c.expectReply(connection, queryRequest, true)
		if !connection.ConnectionState().DidResume {
			t.Fatalf("the second connection to %s did not resume the session", server.ID)
		}
		connections, tlsConfigs = append(connections, connection), append(tlsConfigs, tlsConfig)
	}

	c.runCommand(0, "cert", "revoke", "ward")

	for index, server := range c.Servers {
		// The server closes the connection although the client sends nothing.
		if _, err := io.Copy(io.Discard, connections[index]); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s left the connection open", server.ID)
		}
		// On resumption the server refuses the certificate before or after the client's handshake ends.
		if resumed, err := tls.Dial("tcp", server.Address, tlsConfigs[index]); err == nil {
			c.expectReply(resumed, queryRequest, false)
			resumed.Close()
		}
		c.expectAccess(configPath, server, false)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := revoked.Put(ctx, "key", []byte("after")); !errors.Is(err, maskstore.ErrUnavailable) {
		t.Errorf("Put of the revoked client returned %v, expected ErrUnavailable", err)
	}
	if record, err := other.Get(t.Context(), "key"); err != nil || string(record.Value) != "before" || record.Writer != "ward" {
		t.Errorf("Get returned %+v and %v, expected the value from before the revocation", record, err)
	}
}

func TestServerLearnsAMissedRevocationBeforeItIsActive(t *testing.T) {
	c := startCluster(t)
	configPath, server := c.createWorkstation("ward"), c.Servers[0]
	c.check(server.Kill())
	if output := c.runCommand(1, "cert", "revoke", "ward"); !bytes.Contains(output, []byte("unconfirmed: "+server.ID)) {
		t.Errorf("output is %q, expected it to name %s", output, server.ID)
	}
	for _, isWiped := range []bool{false, true} {
		if isWiped {
			c.check(errors.Join(server.Kill(), os.RemoveAll(server.DataDirectory)))
		}
		ctx, cancel := context.WithTimeout(t.Context(), clustertest.StartTimeout)
		c.check(c.Start(ctx))
		cancel()
		c.expectAccess(configPath, server, false)
		c.expectAccess(c.ClientConfigPath(), server, true)
	}
}

func TestRestoredAdministratorKeepsEarlierRevocations(t *testing.T) {
	c := startCluster(t)
	configPaths := []string{c.createWorkstation("first"), c.createWorkstation("second")}
	admin, err := config.LoadClient(c.AdminConfigPath())
	c.check(err)
	c.runCommand(0, "cert", "revoke", "first")
	// The administrator loses version 1, and signs another version 1 while no server answers.
	c.check(os.RemoveAll(admin.StateDirectory))
	for _, server := range c.Servers {
		c.check(server.Kill())
	}
	c.runCommand(1, "cert", "revoke", "second")
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.StartTimeout)
	defer cancel()
	c.check(c.Start(ctx))

	c.runCommand(0, "cert", "revoke", "second")
	for _, server := range c.Servers {
		for _, configPath := range configPaths {
			c.expectAccess(configPath, server, false)
		}
	}
}

func TestServerCertificateCannotWrite(t *testing.T) {
	c := startCluster(t)
	files, err := config.LoadServer(c.Servers[0].ConfigPath)
	c.check(err)
	keyring, err := envelope.LoadKeyring(filepath.Join(c.Directory, "secrets.toml"))
	c.check(err)
	store := wire.Request{Kind: wire.KindStore, Record: keyring.GetRecordID("key")}
	store.Version, store.Value = keyring.Seal(store.Record, 1, 1, envelope.Plaintext{Key: "key", Value: []byte("value")})
	store.Version.RecordBallot.Term = wire.FirstTerm
	for _, server := range c.Servers {
		c.expectReply(c.dialServer(server, c.newHostTLSConfig(files.Host, server)), store, false)
	}
	c.runCommand(3, "get", "key")
	// The same request takes effect with a client's certificate.
	for _, server := range c.Servers {
		c.expectReply(c.dialServer(server, c.newTLSConfig(c.ClientConfigPath(), server)), store, true)
	}
	if value := c.runCommand(0, "get", "key"); string(value) != "value" {
		t.Errorf("value is %q, expected \"value\"", value)
	}
}

func TestValueKeyRotatesUnderLoad(t *testing.T) {
	c := startCluster(t)
	writer, reader := c.openClient(c.createWorkstation("writer")), c.openClient(c.createWorkstation("reader"))
	outdated, oneShotConfigPath := c.openClient(c.createWorkstation("outdated")), c.createWorkstation("one-shot")
	defer c.runTraffic(writer, reader)()
	_, err := writer.Put(t.Context(), "old", []byte("old"))
	c.check(err)
	secretsPath := filepath.Join(c.Directory, "secrets.toml")

	keyID := c.addValueKey()
	c.copyFile(secretsPath, c.getPath("writer/secrets.toml"))
	c.copyFile(secretsPath, c.getPath("reader/secrets.toml"))
	c.runCommand(0, "key", "activate", keyID)

	_, err = writer.Put(t.Context(), "new", []byte("new"))
	c.check(err)
	if _, err := outdated.Put(t.Context(), "old", []byte("leaked")); !errors.Is(err, envelope.ErrUnknownKey) {
		t.Errorf("Put without the active key returned %v, expected a refusal", err)
	}
	c.expectText(c.runFailingCommand(exitUnavailable, "delete", "old", "--config", oneShotConfigPath), keyID)
	c.expectText(c.runFailingCommand(1, "key", "list", "--config", oneShotConfigPath), keyID)
	if _, err := outdated.Get(t.Context(), "new"); !errors.Is(err, maskstore.ErrUndecryptable) || !strings.Contains(err.Error(), keyID) {
		t.Errorf("Get without the active key returned %v, expected an error that names key %s", err, keyID)
	}
	c.copyFile(secretsPath, c.getPath("outdated/secrets.toml"))
	for _, client := range []*maskstore.Client{writer, reader, outdated} {
		for _, key := range []string{"old", "new"} {
			if record, err := client.Get(t.Context(), key); err != nil || string(record.Value) != key {
				t.Errorf("Get(%q) returned %q and %v", key, record.Value, err)
			}
		}
	}
}

func TestInitReadsASpreadsheetAndNeverOverwrites(t *testing.T) {
	c := liveCluster{t, &devcluster.Cluster{Directory: t.TempDir()}, t.TempDir()}
	text := "\ufeffServers;;\r\n\r\nID;Site;Address\r\n"
	for index := range 6 {
		text += fmt.Sprintf("server-%d;Hospital %d;10.0.0.%d:7400\r\n", index, index, index+1)
	}
	c.check(os.WriteFile(c.getPath("servers.csv"), []byte(text), 0o600))
	arguments := []string{"init", "--inventory", "servers.csv", "--dir", c.Directory, "--faults", "1", "--repair-agent", "agent@Hospital 0=10.0.1.1:7490"}
	output := c.runCommand(0, arguments...)
	c.expectText(output, "Back up these files")
	c.expectText(output, "No site is spare")
	c.runCommand(1, arguments...)
	admin, err := config.LoadClient(c.AdminConfigPath())
	c.check(err)
	_, store, err := admin.Open()
	c.check(err)
	if m := store.Map(); m.Faults != 1 || m.GroupSize != 6 || len(m.GetSites()) != 6 || len(admin.RepairAgents) != 1 {
		t.Errorf("map is %s and the repair agents are %v", m.Signed(), admin.RepairAgents)
	}
	var list struct{ Certificates []pki.Identity }
	c.check(json.Unmarshal(c.runCommand(0, "cert", "list", "--json"), &list))
	if len(list.Certificates) != 10 {
		t.Errorf("certificates are %+v, expected 6 servers, an agent, a client, a gateway and an administrator", list.Certificates)
	}
}
