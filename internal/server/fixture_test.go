package server

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"log"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/clustertest"
	transportclient "pickett.example/maskstore/internal/transport/client"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/transport/tlsconn"
	"pickett.example/maskstore/internal/util/clock"
)

const testTimeout = 60 * time.Second

func TestMain(m *testing.M) {
	clustertest.Main(m)
	if err := goleak.Find(); err != nil {
		log.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// fixture is a cluster of one server, which has not been started.
type fixture struct {
	testing.TB
	process       *devcluster.Process
	configuration config.Server
	authority     *pki.Authority
	clusterMap    *cluster.Map
}

func newFixture(t testing.TB, binaryPath string) *fixture {
	c := clustertest.Open(t, devcluster.Options{BinaryPath: binaryPath, Faults: new(0)})
	f := &fixture{
		TB:            t,
		process:       c.Servers[0],
		configuration: must(config.LoadServer(c.Servers[0].ConfigPath)),
		authority:     must(must(config.LoadClient(c.AdminConfigPath())).LoadAuthority()),
	}
	f.clusterMap = must(cluster.SignMap(c.Map().NewSuccessor(c.Map().Servers, nil), f.authority.Key())) // Epoch 0 admits no record request.
	if err := os.WriteFile(f.configuration.MapFile, f.clusterMap.Signed(), 0o600); err != nil {
		t.Fatal(err)
	}
	return f
}

func newInProcessFixture(t *testing.T) *fixture {
	t.Parallel()
	return newFixture(t, "unused")
}

// runServer starts the server in this process and returns the function that stops it.
func (f *fixture) runServer(options Options) (stop func()) {
	f.Helper()
	addresses, finished := make(chan net.Addr, 1), make(chan error, 1)
	options.OnListen = func(address net.Addr) { addresses <- address }
	ctx, cancel := context.WithCancel(context.Background())
	go func() { finished <- Run(ctx, f.configuration, options) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-finished; err != nil {
			f.Errorf("Run returned %v", err)
		}
	})
	select {
	case err := <-finished:
		f.Fatalf("Run returned %v before it listened", err)
	case <-addresses:
	}
	f.Cleanup(stop)
	return stop
}

func (f *fixture) newCredentials(role pki.Role) *pki.Credentials {
	credentials := must(f.authority.NewCredentials(pki.Identity{ID: role.String() + "-9", Site: "site-9", Role: role}))
	return must(credentials, credentials.UseAuthorityKey(f.authority))
}

// writeCertificate issues a certificate for a new key and writes both files.
func (f *fixture) writeCertificate(identity pki.Identity, validity time.Duration, certificateFile, keyFile string) {
	key := pki.GenerateKey()
	certificate := must(f.authority.Issue(identity, key.Public().(ed25519.PublicKey), time.Now(), validity))
	for path, content := range map[string][]byte{keyFile: pki.EncodeKey(key), certificateFile: certificate} {
		if err := os.WriteFile(path, content, 0o600); err != nil {
			f.Fatal(err)
		}
	}
}

func (f *fixture) newPeer(credentials *pki.Credentials) *rpc.Peer {
	peer, _, _ := f.openClient(transportclient.HostOptions{Credentials: credentials})
	return peer
}

func (f *fixture) openClient(options transportclient.HostOptions) (peer *rpc.Peer, host *transportclient.Host, closeClient func()) {
	options.IsRevoked, options.Thresholds = func(pki.Identity) bool { return false }, f.clusterMap.Thresholds()
	host = transportclient.Open(options)
	peer = rpc.NewPeer(rpc.PeerOptions{Clock: clock.System{}, NewLink: func(receiver rpc.Receiver) rpc.Link {
		return host.NewLink(cluster.Server{ID: f.process.ID, Address: f.process.Address}, receiver)
	}})
	closeClient = sync.OnceFunc(func() {
		peer.Close(f.Context())
		if err := host.Close(); err != nil {
			f.Error(err)
		}
	})
	f.Cleanup(closeClient)
	return peer, host, closeClient
}

// disconnect returns once the next request needs a handshake, and is not refused by the backoff.
func (f *fixture) disconnect(peer *rpc.Peer) {
	peer.Abort(tlsconn.ErrIdle)
	f.waitUntil("the connection has ended", func() bool { return !peer.Health().Connected })
}

// resultFunction is a rpc.ReplyHandler.
type resultFunction func(reply *wire.Reply, err error)

func (r resultFunction) HandleReply(_ uint64, reply *wire.Reply) { r(reply, nil) }

func (r resultFunction) HandleFailure(_ uint64, err error) { r(nil, err) }

func (f *fixture) call(peer *rpc.Peer, request wire.Request) (reply *wire.Reply, err error) {
	request.Map = f.clusterMap.ID()
	done := make(chan struct{})
	handler := resultFunction(func(received *wire.Reply, failure error) {
		if err = failure; err == nil {
			reply = received.Clone()
		}
		close(done)
	})
	if err := peer.Send(&request, handler, 0, time.Minute); err != nil {
		return nil, err
	}
	peer.Flush()
	<-done
	return reply, err
}

func (f *fixture) expectStatus(peer *rpc.Peer, request wire.Request, expected wire.Status) *wire.Reply {
	f.Helper()
	reply, err := f.call(peer, request)
	if err != nil {
		f.Fatalf("%v failed: %v", request.Kind, err)
	}
	if reply.Status != expected {
		f.Fatalf("%v has status %q, expected %q", request.Kind, reply.Status, expected)
	}
	return reply
}

// activate does what a repair agent does once it has compared the server with its groups.
// No other server can endorse an agent, so the peer must be an administrator.
func (f *fixture) activate(agent *rpc.Peer) {
	f.Helper()
	bootID := f.expectStatus(agent, wire.Request{Kind: wire.KindStatus}, wire.StatusOK).Control.BootID
	control := &wire.ControlRequest{BootID: bootID, Partitions: f.clusterMap.GetPartitionsOf(f.process.ID)}
	f.expectStatus(agent, wire.Request{Kind: wire.KindActivate, Control: control}, wire.StatusOK)
	floors := &wire.SetFloorRequest{BootID: bootID}
	for _, partition := range control.Partitions {
		floors.Terms = append(floors.Terms, wire.PartitionTerm{Partition: partition, Term: wire.FirstTerm})
	}
	f.expectStatus(agent, wire.Request{Kind: wire.KindSetFloor, SetFloor: floors}, wire.StatusOK)
}

func newStore(counter uint64, value []byte) wire.Request {
	version := wire.Version{Counter: counter, Digest: sha256.Sum256(value), RecordBallot: wire.RecordBallot{Term: wire.FirstTerm}}
	return wire.Request{Kind: wire.KindStore, Version: version, Value: value}
}

var readRequest = wire.Request{Kind: wire.KindRead, ValueChoice: wire.ValueHighest}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.Fatalf("not true within %v: %s", testTimeout, description)
		}
	}
}
