package devcluster

import (
	"net"
	"os"
	"strings"
	"testing"
)

func TestReservedPortRangesDoNotOverlap(t *testing.T) {
	const portCount = portsPerBlock + 1
	isReserved := map[int]bool{}
	for range 30 {
		ports, err := ReservePorts(portCount)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(ports.Release)
		for port := ports.First; port < ports.First+portCount; port++ {
			if isReserved[port] || port >= 32768 {
				t.Fatalf("port %d is reserved twice or is ephemeral", port)
			}
			isReserved[port] = true
		}
	}
}

func TestReopenKeepsTheLayout(t *testing.T) {
	directory := t.TempDir()
	created, err := Open(Options{Directory: directory, Faults: new(1), GroupSize: 6, ServerCount: 12, SiteCount: 6, PartitionCount: 16})
	if err != nil {
		t.Fatal(err)
	}
	if err := created.Close(); err != nil {
		t.Fatal(err)
	}
	reopened, err := Open(Options{Directory: directory, SiteCount: 6, DefaultBasePort: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer reopened.Close()
	last := reopened.Servers[len(reopened.Servers)-1]
	if reopened.Map().ID() != created.Map().ID() || reopened.GatewayURL() != created.GatewayURL() || last.ID != "s12" || last.Site != "site-6" {
		t.Errorf("reopened with map %v, gateway %s and last server %s at %s", reopened.Map().ID(), reopened.GatewayURL(), last.ID, last.Site)
	}
	if _, err := Open(Options{Directory: directory, Faults: new(0)}); err == nil || !strings.Contains(err.Error(), "faults is 0") {
		t.Errorf("contradicting faults give the error %v", err)
	}
}

func TestOccupiedPortCreatesNothing(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	directory := t.TempDir()
	_, err = Open(Options{Directory: directory, BasePort: listener.Addr().(*net.TCPAddr).Port})
	if entries, _ := os.ReadDir(directory); err == nil || !strings.Contains(err.Error(), listener.Addr().String()) || len(entries) > 0 {
		t.Errorf("error %v and files %v, expected an error that names %s and no file", err, entries, listener.Addr())
	}
}

func TestStartReportsADaemonThatExits(t *testing.T) {
	cluster, err := Open(Options{Directory: t.TempDir(), BinaryPath: "go", Faults: new(0), PartitionCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	if err := cluster.Start(t.Context()); err == nil || !strings.Contains(err.Error(), "unknown command") {
		t.Errorf("the error is %v, expected the daemon's output", err)
	}
}
