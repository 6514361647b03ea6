package archive

import (
	"context"
	"errors"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/protocol/wire"
)

// partialGroup is a testGroup of which only the first runningCount members answer.
type partialGroup struct {
	*testGroup
	runningCount int
}

func (g partialGroup) Call(ctx context.Context, server cluster.Server, request *wire.Request) (*wire.Reply, error) {
	if index, _ := g.clusterMap.FindServer(server.ID); index >= g.runningCount {
		return nil, errors.New("the server is down")
	}
	return g.testGroup.Call(ctx, server, request)
}

func TestMinorityOfSlowClocksDoesNotSetTheArchivesTime(t *testing.T) {
	knownbug.ExpectFailure(t, "s1disk-3", "the archive's time is off", func(t *testing.T) {
		g := partialGroup{newTestGroup(t), 6}
		for index := range 4 {
			g.clockOffsets[index].Store(int64(-time.Hour))
		}
		if offset, err := new(serverClock).measureOffset(t.Context(), g); err == nil && offset.Abs() > time.Minute {
			t.Errorf("the archive's time is off by %v", offset)
		}
	})
}
