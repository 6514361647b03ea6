// Package probe measures the latency that a network and its hosts allow a quorum read, with bare UDP packets
// of the sizes that a read of 2 KB has.
package probe

import (
	"context"
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"time"

	"pickett.example/maskstore/internal/harness/timer"
)

// A request and its replies begin with the probe's index (4) and a flag (1).
// The flag of a request asks for a value, and that of a reply marks its last packet.
const (
	flagOffset    = 4
	requestBytes  = 260
	replyBytes    = 140
	fragmentBytes = 1150 // A value takes two.
	valueCount    = 3

	interval     = 25 * time.Millisecond
	replyTimeout = time.Second // after the last request
)

// Serve answers probes until conn is closed.
func Serve(conn net.PacketConn) {
	buffer := make([]byte, fragmentBytes)
	for {
		size, source, err := conn.ReadFrom(buffer)
		if err != nil {
			return
		}
		if size != requestBytes {
			continue
		}
		// The prober treats a reply that cannot be sent as lost.
		lastPacket := buffer[:replyBytes]
		if needsValue := buffer[flagOffset] == 1; needsValue {
			buffer[flagOffset], lastPacket = 0, buffer
			_, _ = conn.WriteTo(buffer, source)
		}
		buffer[flagOffset] = 1
		_, _ = conn.WriteTo(lastPacket, source)
	}
}

// Options describe the probes of one machine.
type Options struct {
	Start, End time.Time
	// SelectTargets returns the responders of the probe that is due at the given time. It may return none.
	SelectTargets func(at time.Time) []net.Addr
	// ReadQuorum and WriteQuorum are the numbers of replies to time.
	ReadQuorum, WriteQuorum int
}

// Result has the p99 of the time from a probe's scheduled start to each quorum of its replies.
// A probe that never gets a quorum does not count for it, so lost packets cannot raise the result.
type Result struct{ ReadQuorumP99, WriteQuorumP99 time.Duration }

// recorder holds the latencies of each probe's replies, in order of arrival.
type recorder struct {
	mutex     sync.Mutex
	start     time.Time
	latencies [][]time.Duration
}

// Run sends 40 probes a second.
func Run(ctx context.Context, options Options) (Result, error) {
	conn, err := net.ListenPacket("udp", ":0")
	if err != nil {
		return Result{}, err
	}
	defer conn.Close()
	r := &recorder{start: options.Start, latencies: make([][]time.Duration, options.End.Sub(options.Start)/interval)}
	go r.receiveReplies(conn)
	for index := range len(r.latencies) {
		dueAt := r.getDueTime(index)
		if err := timer.SleepUntil(ctx, dueAt); err != nil {
			return Result{}, err
		}
		for rank, target := range options.SelectTargets(dueAt) {
			request := make([]byte, requestBytes)
			binary.BigEndian.PutUint32(request, uint32(index))
			if rank < valueCount {
				request[flagOffset] = 1
			}
			_, _ = conn.WriteTo(request, target) // counts as lost
		}
	}
	err = timer.SleepUntil(ctx, time.Now().Add(replyTimeout))
	return Result{r.computeP99(options.ReadQuorum), r.computeP99(options.WriteQuorum)}, err
}

func (r *recorder) getDueTime(index int) time.Time {
	return r.start.Add(time.Duration(index) * interval)
}

func (r *recorder) receiveReplies(conn net.PacketConn) {
	buffer := make([]byte, fragmentBytes)
	for {
		size, _, err := conn.ReadFrom(buffer)
		if err != nil {
			return
		}
		if index := int(binary.BigEndian.Uint32(buffer)); size >= replyBytes && buffer[flagOffset] == 1 && index < len(r.latencies) {
			r.mutex.Lock()
			r.latencies[index] = append(r.latencies[index], time.Since(r.getDueTime(index)))
			r.mutex.Unlock()
		}
	}
}

// computeP99 returns 0 if no probe got replyCount replies.
func (r *recorder) computeP99(replyCount int) time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var samples []time.Duration
	for _, latencies := range r.latencies {
		if len(latencies) >= replyCount {
			samples = append(samples, latencies[replyCount-1])
		}
	}
	if len(samples) == 0 {
		return 0
	}
	slices.Sort(samples)
	return samples[(len(samples)-1)*99/100]
}
