package coordinator

import (
	"context"
	"math"
	"testing"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestWritePrunesWithinItsOriginalDeadline(t *testing.T) {
	f := startFixture(t)
	f.mutex.Lock()
	f.pendingCount = math.MaxUint16
	f.mutex.Unlock()
	requireEqual(t, "error of Write", f.writeValue(context.Background()), nil)
	requireEqual(t, "number of Reads", f.getRequestCount(wire.KindRead), 1)
	requireEqual(t, "number of Stores", f.getRequestCount(wire.KindStore), 1)

	_, err := f.pruneAndWrite(context.Background(), task{deadline: clock.Now()}, writeOptions)
	requireErrors(t, err, register.ErrUnavailable, context.DeadlineExceeded)
	f.requireReleased(0)
}
