package coordinator

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestConfirmationRequestsTheRevocationListFromOneSiteAtATime(t *testing.T) {
	knownbug.ExpectFailure(t, "keys8-2", "concurrent requests ask for the revocation list", func(t *testing.T) {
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
	})
}
