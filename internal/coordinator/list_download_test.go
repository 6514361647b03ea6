package coordinator

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/knownbug"
	"pickett.example/maskstore/internal/util/clock"
)

// keys8-2
func TestConfirmationRequestsTheRevocationListFromOneSiteAtATime(t *testing.T) {
	runWithSimulatedTime(t, func(f *fixture) {
		const serverVersion = 1 // A server sends its list in reply to any lower RevocationVersion.
		var downloadCount atomic.Int64
		f.observeRequest = func(request *wire.Request) {
			if request.Kind == wire.KindExchange && request.Control.RevocationVersion < serverVersion {
				downloadCount.Add(1)
			}
		}
		f.startAfterReboot(func(int) bool { return false }) // No reply is complete within the timeout.
		ctx, cancel := context.WithTimeout(f.t.Context(), 100*time.Millisecond)
		defer cancel()
		if err := f.ensureMapConfirmed(ctx, nil); err == nil {
			f.t.Fatal("ensureMapConfirmed succeeded without a reply")
		}
		if count := downloadCount.Load(); count > 1 {
			f.t.Errorf("%d concurrent requests ask for the revocation list, expected at most 1", count)
		}
	})
}

func (f *fixture) signLargeList(version uint64) *revocation.List {
	spec := revocation.List{Version: version}
	for index := range 3000 + version {
		spec.Serials = append(spec.Serials, fmt.Sprintf("%024x", index))
	}
	list, err := revocation.SignList(spec, signingKey)
	if err != nil {
		f.t.Fatal(err)
	}
	return list
}

// confirmWithLargeList confirms the map of a rebooted client that has version 1 of a large list, while the servers have serverVersion.
// A download takes downloadTime, but the first stalledCount ones never end.
func (f *fixture) confirmWithLargeList(serverVersion uint64, stalledCount int64, downloadTime time.Duration) (downloadCount int64, elapsed time.Duration) {
	serverList := f.signLargeList(serverVersion)
	if _, err := f.options.Store.InstallRevocations(f.signLargeList(1).Signed()); err != nil {
		f.t.Fatal(err)
	}
	var startedCount atomic.Int64
	f.confirmation.trustedUntil.Store(0)
	f.StartTask(func(ctx context.Context) {
		for clock.Sleep(ctx, 10*time.Millisecond) {
			for len(f.polls) > 0 {
				next := <-f.polls
				if next.reply.Control.RevocationVersion = serverVersion; next.revocationVersion >= serverVersion {
					next.answer()
				} else if startedCount.Add(1) > stalledCount {
					next.reply.Control.SignedRevocations = serverList.Signed()
					f.StartTask(func(ctx context.Context) { clock.Sleep(ctx, downloadTime); next.answer() })
				}
			}
		}
	})
	startedAt := clock.Now()
	if err := f.ensureMapConfirmed(f.t.Context(), nil); err != nil {
		f.t.Fatal(err)
	}
	if version := f.options.Store.Revocations().GetVersion(); version != serverVersion {
		f.t.Errorf("the map is confirmed with list version %d, expected %d", version, serverVersion)
	}
	return startedCount.Load(), clock.Now() - startedAt
}

func TestConfirmationDownloadsALargeListOnce(t *testing.T) {
	runWithSimulatedTime(t, func(f *fixture) {
		if count, elapsed := f.confirmWithLargeList(2, 0, time.Second); count != 1 || elapsed > 2*time.Second {
			f.t.Errorf("the confirmation took %d downloads and %v, expected 1 and at most 2s", count, elapsed)
		}
	})
}

func TestConfirmationOutlastsAStalledDownload(t *testing.T) {
	runWithSimulatedTime(t, func(f *fixture) { f.confirmWithLargeList(2, 1, time.Second) })
}

func TestConfirmationWithACurrentLargeListWaitsForNoDownload(t *testing.T) {
	runWithSimulatedTime(t, func(f *fixture) {
		if count, elapsed := f.confirmWithLargeList(1, 0, time.Second); count != 0 || elapsed > 100*time.Millisecond {
			f.t.Errorf("the confirmation took %d downloads and %v, expected 0 and at most 100ms", count, elapsed)
		}
	})
}

func TestConfirmationDownloadsALargeListOnceOverASlowLink(t *testing.T) {
	knownbug.ExpectFailure(t, "keys8-2", "downloads share the link", func(t *testing.T) {
		runWithSimulatedTime(t, func(f *fixture) {
			if count, _ := f.confirmWithLargeList(2, 0, 7*time.Second); count != 1 {
				f.t.Errorf("%d downloads share the link, expected 1", count)
			}
		})
	})
}
