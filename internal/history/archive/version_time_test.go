package archive

import (
	"context"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// steppedGroup is a testGroup whose first memberCount members have wrong clocks in their journals.
// Every measurement finds those clocks right.
type steppedGroup struct {
	*testGroup
	memberCount int
	step        time.Duration
	hasAges     bool // Otherwise the pages have no clock, as before the upgrade to 0.8.0.
	liarCount   int  // of the first members, which also misstate the ages
}

func (g steppedGroup) Call(ctx context.Context, server cluster.Server, request *wire.Request) (*wire.Reply, error) {
	reply, err := g.testGroup.Call(ctx, server, request)
	if err != nil || reply.Journal == nil {
		return reply, err
	}
	index, _ := g.clusterMap.FindServer(server.ID)
	if index < g.memberCount {
		for entryIndex := range reply.Journal.Entries {
			reply.Journal.Entries[entryIndex].UnixNano += uint64(g.step)
		}
		if index >= g.liarCount {
			reply.Journal.UnixNano += uint64(g.step)
		}
	}
	if !g.hasAges {
		reply.Journal.UnixNano = 0
	}
	return reply, nil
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

// unobserved-clocks
func TestWrongServerClocksDoNotMisdateAVersionWhileTheArchiveIsStopped(t *testing.T) {
	for name, stepped := range map[string]steppedGroup{
		"three slow without ages": {memberCount: 3, step: -time.Hour},
		"four slow":               {memberCount: 4, step: -time.Hour, hasAges: true},
		"all slow":                {memberCount: 10, step: -time.Hour, hasAges: true},
		"all fast":                {memberCount: 10, step: time.Hour, hasAges: true},
		"two liars beside slow":   {memberCount: 10, step: -time.Hour, hasAges: true, liarCount: 2},
	} {
		t.Run(name, func(t *testing.T) {
			stepped.testGroup = newTestGroup(t)
			a := stepped.openArchive()
			writtenAt := time.Now()
			stepped.writeValue(testRecord, 1)
			a = a.restartAfterKill()
			a.network = stepped
			a.readJournals(allMembers)
			a.checkTimeOfWrite(writtenAt)
		})
	}
}
