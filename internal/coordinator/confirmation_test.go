package coordinator

import (
	"context"
	"errors"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/transport/rpc"
	"pickett.example/maskstore/internal/util/clock"
)

func TestPollsRotateThroughTheSitesAndAMajorityConfirms(t *testing.T) {
	f, isAsked := newFixture(t), map[string]bool{}
	for turn := range siteCount {
		f.requireValid(turn >= majorityCount, "before the next poll")
		next := f.startPoll(1000 + turn)
		isAsked[next.server.Site] = true
		next.answer()
	}
	if len(isAsked) != siteCount {
		t.Errorf("%d polls asked the sites %v, expected each site once", siteCount, isAsked)
	}
}

func TestServersOfOneSiteCountOnce(t *testing.T) {
	f := newFixture(t)
	for range 50 {
		f.completePolls(0, majorityCount-1)
	}
	f.requireValid(false, "after many answers from half of the sites")
}

func TestFailedPollConfirmsNothing(t *testing.T) {
	for name, fail := range map[string]func(poll){
		"lost connection": func(p poll) { p.receiver.HandleFailure(p.reply.ID, p.reply.ID, rpc.ErrClosed) },
		"refusal": func(p poll) {
			p.reply.Status = wire.StatusOverloaded
			p.answer()
		},
		"invalid map": func(p poll) {
			p.reply.Control.SignedMap = []byte("forged")
			p.answer()
		},
	} {
		f := newFixture(t)
		f.completePolls(1, majorityCount-1)
		fail(f.startPoll(0))
		f.requireValid(false, "after this failure: "+name)
	}
}

func TestConfirmationDatesFromTheOldestRequestThatCounts(t *testing.T) {
	f := newFixture(t)
	f.completePolls(0, 1)
	f.advanceClock(10 * time.Hour)
	f.completePolls(1, majorityCount-1)
	f.tasks.Wait()
	if age := time.Since(f.options.Store.ConfirmedAt()); age < 10*time.Hour-time.Second || age > 11*time.Hour {
		t.Errorf("the saved confirmation has age %v, expected 10 hours", age)
	}
	f.advanceClock(13 * time.Hour)
	f.requireValid(true, "23 hours after the first poll")
	f.advanceClock(time.Hour + time.Second)
	f.requireValid(false, "24 hours after the first poll")

	f.completePolls(majorityCount, 1) // The first poll is no longer needed.
	f.advanceClock(9 * time.Hour)
	f.requireValid(true, "23 hours after the second poll")
	f.advanceClock(time.Hour)
	f.requireValid(false, "24 hours after the second poll")
}

// The network may hold a reply for any time, and a newer map may be signed meanwhile.
func TestDelayedReplyCountsFromItsRequest(t *testing.T) {
	f := newFixture(t)
	delayed := f.startPoll(0)
	sentBy := clock.Now()
	time.Sleep(time.Millisecond)
	delayed.answer()
	if askedAt := f.confirmation.askedAt[delayed.server.Site]; askedAt == 0 || askedAt > sentBy {
		t.Errorf("askedAt is %v, expected a time up to %v", askedAt, sentBy)
	}
}

func TestAnswersUnderAnEarlierMapDoNotConfirmTheNext(t *testing.T) {
	f := newFixture(t)
	f.completePolls(0, majorityCount-1)
	delayed, announcing, next := f.startPoll(0), f.startPoll(5), f.signNextMap()
	announcing.reply.Map, announcing.reply.Control.SignedMap = next.ID(), next.Signed()
	announcing.answer()
	if f.Map().ID() != next.ID() {
		t.Fatalf("the map has epoch %d, expected %d", f.Map().Epoch, next.Epoch)
	}
	f.requireValid(false, "after a reply with a newer map")

	f.completePolls(3, majorityCount-1)
	f.requireValid(false, "after half of the sites have answered under each map")
	delayed.reply.Map = next.ID()
	delayed.answer()
	f.requireValid(false, "after a late reply to a poll under the earlier map")
	f.completePolls(1, 1)
	f.requireValid(true, "after a majority under the new map")
}

func TestOperationAfterASuspendWaitsForAMajorityOfNewAnswers(t *testing.T) {
	f := newFixture(t)
	f.completePolls(0, siteCount)
	f.advanceClock(confirmationLifetime)
	f.completePolls(0, 1)
	f.requireValid(false, "after one poll that follows a suspend")

	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	outcome := make(chan error)
	go func() { outcome <- f.ensureMapConfirmed(ctx, nil) }()
	var round []poll
	for range siteCount - 1 { // They are asked at once, except the site that has just answered.
		round = append(round, <-f.polls)
	}
	for _, next := range round[:majorityCount-1] {
		f.requireValid(false, "before a majority has answered")
		next.answer()
	}
	if err := <-outcome; err != nil {
		t.Errorf("ensureMapConfirmed returned %v after a majority had answered", err)
	}
}

func TestExpiredConfirmationFailsWithoutAMajority(t *testing.T) {
	f := newFixture(t)
	f.completePolls(0, majorityCount-1)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := f.ensureMapConfirmed(ctx, nil); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("ensureMapConfirmed returned %v, expected the deadline", err)
	}
}

func TestSavedConfirmationOfUnknownAgeIsIgnored(t *testing.T) {
	for age, expected := range map[time.Duration]bool{
		-2 * time.Hour: false, -time.Minute: true, 23 * time.Hour: true, confirmationLifetime: false,
	} {
		f := newFixture(t)
		f.confirmation.extend(age)
		f.requireValid(expected, "at age "+age.String())
	}
}
