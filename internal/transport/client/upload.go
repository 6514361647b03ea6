package client

import (
	"fmt"
	"time"

	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/transport/tlsconn"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	// uploadPollInterval is well below the shortest timeout of a Store.
	uploadPollInterval = 400 * time.Millisecond
	// maxWriteBytes is small, because n connections share a slow link, and each must show its progress.
	maxWriteBytes = 16 << 10
	// deadConnectionTimeout leaves half of the default deadline for a retry.
	deadConnectionTimeout = 4 * time.Second
	// maxProbeGap is the longest time between the probes of two consecutive polls.
	maxProbeGap = uploadPollInterval * 3 / 2
	// slowUploadMemory is how long the link counts as slow after any slow upload's progress, or after the connection's stall on a slow link.
	slowUploadMemory = 10 * time.Second
	// A slow upload delivers less than maxSlowUploadBytes in an uploadPollInterval.
	maxSlowUploadBytes = 256 << 10
)

var errDeadConnection = fmt.Errorf("%w: the server's host has acknowledged nothing for %v", rpc.ErrTimeout, deadConnectionTimeout)

// watchUpload sees to calls of pollUpload until the connection has delivered its output.
func (t *tlsConnection) watchUpload() {
	if t.isUploadWatched.Load() || t.isUploadWatched.Swap(true) {
		return
	}
	deliveredBytes, waitingBytes := t.GetUploadState()
	time.AfterFunc(uploadPollInterval, func() { t.pollUpload(deliveredBytes, deliveredBytes+waitingBytes) })
}

// pollUpload reports progress if the link has delivered some, but not all, of the bytes from start to end.
// If it has delivered them all, any further wait is for the server.
func (t *tlsConnection) pollUpload(start, end int64) {
	var stalledBytes int64
	defer func() { t.host.stalledBytes.Add(stalledBytes - t.stalledBytes.Swap(stalledBytes)) }()
	if t.HasFailed() {
		return
	}
	now := clock.Now()
	t.isUploadWatched.Store(false)
	deliveredBytes, waitingBytes := t.GetUploadState()
	// Requests that are queued but not yet flushed do not wait for the server.
	if unsentBytes := t.GetUnsentBytes(); deliveredBytes <= start && waitingBytes > unsentBytes {
		stalledBytes = unsentBytes
	}
	isPartial := start < deliveredBytes && deliveredBytes < end
	if isPartial {
		t.handler.HandleUploadProgress(now)
	}
	// The interval in which a connection dies looks slow too, so it takes two.
	if isSlow := isPartial && deliveredBytes-start < maxSlowUploadBytes; t.wasUploadSlow.Swap(isSlow) && isSlow {
		t.host.slowUploadAt.Store(int64(now))
	}
	var retransmission tlsconn.RetransmissionState
	if deliveredBytes <= start {
		retransmission = t.GetRetransmissionState()
	}
	if t.isDead(now, retransmission) {
		t.Abort(errDeadConnection)
	}
	if waitingBytes > 0 {
		t.watchUpload()
	}
}

// isDead finds a connection whose segments are lost. The Peer would allow a large value minutes, and the requests behind it would fail.
//
// On a slow link a new start costs more. There the connection may only have lost its share, or the whole
// path may have been down, so the server must have answered probes just before and after the latest retransmission.
func (t *tlsConnection) isDead(now time.Duration, retransmission tlsconn.RetransmissionState) bool {
	if !retransmission.IsActive {
		t.undeliveredSince.Store(0)
		return false
	}
	isNewStall := t.undeliveredSince.CompareAndSwap(0, int64(now))
	if timeout := int64(retransmission.Timeout); t.backoffTimeout.Swap(timeout) != timeout || isNewStall {
		t.backedOffAt.Store(int64(now))
	}
	stalledAt, slowUploadAt := time.Duration(t.undeliveredSince.Load()), time.Duration(t.host.slowUploadAt.Load())
	isOverdue := now-max(stalledAt, slowUploadAt) >= deadConnectionTimeout
	if slowAt := max(slowUploadAt, time.Duration(t.slowStallAt.Load())); slowAt == 0 || stalledAt-slowAt >= slowUploadMemory {
		return isOverdue
	}
	t.slowStallAt.Store(int64(now))
	age := now - time.Duration(t.backedOffAt.Load()) + uploadPollInterval/2 // of the latest retransmission
	// The probes back off with the kernel. At every poll, those of n connections would take half of the slowest link.
	if age < maxProbeGap || retransmission.Timeout-age <= maxProbeGap {
		t.handler.ProbeServer()
	}
	return isOverdue && t.handler.WasServerReachable(now-age)
}
