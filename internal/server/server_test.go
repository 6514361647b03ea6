package server

import (
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/replica"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage/memfs"
	"pickett.example/maskstore/internal/testutil/slowtest"
	"pickett.example/maskstore/internal/transport/rpc"
)

func TestValueSurvivesRestartAndClientsWaitForActivation(t *testing.T) {
	f := newInProcessFixture(t)
	for startIndex := range 2 {
		stop := f.runServer(Options{})
		client := f.newPeer(f.newCredentials(pki.RoleClient))
		f.expectStatus(client, readRequest, wire.StatusRecovering)
		f.activate(f.newPeer(f.newCredentials(pki.RoleAdmin)))
		if startIndex == 0 {
			f.expectStatus(client, newStore(1, []byte("value")), wire.StatusOK)
		}
		if reply := f.expectStatus(client, readRequest, wire.StatusOK); string(reply.Value) != "value" {
			t.Errorf("start %d: value is %q", startIndex, reply.Value)
		}
		stop()
	}
}

func TestRolesAreEnforced(t *testing.T) {
	f := newInProcessFixture(t)
	f.runServer(Options{})
	client := f.newPeer(f.newCredentials(pki.RoleClient))
	for _, kind := range []wire.Kind{wire.KindSummarize, wire.KindList, wire.KindActivate} {
		f.expectStatus(client, wire.Request{Kind: kind, Control: &wire.ControlRequest{Partitions: []uint32{0}, Limit: 1}}, wire.StatusForbidden)
	}
	f.activate(f.newPeer(f.newCredentials(pki.RoleAdmin)))
	if reply, err := f.call(f.newPeer(f.newCredentials(pki.RoleServer)), newStore(1, []byte("value"))); err == nil {
		t.Errorf("a Store with a server's certificate has status %q, expected a failed handshake", reply.Status)
	}
	if reply := f.expectStatus(client, readRequest, wire.StatusOK); len(reply.Versions) != 0 {
		t.Errorf("pending versions are %v, expected none", reply.Versions)
	}
}

func TestRunRefusesClientCertificate(t *testing.T) {
	f := newInProcessFixture(t)
	f.writeCertificate(pki.Identity{ID: f.process.ID, Role: pki.RoleClient}, time.Hour, f.configuration.CertificateFile, f.configuration.KeyFile)
	if err := Run(t.Context(), f.configuration, Options{}); err == nil || !strings.Contains(err.Error(), "role client, expected server") {
		t.Errorf("Run returned %v", err)
	}
}

func TestRevocationRefusesOpenResumedAndNewConnections(t *testing.T) {
	f := newInProcessFixture(t)
	stop := f.runServer(Options{})
	credentials, status := f.newCredentials(pki.RoleClient), wire.Request{Kind: wire.KindStatus}
	revoked, admin := f.newPeer(credentials), f.newPeer(f.newCredentials(pki.RoleAdmin))
	f.expectStatus(revoked, status, wire.StatusOK)
	list := must(revocation.SignList(revocation.List{Version: 1, Serials: []string{credentials.Identity().Serial}}, f.authority.Key()))
	f.expectStatus(admin, wire.Request{Kind: wire.KindExchange, Control: &wire.ControlRequest{SignedRevocations: list.Signed()}}, wire.StatusOK)
	f.expectStatus(admin, status, wire.StatusOK)

	expectRefusal := func(name string, peer *rpc.Peer) {
		if _, err := f.call(peer, status); err == nil {
			t.Errorf("%s connection was served", name)
		}
	}
	expectRefusal("open", revoked)
	f.disconnect(revoked)
	expectRefusal("resumed", revoked)
	expectRefusal("new", f.newPeer(credentials))
	stop()
	f.runServer(Options{})
	expectRefusal("after a restart, a new", f.newPeer(credentials))
}

func TestExpiryClosesOpenConnection(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newInProcessFixture(t)
	f.runServer(Options{})
	certificateFile, keyFile := filepath.Join(t.TempDir(), "client.crt"), filepath.Join(t.TempDir(), "client.key")
	f.writeCertificate(pki.Identity{ID: "client-9", Role: pki.RoleClient}, 4*time.Second, certificateFile, keyFile)
	peer := f.newPeer(must(pki.LoadCredentials(f.configuration.CAFile, certificateFile, keyFile)))
	f.expectStatus(peer, wire.Request{Kind: wire.KindStatus}, wire.StatusOK)
	f.waitUntil("the expired client is refused", func() bool {
		_, err := f.call(peer, wire.Request{Kind: wire.KindStatus})
		return err != nil
	})
}

func TestCertificateIsReloaded(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newInProcessFixture(t)
	f.runServer(Options{})
	peer := f.newPeer(f.newCredentials(pki.RoleClient))
	getIdentity := func() pki.Identity {
		f.disconnect(peer)
		f.expectStatus(peer, wire.Request{Kind: wire.KindStatus}, wire.StatusOK)
		identity, _ := peer.Identity()
		return identity
	}
	previous := getIdentity()
	f.writeCertificate(previous, time.Hour, f.configuration.CertificateFile, f.configuration.KeyFile)
	f.waitUntil("a handshake shows the new certificate", func() bool { return getIdentity().Serial != previous.Serial })
}

func TestStorageIsReopenedAfterFailure(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newInProcessFixture(t)
	var failure atomic.Pointer[syscall.Errno]
	var openCount atomic.Int64
	disk := memfs.New()
	disk.SetFault(func(operation memfs.Operation, _ string) error {
		if errno := failure.Load(); errno != nil && operation == memfs.OperationSync {
			return *errno
		}
		return nil
	})
	f.runServer(Options{ConfigureReplica: func(options *replica.Options) {
		options.FS = disk
		openCount.Add(1)
	}})
	client, agent := f.newPeer(f.newCredentials(pki.RoleClient)), f.newPeer(f.newCredentials(pki.RoleAdmin))
	for index, errno := range []syscall.Errno{syscall.EIO, syscall.ENOSPC} {
		f.activate(agent)
		acknowledged := newStore(uint64(2*index+1), []byte("acknowledged"))
		f.expectStatus(client, acknowledged, wire.StatusOK)
		previousOpenCount := openCount.Load()
		failure.Store(&errno)
		f.expectStatus(client, newStore(uint64(2*index+2), []byte("refused")), wire.StatusStorageError)
		f.waitUntil("one Open has failed", func() bool { return openCount.Load() >= previousOpenCount+2 })
		f.expectStatus(client, readRequest, wire.StatusStorageError)

		failure.Store(nil)
		f.waitUntil("the server is recovering", func() bool { return must(f.call(client, readRequest)).Status == wire.StatusRecovering })
		fetch := wire.Request{Kind: wire.KindFetch, Versions: []wire.Version{acknowledged.Version}, ValueChoice: wire.ValueHighest}
		if reply := f.expectStatus(agent, fetch, wire.StatusOK); string(reply.Value) != "acknowledged" {
			t.Fatalf("after %v the acknowledged value is %q", errno, reply.Value)
		}
	}
}

func TestMonitorReportsReadinessAndMetrics(t *testing.T) {
	f := newInProcessFixture(t)
	f.runServer(Options{})
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	get := func(path string) string {
		response, err := client.Get("http://" + f.configuration.MonitorListen + path)
		if err != nil {
			return err.Error()
		}
		defer response.Body.Close()
		return fmt.Sprintf("%d %s", response.StatusCode, must(io.ReadAll(response.Body)))
	}
	f.waitUntil("/livez responds", func() bool { return get("/livez") == "200 ok\n" })
	if response := get("/readyz"); !strings.HasPrefix(response, "503 0 partitions are recovering and 16384 are incomplete") {
		t.Errorf("/readyz before activation is %q", response)
	}
	f.activate(f.newPeer(f.newCredentials(pki.RoleAdmin)))
	if response := get("/readyz"); response != "200 ok\n" {
		t.Errorf("/readyz after activation is %q", response)
	}
	response := get("/metrics")
	for _, line := range []string{`partitions{state="active"} 16384`, "connections 1", `handshakes_total{result="full"} 1`, "storage_failed 0"} {
		if !strings.Contains(response, metricPrefix+line+"\n") {
			t.Errorf("/metrics lacks %q", line)
		}
	}
}

func TestGCPercentFallsAsTheHeapGrows(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 100, 24 << 20: 100, 48 << 20: 50, 1 << 30: 20} {
		if actual := getGCPercent(liveBytes, 0); actual != expected {
			t.Errorf("getGCPercent(%d) = %d, expected %d", liveBytes, actual, expected)
		}
	}
}

func TestGCPercentOfASmallHeapRisesWithTheAllocationRate(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{16 << 20: 400, 1 << 30: 20} {
		if actual := getGCPercent(liveBytes, 1<<30); actual != expected {
			t.Errorf("at 1 GiB/s, getGCPercent(%d) = %d, expected %d", liveBytes, actual, expected)
		}
	}
}
