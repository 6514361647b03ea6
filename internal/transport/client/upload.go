package client

import (
	"time"

	"pickett.example/maskstore/internal/clock"
)

const (
	// uploadPollInterval is well below the shortest timeout of a Store.
	uploadPollInterval = 400 * time.Millisecond
	// maxWriteBytes is small, because n connections share a slow link, and each must show its progress.
	maxWriteBytes = 16 << 10
)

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
	t.isUploadWatched.Store(false)
	deliveredBytes, waitingBytes := t.GetUploadState()
	// Requests that are queued but not yet flushed do not wait for the server.
	if unsentBytes := t.GetUnsentBytes(); deliveredBytes <= start && waitingBytes > unsentBytes {
		stalledBytes = unsentBytes
	}
	if start < deliveredBytes && deliveredBytes < end {
		t.handler.HandleUploadProgress(clock.Now())
	}
	if waitingBytes > 0 {
		t.watchUpload()
	}
}
