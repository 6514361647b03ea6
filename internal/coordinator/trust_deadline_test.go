package coordinator

import (
	"context"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

func TestShortDeadlineShortensOnlyItsOwnWaitForAgents(t *testing.T) {
	for _, record := range []*wire.RecordID{nil, {}} {
		runWithSimulatedTime(t, func(f *fixture) {
			agent := newFixture(f.t)
			f.check(agent.options.Store.PublishMap(f.signNextMap()))
			f.connectAgent(agent, 100*time.Millisecond)
			f.startAfterReboot(func(int) bool { return true })
			ctx, cancel := context.WithTimeout(f.t.Context(), 80*time.Millisecond)
			defer cancel()
			f.check(f.ensureMapConfirmed(ctx, record))
			if err := f.ensureMapConfirmed(f.t.Context(), record); f.Map().ID() != agent.Map().ID() {
				f.t.Errorf("the second confirmation returned %v under epoch %d, expected the agent's map", err, f.Map().Epoch)
			}
		})
	}
}
