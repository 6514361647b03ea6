package distribution

import (
	"context"
	"sync"
	"time"
)

// DownloadGate lets one server send a large revocation list before the others are asked for it,
// because all of them share this host's link. Its zero value is ready, and it is safe for concurrent use.
type DownloadGate struct {
	doneByVersion sync.Map // each value is closed when that first download ends or times out
}

// WaitForFirstDownload returns at once for the first caller with version. That server may stall, so the
// others wait until the first caller's release or its timeout. Every caller calls release after its exchange.
func (g *DownloadGate) WaitForFirstDownload(ctx context.Context, version uint64, timeout time.Duration) (release func()) {
	download, release := context.WithTimeout(ctx, timeout)
	if done, isStarted := g.doneByVersion.LoadOrStore(version, download.Done()); isStarted {
		<-done.(<-chan struct{})
	}
	return release
}
