package server

import (
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/testutil/slowtest"
	transportclient "pickett.example/maskstore/internal/transport/client"
	"pickett.example/maskstore/internal/transport/datagram"
)

func newDatagramOptions(credentials *pki.Credentials, stateFile string) transportclient.HostOptions {
	return transportclient.HostOptions{Credentials: credentials, PacketConn: must(net.ListenPacket("udp", "127.0.0.1:0")), StateFile: stateFile}
}

// obtainCookie returns the certificate under which the server issued a cookie to a new client.
func (f *fixture) obtainCookie(credentials *pki.Credentials, stateFile string) (server pki.Identity, closeClient func()) {
	peer, host, closeClient := f.openClient(newDatagramOptions(credentials, stateFile))
	peer.Connect()
	f.waitUntil("the client has a cookie", func() bool { return peer.Health().IsLossy })
	return host.ExportRoutes()[0].Grant.Server, closeClient
}

// Revoking the previous certificate would not discard such a cookie, so a thief of its key could vote as the server.
func TestNewCertificateNeverUsesThePreviousCookieKey(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newInProcessFixture(t)
	f.runServer(Options{})
	credentials := f.newCredentials(pki.RoleClient)
	previous, _ := f.obtainCookie(credentials, "")
	f.writeCertificate(previous, time.Hour, f.configuration.CertificateFile, f.configuration.KeyFile)
	var serial string
	f.waitUntil("the server issues a cookie under its new certificate", func() bool {
		server, closeClient := f.obtainCookie(credentials, "")
		closeClient()
		serial = server.Serial
		return serial != previous.Serial
	})
	serverCredentials := must(pki.LoadCredentials(f.configuration.CAFile, f.configuration.CertificateFile, f.configuration.KeyFile))
	key := datagram.LoadKeyring(filepath.Join(f.configuration.DataDirectory, datagram.KeyFileName), serverCredentials).GetCurrentKey()
	if key.Server.Serial != serial {
		t.Errorf("the cookie key belongs to certificate %s, expected %s", key.Server.Serial, serial)
	}
}

func TestNewClientCertificateDiscardsTheCookies(t *testing.T) {
	f, directory := newInProcessFixture(t), t.TempDir()
	f.runServer(Options{})
	identity := pki.Identity{ID: "client-9", Role: pki.RoleClient}
	certificateFile, keyFile, stateFile := filepath.Join(directory, "certificate"), filepath.Join(directory, "key"), filepath.Join(directory, "cookies")
	f.writeCertificate(identity, time.Hour, certificateFile, keyFile)
	credentials := must(pki.LoadCredentials(f.configuration.CAFile, certificateFile, keyFile))
	_, closeClient := f.obtainCookie(credentials, stateFile)
	f.writeCertificate(identity, time.Hour, certificateFile, keyFile)
	must(credentials.Reload())
	closeClient()
	_, restarted, _ := f.openClient(newDatagramOptions(credentials, stateFile))
	if len(restarted.ExportRoutes()) > 0 {
		t.Error("the keys of the previous certificate outlived its replacement and a restart")
	}
}

// 0.6 listed-16
func TestCookieKeyFileIsUselessWithoutThePrivateKey(t *testing.T) {
	f := newInProcessFixture(t)
	f.runServer(Options{})
	f.obtainCookie(f.newCredentials(pki.RoleClient), "")
	path := filepath.Join(f.configuration.DataDirectory, datagram.KeyFileName)
	var file struct{ Keys []struct{ Secret [32]byte } }
	if err := json.Unmarshal(must(os.ReadFile(path)), &file); err != nil || len(file.Keys) != 1 || file.Keys[0].Secret != [32]byte{} {
		t.Fatalf("the file has the keys %v with error %v, expected one without a readable secret", file.Keys, err)
	}
}
