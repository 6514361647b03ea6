package distributed

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"time"

	"pickett.example/maskstore/internal/harness/timer"
)

const barrierRetryDelay = 200 * time.Millisecond

// ServeBarrier waits until peerCount machines have called JoinBarrier, and then gives each the time on this machine.
// It closes listener first, so that a machine which is quick to reach the next barrier cannot join this one again.
func ServeBarrier(ctx context.Context, listener net.Listener, peerCount int) (time.Time, error) {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var peers []net.Conn
	defer func() {
		for _, peer := range peers {
			peer.Close()
		}
	}()
	for len(peers) < peerCount {
		peer, err := listener.Accept()
		if err != nil {
			err = errors.Join(ctx.Err(), err)
			return time.Time{}, fmt.Errorf("%d of %d other machines reached the barrier: %w", len(peers), peerCount, err)
		}
		peers = append(peers, peer)
	}
	now, errs := time.Now(), []error{listener.Close()}
	for _, peer := range peers {
		errs = append(errs, binary.Write(peer, binary.BigEndian, now.UnixNano()))
	}
	return now, errors.Join(errs...)
}

// JoinBarrier waits until ServeBarrier at address has returned, and returns the same time.
func JoinBarrier(ctx context.Context, address string) (time.Time, error) {
	var dialer net.Dialer
	conn, err := dialer.DialContext(ctx, "tcp", address)
	for err != nil && timer.SleepUntil(ctx, time.Now().Add(barrierRetryDelay)) == nil {
		conn, err = dialer.DialContext(ctx, "tcp", address)
	}
	var nanoseconds int64
	if err == nil {
		defer conn.Close()
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		err = binary.Read(conn, binary.BigEndian, &nanoseconds)
	}
	if err != nil {
		return time.Time{}, fmt.Errorf("barrier at %s: %w", address, errors.Join(ctx.Err(), err))
	}
	return time.Unix(0, nanoseconds), nil
}
