//go:build unix

package client

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	transportserver "pickett.example/maskstore/internal/transport/server"
)

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		panic(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// batchSender sends its next batch from the reading goroutine when the previous one is answered.
type batchSender struct {
	peer             *testPeer
	request          *wire.Request
	batchSize        int
	unsentCount      int
	outstandingCount int
	done             chan struct{}
}

func (s *batchSender) sendBatch() {
	count := min(s.batchSize, s.unsentCount)
	if count == 0 {
		s.done <- struct{}{}
		return
	}
	s.unsentCount, s.outstandingCount = s.unsentCount-count, count
	for range count {
		if err := s.peer.Send(s.request, s, 0, testTimeout); err != nil {
			panic(err)
		}
	}
	s.peer.Flush()
}

func (s *batchSender) HandleReply(uint64, *wire.Reply) {
	if s.outstandingCount--; s.outstandingCount == 0 {
		s.sendBatch()
	}
}

func (s *batchSender) HandleFailure(_ uint64, err error) { panic(err) }

// BenchmarkExchange measures one request and its reply, at both ends, on 64 connections in a closed loop.
func BenchmarkExchange(b *testing.B) {
	const connectionCount = 64
	for _, valueBytes := range []int{100, 2048} {
		for _, batchSize := range []int{1, 8, 64} {
			b.Run(fmt.Sprintf("value=%d/flush=%d", valueBytes, batchSize), func(b *testing.B) {
				server, done := startServer(b, transportserver.ListenerOptions{}), make(chan struct{}, connectionCount)
				senders := make([]*batchSender, connectionCount)
				for index := range senders {
					peer := newTestPeer(b, server.address, nil)
					mustExchange(b, peer, newRead(0))
					senders[index] = &batchSender{peer: peer, request: newRead(valueBytes), batchSize: batchSize, unsentCount: (b.N + index) / connectionCount, done: done}
				}
				b.ReportAllocs()
				b.ResetTimer()
				startCPUTime := getCPUTime()
				for _, sender := range senders {
					sender.sendBatch()
				}
				for range senders {
					<-done
				}
				b.StopTimer()
				b.ReportMetric(float64(getCPUTime()-startCPUTime)/float64(b.N), "cpu-ns/op")
			})
		}
	}
}
