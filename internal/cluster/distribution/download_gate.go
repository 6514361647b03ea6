package distribution

import (
	"slices"
	"sync"
	"time"
)

const gatePollInterval = 10 * time.Millisecond

// DownloadGate bounds a host's concurrent downloads of revocation lists, because all of them share its link.
// Its zero value is ready, and it is safe for concurrent use.
type DownloadGate struct {
	mutex   sync.Mutex
	running []*runningDownload
}

// Download describes an exchange whose reply may have a large revocation list.
type Download struct {
	// Site, if set, limits that site to one download at a time, because all servers of one site can be faulty.
	Site string
	// IsNeeded is false once the host has the list that the server has announced. The exchange is then small, and starts at once.
	IsNeeded func() bool
	// InitialLimit is the number of concurrent downloads, including this one, with which it may start at once.
	// The limit grows by Faults, or at least by 1, with each Timeout that it has waited, because b servers may delay their lists.
	InitialLimit, Faults int
	Timeout              time.Duration
	// IsProgressing, if set, reports whether the list is arriving. After StallTimeout without that, the download counts against no limit.
	IsProgressing func() bool
	StallTimeout  time.Duration
}

type runningDownload struct {
	Download
	progressedAt time.Duration
}

// WaitForAdmission returns once download may start, and the caller calls release after its exchange.
// It waits only in sleep, so it serves any scheduler. It returns nil if sleep returns false.
func (g *DownloadGate) WaitForAdmission(download Download, getTime func() time.Duration, sleep func(time.Duration) bool) (release func()) {
	for queuedAt := getTime(); ; {
		now := getTime()
		timeoutCount := int((now - queuedAt) / max(download.Timeout, gatePollInterval))
		if release := g.tryAdmit(download, download.InitialLimit+timeoutCount*max(download.Faults, 1), now); release != nil {
			return release
		}
		if !sleep(gatePollInterval) {
			return nil
		}
	}
}

func (g *DownloadGate) tryAdmit(download Download, limit int, now time.Duration) (release func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !download.IsNeeded() { // Under the mutex, this sees the list of each download that has been released.
		return func() {}
	}
	activeCount := 0
	for _, other := range g.running {
		if other.Site != "" && other.Site == download.Site {
			return nil
		}
		if other.IsProgressing == nil || other.IsProgressing() {
			other.progressedAt = max(other.progressedAt, now)
		}
		if now-other.progressedAt <= other.StallTimeout {
			activeCount++
		}
	}
	if activeCount >= limit {
		return nil
	}
	admitted := &runningDownload{Download: download, progressedAt: now}
	g.running = append(g.running, admitted)
	return func() {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.running = slices.DeleteFunc(g.running, func(other *runningDownload) bool { return other == admitted })
	}
}
