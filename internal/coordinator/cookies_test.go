package coordinator

import (
	"bytes"
	"context"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	transportclient "pickett.example/maskstore/internal/transport/client"
	"pickett.example/maskstore/internal/transport/control"
	"pickett.example/maskstore/internal/transport/datagram"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/util/clock"
)

const probeRoundTrip = 300 * time.Millisecond

// probeSocket answers every datagram as a probe, after probeRoundTrip. It uses no network.
type probeSocket struct {
	net.PacketConn
	replies chan []byte
	closed  chan struct{}
}

func (s *probeSocket) WriteTo(data []byte, _ net.Addr) (int, error) {
	request, _ := datagram.ParsePacket(data)
	envelope := datagram.Envelope{Type: datagram.TypeReply, ID: request.ID}
	time.AfterFunc(probeRoundTrip, func() {
		ciphers, payload := datagram.NewCiphers(datagram.Keys{}), control.NewProbeFrame(envelope.GetCapacity())
		new(datagram.Sealer).SealMessage(ciphers, envelope, datagram.Header{}, payload, func(reply []byte) {
			s.replies <- bytes.Clone(reply)
		})
	})
	return len(data), nil
}

func (s *probeSocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case reply := <-s.replies:
		return copy(buffer, reply), new(net.UDPAddr), nil
	case <-s.closed:
		return 0, nil, net.ErrClosed
	}
}

func (s *probeSocket) Close() error {
	close(s.closed)
	return nil
}

// loadCookies gives f a transport with a cookie for each server. One of them expires in each minute.
func (f *fixture) loadCookies(isUsable bool) {
	f.options.StateDirectory = f.t.TempDir()
	f.options.ListenPacket = func(context.Context) (net.PacketConn, error) {
		return &probeSocket{replies: make(chan []byte, 100), closed: make(chan struct{})}, nil
	}
	f.transport = openTransport(f.t.Context(), f.options)
	f.t.Cleanup(func() {
		f.tasks.Wait()
		if !f.isClosed {
			_ = f.transport.Close()
		}
	})
	var routes []transportclient.SavedRoute
	for index, server := range f.Map().Servers {
		expiresAt := f.transport.GetWallTime() + time.Duration(1+index)*time.Minute
		grant := &transportclient.Grant{
			ClientSerial: f.options.Credentials.Identity().Serial, Revision: wire.OldestRevision,
			RenewAt: expiresAt, ExpiresAt: expiresAt,
		}
		routes = append(routes, transportclient.SavedRoute{Server: server, IsUsable: isUsable, Grant: grant})
	}
	f.transport.LoadRoutes(routes)
	for _, server := range f.Map().Servers {
		rpc.NewPeer(rpc.PeerOptions{Clock: clock.System{}, NewLink: func(receiver rpc.Receiver) rpc.Link {
			return f.transport.NewLink(server, receiver)
		}})
	}
}

func TestChangingCookiesAreSavedRarely(t *testing.T) {
	runWithSimulatedTime(t, func(f *fixture) {
		f.loadCookies(true)
		f.StartTask(f.runMaintenance)
		var previous []byte
		saveCount := 0
		for range 20 {
			time.Sleep(time.Minute)
			current, _ := os.ReadFile(filepath.Join(f.options.StateDirectory, "cookies"))
			if !bytes.Equal(current, previous) {
				saveCount++
			}
			previous = current
		}
		expectBetween(f.t, "the count of saves in 20 minutes", saveCount, 0, 1)
	})
}

func TestWaitUntilConnectedReturnsOnceTheProbesAreAnswered(t *testing.T) {
	runWithSimulatedTime(t, func(f *fixture) {
		f.loadCookies(false)
		f.transport.Maintain(f.Map().Servers[:3]) // It sends the probes that would follow the handshakes.
		go func() {
			for range f.Map().Servers {
				(<-f.polls).answer()
			}
		}()
		startedAt, usableCount := time.Now(), 0
		if err := f.WaitUntilConnected(f.t.Context()); err != nil {
			f.t.Fatal(err)
		}
		for _, route := range f.transport.ExportRoutes() {
			if route.IsUsable {
				usableCount++
			}
		}
		expectBetween(f.t, "the count of routes that can use datagrams", usableCount, 3, 3)
		expectBetween(f.t, "the duration", time.Since(startedAt), 0, 2*probeRoundTrip)
	})
}
