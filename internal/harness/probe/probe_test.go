package probe

import (
	"net"
	"testing"
	"time"
)

// delayedConn sends each packet after delay.
type delayedConn struct {
	net.PacketConn
	delay time.Duration
}

func (c delayedConn) WriteTo(packet []byte, target net.Addr) (int, error) {
	time.Sleep(c.delay)
	return c.PacketConn.WriteTo(packet, target)
}

func TestProbeTimesEachQuorumOfCompleteReplies(t *testing.T) {
	const delay = 50 * time.Millisecond
	var targets []net.Addr
	for _, delay := range []time.Duration{0, delay, 0} {
		conn, err := net.ListenPacket("udp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		go Serve(delayedConn{conn, delay})
		targets = append(targets, conn.LocalAddr())
	}
	start := time.Now()
	result, err := Run(t.Context(), Options{
		Start: start, End: start.Add(interval), ReadQuorum: 3, WriteQuorum: 4,
		SelectTargets: func(time.Time) []net.Addr { return targets },
	})
	if err != nil || result.ReadQuorumP99 < 2*delay || result.WriteQuorumP99 != 0 {
		t.Errorf("Run returned %+v and %v, expected the %v of two delayed fragments, and no fourth reply", result, err, 2*delay)
	}
}
