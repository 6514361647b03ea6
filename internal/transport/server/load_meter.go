package server

import (
	"sync/atomic"
	"time"
)

const (
	// A server is busy after a loadWindow with datagrams from busyClientCount clients. Only then can a delay collect
	// further requests. A few clients that wait for each reply would be slowed by it, however many requests they send.
	loadWindow      = 40 * time.Millisecond
	busyClientCount = 128
	// A busy server reads its socket once in maxPollInterval, or as soon as it expects pollDatagramCount datagrams.
	maxPollInterval   = time.Millisecond
	pollDatagramCount = busyClientCount / 4
)

// loadMeter tells whether a server is busy. Only isBusy is safe for concurrent use.
type loadMeter struct {
	windowStart                time.Duration
	clientBits                 [32]uint64 // a Bloom filter with one hash
	clientCount, datagramCount int

	pollInterval time.Duration
	busyUntil    atomic.Int64
}

// addDatagram counts an authenticated datagram from the client with the given hash.
func (m *loadMeter) addDatagram(now time.Duration, clientHash uint64) {
	if elapsed := now - m.windowStart; elapsed >= loadWindow {
		if m.clientCount >= busyClientCount {
			m.pollInterval = min(maxPollInterval, elapsed*pollDatagramCount/time.Duration(m.datagramCount))
			m.busyUntil.Store(int64(m.windowStart + 3*loadWindow))
		}
		m.windowStart = now
		m.clientCount, m.datagramCount = 0, 0
		clear(m.clientBits[:])
	}
	m.datagramCount++
	word, bit := &m.clientBits[clientHash/64%uint64(len(m.clientBits))], uint64(1)<<(clientHash%64)
	if *word&bit == 0 {
		*word |= bit
		m.clientCount++
	}
}

func (m *loadMeter) isBusy(now time.Duration) bool { return int64(now) < m.busyUntil.Load() }

// getPollInterval returns 0 unless the server is busy.
func (m *loadMeter) getPollInterval(now time.Duration) time.Duration {
	if !m.isBusy(now) {
		return 0
	}
	return m.pollInterval
}
