package tlsconn

import (
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore/internal/transport/rpc"
)

func TestOtherEndThatDoesNotReadTimesOut(t *testing.T) {
	for name, block := range map[string]func(*Conn){
		"handshake": func(c *Conn) { _ = c.Handshake(c.NetConn, tls.Client, &tls.Config{ServerName: "server"}) },
		"write":     func(c *Conn) { c.drain(&writeBuffer{bytes: newPattern(10)}, 0) },
	} {
		synctest.Test(t, func(t *testing.T) {
			conn, otherEnd := net.Pipe()
			defer otherEnd.Close()
			var c Conn
			c.Initialize(nil)
			c.SetConn(conn)
			go block(&c)
			time.Sleep(time.Minute)
			if err := c.Fail(errors.New("no failure")); !errors.Is(err, rpc.ErrTimeout) {
				t.Errorf("%s: error is %q after a minute, expected ErrTimeout", name, err)
			}
		})
	}
}

func TestLargeValueLeavesNoLargeBufferInThePool(t *testing.T) {
	const valueBytes = 4 << 20
	for range 20 { // The race detector makes a pool drop some of its items.
		putWriteBuffer(&writeBuffer{bytes: make([]byte, valueBytes)})
		if actual := cap(getWriteBuffer().bytes); actual >= valueBytes {
			t.Fatalf("the next frame's buffer has %d bytes, expected fewer than %d", actual, valueBytes)
		}
	}
}
