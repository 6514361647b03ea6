package server

import (
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/rpc"
	transportclient "pickett.example/maskstore/internal/transport/client"
	"pickett.example/maskstore/internal/transport/datagram"
)

func newDatagramClient(credentials *pki.Credentials, stateFile string) *transportclient.Client {
	return transportclient.NewClient(transportclient.Options{
		Credentials: credentials, PacketConn: must(net.ListenPacket("udp", "127.0.0.1:0")), StateFile: stateFile,
		IsRevoked: func(pki.Identity) bool { return false }, GetFaultCount: func() int { return 0 },
	})
}

// obtainCookie returns the certificate under which the server issued a cookie to a new client.
func (f *fixture) obtainCookie(credentials *pki.Credentials, stateFile string) (server pki.Identity, closeClient func()) {
	client := newDatagramClient(credentials, stateFile)
	peer := rpc.NewPeer(rpc.PeerOptions{Clock: clock.System{}, NewLink: func(receiver rpc.Receiver) rpc.Link {
		return client.NewLink(f.process.ID, f.process.Address, receiver)
	}})
	closeClient = sync.OnceFunc(func() {
		peer.Close(f.Context())
		if err := client.Close(); err != nil {
			f.Error(err)
		}
	})
	f.Cleanup(closeClient)
	peer.Connect()
	f.waitUntil("the client has a cookie", func() bool { return !client.NeedsCookie(f.process.ID, f.process.Address) })
	server, _ = peer.Identity()
	return server, closeClient
}

// Revoking the previous certificate would not discard such a cookie, so a thief of its key could vote as the server.
func TestNewCertificateNeverUsesThePreviousCookieKey(t *testing.T) {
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
	key := datagram.LoadKeyring(filepath.Join(f.configuration.DataDirectory, cookieKeyFileName)).GetCurrentKey()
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
	restarted := newDatagramClient(credentials, stateFile)
	defer restarted.Close()
	if !restarted.NeedsCookie(f.process.ID, f.process.Address) {
		t.Error("the keys of the previous certificate outlived its replacement and a restart")
	}
}
