package client

import (
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"testing"

	"pickett.example/maskstore/internal/rpc"
	transportserver "pickett.example/maskstore/internal/transport/server"
)

func TestRedialAfterATimeoutNeedsASlot(t *testing.T) {
	t.Parallel()
	server, slots := startServer(t, transportserver.ListenerOptions{}), make(chan struct{}, 1)
	slots <- struct{}{}
	var dialCount atomic.Int64
	peer := newPeer(LinkOptions{
		Address: server.address, TLSConfig: newClientTLSConfig(), RedialSlots: slots,
		Dialer: func(ctx context.Context, network, address string) (net.Conn, error) {
			if dialCount.Add(1) == 1 {
				return nil, os.ErrDeadlineExceeded
			}
			return dialWrapped(ctx, network, address)
		},
	})
	defer peer.Close(t.Context())

	waitUntil(t, "a request fails for lack of a slot", func() bool {
		_, err := exchange(t, peer, newRead(0))
		return errors.Is(err, errNoRedialSlot) && errors.Is(err, rpc.ErrNotSent)
	})
	if count := dialCount.Load(); count != 1 {
		t.Errorf("dialCount is %d, expected only the first dial, which needs no slot", count)
	}
	<-slots
	waitUntil(t, "a request succeeds", func() bool {
		_, err := exchange(t, peer, newRead(0))
		return err == nil
	})
	if len(slots) != 0 {
		t.Error("the slot is still held after the handshake")
	}
}
