package proposer

import (
	"crypto/sha256"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// makeFullBatch returns announcements, with the IDs from firstID, that show a backlog.
func makeFullBatch(firstID uint64) (batch []announcement) {
	for index := range uint64(4) {
		batch = append(batch, makeAnnouncement(kindPatch, firstID+index, strings.Repeat("p", 12<<10)))
	}
	return batch
}

// newSeriesEnvironment scripts a turn with a full first batch, and then each of batches.
func newSeriesEnvironment(batches ...[]announcement) *scriptedEnvironment {
	env := newTurnEnvironment(requesttable.Table{}, 10, makeFullBatch(100)...)
	for _, batch := range batches {
		collection := newTurnEnvironment(requesttable.Table{}, 10, batch...).ticketAnswers[wire.TicketCollect]
		env.ticketAnswers[wire.TicketCollectNext] = append(env.ticketAnswers[wire.TicketCollectNext], collection...)
		env.stores = append(env.stores, true)
	}
	return env
}

// runSeries requires that the call returns the result of its first version, and stores expectedCount of them.
func (e *scriptedEnvironment) runSeries(t *testing.T, expectedCount int) {
	t.Helper()
	result, err := e.runWrite(ownPatch)
	if err != nil || result.ETag != e.sent[0].Version.ETag() || len(e.sent) != expectedCount {
		t.Fatalf("Write returned %+v and %v after %d Stores, expected the first of %d", result, err, len(e.sent), expectedCount)
	}
}

func (e *scriptedEnvironment) hasReleasedTicket() bool {
	return e.ticketRequests[len(e.ticketRequests)-1].Action == wire.TicketRelease
}

func TestSeriesStoresAscendingVersionsInOneBallot(t *testing.T) {
	env := newSeriesEnvironment(makeFullBatch(200), []announcement{makeAnnouncement(kindPatch, 300, "last")})
	env.runSeries(t, 3)
	for index, next := range env.sent[1:] {
		previous := env.sent[index]
		isSuccessor := next.Version.Position() == previous.Version.NextSlot().Position()
		if !previous.KeepsTurn || next.Version.RecordBallot != previous.Version.RecordBallot || !isSuccessor {
			t.Errorf("%v follows %v, whose KeepsTurn is %t", next.Version, previous.Version, previous.KeepsTurn)
		}
	}
	table, _ := requesttable.Decode(env.sent[2].Table)
	if entry, _ := table.FindEntry(300); len(table.Entries) != 10 || !isSameETag(entry.ETag, env.sent[2].Version.ETag()) {
		t.Errorf("the last table has the entries %+v, expected one for each of 10 patches", table.Entries)
	}
	if env.sent[2].KeepsTurn || env.hasReleasedTicket() {
		t.Error("the last Store has not ended the turn")
	}
}

func TestSeriesEndsUnlessItsLastVersionIsChosen(t *testing.T) {
	for _, stores := range [][]bool{{true, false, true}, {true}} { // The second Store is refused, or times out.
		env := newSeriesEnvironment(makeFullBatch(200), makeFullBatch(300))
		env.stores = stores
		if env.runSeries(t, 2); !env.hasReleasedTicket() {
			t.Error("the call has kept its turn")
		}
	}
}

func TestSeriesStoresNoBatchThatKeepsTheETag(t *testing.T) {
	newSeriesEnvironment([]announcement{makeAnnouncement(kindPatch, 200, "refused")}).runSeries(t, 1)
}

func TestSeriesIsLimited(t *testing.T) {
	var batches [][]announcement
	for index := range uint64(2 * wire.MaxSeriesCount) {
		batches = append(batches, makeFullBatch(200+10*index))
	}
	newSeriesEnvironment(batches...).runSeries(t, wire.MaxSeriesCount)
}

func TestSeriesAppliesNoPatchAfterOneThatMayHaveBegunLater(t *testing.T) {
	early := makeAnnouncement(kindPatch, 200, "early")
	early.lifetime = makeLifetime(-time.Second, time.Millisecond)
	earlyButRenewed, unknownBase := early, makeAnnouncement(kindPatch, 202, "unknown base")
	earlyButRenewed.ID, earlyButRenewed.patch = 201, []byte("renewed")
	firstValue := "own" + strings.Repeat("p", 4*12<<10)
	earlyButRenewed.BaseID = wire.Version{Digest: sha256.Sum256([]byte(firstValue))}.ValueID()
	unknownBase.BaseID++
	repeated := makeFullBatch(100)[0]
	repeated.lifetime.minDuration++
	env := newSeriesEnvironment([]announcement{early, earlyButRenewed, unknownBase, repeated})
	if env.runSeries(t, 2); !slices.Equal(env.sent[1].Value, earlyButRenewed.patch) {
		t.Errorf("the second batch is %.40q, expected only the patch that names the first one's value", env.sent[1].Value)
	}
}
