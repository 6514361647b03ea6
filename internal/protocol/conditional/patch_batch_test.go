package conditional

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// slowDocument is a Document whose patches each take 100 ms, and the QueueEnvironment whose clock shows that.
type slowDocument struct {
	QueueEnvironment
	Document
	now time.Time
}

func (d *slowDocument) Now() time.Time { return d.now }

func (d *slowDocument) Apply([]byte) uint16 {
	d.now = d.now.Add(100 * time.Millisecond)
	return 0
}

func TestBatchTakesNoPatchAfter250Milliseconds(t *testing.T) {
	document, slot := &slowDocument{now: time.Unix(0, 0)}, GetSuccessor(wire.Version{})
	var others []announcement
	for id := range uint64(10) {
		others = append(others, announcement{announcementHeader: announcementHeader{ID: 1 + id, FirstSlot: slot}})
	}
	b, c := &batch{document: document}, &patchCall{ticket: &ticket{env: document}}
	if c.applyOthers(b, others, winnerLog{}, slot); len(b.outcomes) != 3 {
		t.Errorf("the batch has %d patches of 100 ms, expected 3", len(b.outcomes))
	}
}
