package client

import (
	"fmt"
	"net"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
)

// BenchmarkNewClient loads the cookies of 240 servers, and reports the memory that each route then holds.
func BenchmarkNewClient(b *testing.B) {
	const serverCount = 240
	stateFile := filepath.Join(b.TempDir(), "cookies")
	openClient := func() *Host {
		return Open(HostOptions{
			Credentials: clientCredentials, IsRevoked: func(pki.Identity) bool { return false },
			PacketConn: must(net.ListenPacket("udp", "127.0.0.1:0")), StateFile: stateFile,
		})
	}
	closeClient := func(client *Host) {
		if err := client.Close(); err != nil {
			b.Fatal(err)
		}
	}
	measureHeap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	writer := openClient()
	for index := range serverCount {
		writer.getRouteLocked(cluster.Server{ID: fmt.Sprint("server-", index), Address: "127.0.0.1:1"}).grant = &Grant{
			Cookie: make([]byte, 120), ClientSerial: clientCredentials.Identity().Serial, Server: serverCredentials.Identity(), ExpiresAt: getWallTime() + time.Hour,
		}
	}
	writer.isDirty = true
	closeClient(writer)

	var clients []*Host
	initialBytes := measureHeap()
	for b.Loop() {
		clients = append(clients, openClient())
		closeClient(clients[len(clients)-1])
	}
	b.ReportMetric((measureHeap()-initialBytes)/float64(len(clients)*serverCount), "B/route")
	runtime.KeepAlive(clients)
}
