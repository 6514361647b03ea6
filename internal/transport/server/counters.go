package server

import "sync/atomic"

// Counters holds a server's totals.
type Counters struct {
	FullHandshakeCount, ResumedHandshakeCount, FailedHandshakeCount atomic.Uint64
	EvictedCount, MalformedCount, OverloadedCount                   atomic.Uint64
	ExpiredRequestCount, ExpiredReplyCount                          atomic.Uint64
	ShedCount                                                       atomic.Uint64 // see admission.Shedder
	RequestCount, BatchCount                                        atomic.Uint64
	// These count datagrams. A rejected one had an invalid cookie, ciphertext or certificate.
	ReceivedCount, SentCount, InvalidCount, RejectedCount atomic.Uint64
	WrongAddressCount, WrongTimeCount, ReplayedCount      atomic.Uint64
}
