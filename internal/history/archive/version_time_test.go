package archive

import (
	"context"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// steppedGroup is a testGroup whose first memberCount members had wrong clocks when they wrote their journals.
// Every measurement finds those clocks right.
type steppedGroup struct {
	*testGroup
	memberCount int
	step        time.Duration
}

func (g steppedGroup) Call(ctx context.Context, server cluster.Server, request *wire.Request) (*wire.Reply, error) {
	reply, err := g.testGroup.Call(ctx, server, request)
	if index, _ := g.clusterMap.FindServer(server.ID); err == nil && reply.Journal != nil && index < g.memberCount {
		for entryIndex := range reply.Journal.Entries {
			reply.Journal.Entries[entryIndex].UnixNano += uint64(g.step)
		}
	}
	return reply, err
}

func (a testArchive) checkTimeOfWrite(writtenAt time.Time) {
	a.group.Helper()
	if at := a.queryRecord(testRecord).Entries[0].Time; at.Sub(writtenAt).Abs() > 10*time.Minute {
		a.group.Errorf("the version has the time %v, expected about %v", at, writtenAt)
	}
}

// Revert compares that time with the gaps, and with its --since.
func TestWrongServerClocksDoNotMisdateAVersionBesideARunningArchive(t *testing.T) {
	for name, stepped := range map[string]steppedGroup{
		"three slow": {memberCount: 3, step: -time.Hour},
		"three fast": {memberCount: 3, step: time.Hour},
		"all slow":   {memberCount: 10, step: -time.Hour},
		"all fast":   {memberCount: 10, step: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			stepped.testGroup = newTestGroup(t)
			a := stepped.openArchive()
			a.network = stepped
			a.readJournals(allMembers)
			writtenAt := time.Now()
			stepped.writeValue(testRecord, 1)
			a.readJournals(allMembers)
			a.checkTimeOfWrite(writtenAt)

			a = a.restartAfterKill() // It reads the same entries again.
			a.network = stepped
			a.readJournals(allMembers)
			a.checkTimeOfWrite(writtenAt)
		})
	}
}

func checkWriteDuringAStop(t *testing.T, slowMemberCount int) {
	g := steppedGroup{newTestGroup(t), slowMemberCount, -time.Hour}
	a := g.openArchive()
	writtenAt := time.Now()
	g.writeValue(testRecord, 1)
	a = a.restartAfterKill()
	a.network = g
	a.readJournals(allMembers)
	a.checkTimeOfWrite(writtenAt)
}

func TestSlowServerClocksDoNotMisdateAVersionWhileTheArchiveIsStopped(t *testing.T) {
	t.Run("three", func(t *testing.T) { checkWriteDuringAStop(t, 3) })
	t.Run("four", func(t *testing.T) {
		knownbug.ExpectFailure(t, "unobserved-clocks", "the version has the time", func(t *testing.T) { checkWriteDuringAStop(t, 4) })
	})
}
