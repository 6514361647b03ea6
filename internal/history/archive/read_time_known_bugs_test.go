package archive

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// WB27: a journal has no time for a read.
func TestReadDuringAnArchivesOutageKeepsItsTime(t *testing.T) {
	g := newTestGroup(t)
	stopped := g.openArchive()
	g.sendRequest(allMembers, wire.Request{Kind: wire.KindRead, Record: testRecord})
	restartedAt := time.Now()
	restarted := stopped.restartAfterKill()
	restarted.readJournals(allMembers)
	query := history.ActivityQuery{Subjects: []history.Subject{{Index: history.ReadsByClient, Name: "ward"}}}
	activity, err := restarted.ListActivity(getExpiredContext(), query)
	if err != nil || len(activity.Events) != 1 {
		t.Fatalf("the events are %v, error %v; expected one read", activity.Events, err)
	}
	knownbug.ExpectFailure(t, "WB27", "expected a time before the restart", func(t *testing.T) {
		if readAt := activity.Events[0].Time; !readAt.Before(restartedAt) {
			t.Errorf("the read has the time %v, expected a time before the restart at %v", readAt, restartedAt)
		}
	})
}
