package proposer

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// These tests have b=2 and n=10.

// scriptedAnswers has the answer of each member, and none of the members beyond its length.
type scriptedAnswers []wire.TicketReply

func (scriptedAnswers) Thresholds() quorum.Thresholds {
	thresholds, _ := quorum.NewThresholds(2, 10)
	return thresholds
}

func (scriptedAnswers) Generation() uint64 { return 0 }

func (a scriptedAnswers) Receive(_ time.Duration, handle func(*TicketAnswer) bool) (bool, error) {
	for member := range a {
		if handle(&TicketAnswer{Member: member, Reply: &a[member]}) {
			return true, nil
		}
	}
	return false, nil
}

func repeatAnswer(count int, reply wire.TicketReply) scriptedAnswers {
	return slices.Repeat(scriptedAnswers{reply}, count)
}

// SendTicket answers with the next script for the action. Without one, no member answers.
func (e *scriptedEnvironment) SendTicket(request *wire.Request) TicketAnswers {
	e.ticketRequests = append(e.ticketRequests, *request.Ticket)
	e.ticketWindows = append(e.ticketWindows, request.Window)
	action := request.Ticket.Action
	if action.MayBeRefused() {
		action = wire.TicketWait
	}
	scripts := e.ticketAnswers[action]
	if len(scripts) == 0 {
		return scriptedAnswers{}
	}
	e.ticketAnswers[action] = scripts[1:]
	return scripts[0]
}

func (*scriptedEnvironment) RequiresRelease8() bool { return true }

func (*scriptedEnvironment) RepeatTicket(*wire.Request, time.Duration, int) func() { return func() {} }

// concatenator is a Batcher without encryption whose patches append themselves. It refuses the patch "refused".
type concatenator struct{}

func (concatenator) SealAnnouncement(message []byte) ([]byte, error) { return message, nil }

func (concatenator) OpenAnnouncement(sealed []byte) []byte { return sealed }

func (concatenator) ApplyPatches(
	_ register.ReadResult, _ wire.Version, patches [][]byte, _ int,
) (stored []byte, outcomes []requesttable.Outcome, err error) {
	for _, patch := range patches {
		outcome := requesttable.NewRefusal(1)
		if string(patch) != "refused" {
			stored = append(stored, patch...)
			outcome = requesttable.Applied
		}
		outcomes = append(outcomes, outcome)
	}
	return stored, outcomes, nil
}

var (
	ownPatch = Request{ID: requestID, Patch: []byte("own"), Batcher: concatenator{}}
	anchor   = makeETag(5).Position()
)

// newDeclinedEnvironment scripts a first Prepare that is declined, and the answers to the call's ticket.
func newDeclinedEnvironment(answers scriptedAnswers) *scriptedEnvironment {
	decline := func() register.PrepareResult {
		return register.PrepareResult{IsDeclined: true, Committed: anchor, Counter: anchor.Counter}
	}
	return &scriptedEnvironment{
		prepares:      []func() register.PrepareResult{decline},
		ticketAnswers: map[wire.TicketAction][]scriptedAnswers{wire.TicketWait: {answers}},
	}
}

// newTurnEnvironment scripts a turn on a base with table, in which senderCount members send announcements.
func newTurnEnvironment(table requesttable.Table, senderCount int, announcements ...announcement) *scriptedEnvironment {
	env := newDeclinedEnvironment(repeatAnswer(10, wire.TicketReply{State: wire.TicketIsNext}))
	collection := repeatAnswer(10, wire.TicketReply{State: wire.TicketHasTurn})
	for member := range senderCount {
		for _, next := range announcements {
			collection[member].Announcements = append(collection[member].Announcements, next.encode())
		}
	}
	env.ticketAnswers[wire.TicketCollect] = []scriptedAnswers{collection}
	env.addPrepare(7, true, makeState(makeETag(5), 6, table))
	env.stores = []bool{true}
	return env
}

func makeAnnouncement(kind announcementKind, id uint64, patch string) announcement {
	header := announcementHeader{Kind: kind, ID: id, Anchor: anchor, UnixNano: new(scriptedEnvironment).Now().UnixNano()}
	header.BaseID = makeETag(5).ValueID()
	return announcement{announcementHeader: header, patch: []byte(patch), lifetime: makeLifetime(0, time.Second)}
}

func TestBatchHasOnlyVouchedAndUndecidedPatches(t *testing.T) {
	other := makeAnnouncement(kindPatch, 1, "+other")
	expired, recovered, copied, overtaken := other, other, other, other
	overtaken.BaseID = makeETag(4).ValueID()
	expired.UnixNano -= maxAnnouncementAge.Nanoseconds() + 1
	recovered.Generation++
	copied.UnixNano++
	recorded := []requesttable.Entry{requesttable.NewEntry(other.ID, 0, requesttable.Applied, makeETag(5))}
	for name, test := range map[string]struct {
		table         requesttable.Table
		senderCount   int
		announcements []announcement
		expectedCount int
	}{
		"vouched":               {requesttable.Table{}, 3, []announcement{other}, 1},
		"horizon at the anchor": {requesttable.Table{Horizon: anchor}, 3, []announcement{other}, 1},
		"two copies":            {requesttable.Table{}, 3, []announcement{other, copied}, 1},
		"repeated by liars":     {requesttable.Table{}, 2, []announcement{other, other}, 0},
		"recorded":              {requesttable.Table{Entries: recorded}, 10, []announcement{other}, 0},
		"evicted refusal":       {requesttable.Table{Horizon: anchor, RefusalHorizon: anchor}, 10, []announcement{other}, 0},
		"earlier value":         {requesttable.Table{}, 10, []announcement{overtaken}, 0},
		"expired":               {requesttable.Table{}, 10, []announcement{expired}, 0},
		"other generation":      {requesttable.Table{}, 10, []announcement{recovered}, 0},
		"unconditional write":   {requesttable.Table{}, 10, []announcement{makeAnnouncement(kindReplaceable, 1, "+other")}, 0},
	} {
		env := newTurnEnvironment(test.table, test.senderCount, test.announcements...)
		if _, err := env.runWrite(ownPatch); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if count := bytes.Count(env.sent[0].Value, other.patch); count != test.expectedCount {
			t.Errorf("%s: the patch was applied %d times, expected %d", name, count, test.expectedCount)
		}
	}
}

func TestBatchOmitsAPatchWhoseEntryMayBeEvicted(t *testing.T) {
	stale := makeAnnouncement(kindPatch, 1, "+stale")
	stale.Anchor = makeETag(3).Position()
	env := newTurnEnvironment(requesttable.Table{Horizon: makeETag(4).Position()}, 10, stale)
	if _, err := env.runWrite(ownPatch); err != nil || bytes.Contains(env.sent[0].Value, stale.patch) {
		t.Errorf("Write returned %v and stored %q, expected only its own patch", err, env.sent[0].Value)
	}
}

func TestBatchRecordsEachOutcome(t *testing.T) {
	announcements := []announcement{
		makeAnnouncement(kindPatch, 1, "applied"), makeAnnouncement(kindPatch, 2, "refused"), makeAnnouncement(kindReplaceable, 3, ""),
	}
	for _, test := range []struct {
		request  Request
		expected map[uint64]requesttable.Outcome
	}{
		{ownPatch, map[uint64]requesttable.Outcome{1: requesttable.Applied, 2: requesttable.NewRefusal(1)}},
		{Request{ID: requestID, IsUnconditional: true, Batcher: concatenator{}}, map[uint64]requesttable.Outcome{3: requesttable.Replaced}},
		{Request{ID: requestID, Batcher: concatenator{}}, nil},
	} {
		env := newTurnEnvironment(requesttable.Table{}, 10, announcements...)
		_, err := env.runWrite(test.request)
		table, _ := requesttable.Decode(env.sent[0].Table)
		if err != nil || len(table.Entries) != len(test.expected)+1 {
			t.Fatalf("Write returned %v and stored the entries %+v, expected its own and %v", err, table.Entries, test.expected)
		}
		for id, outcome := range test.expected {
			if entry, isFound := table.FindEntry(id); !isFound || entry.Outcome != outcome {
				t.Errorf("request %d has the entry %+v, expected the outcome %d", id, entry, outcome)
			}
		}
	}
}

// A refusal keeps the ETag, so the base of the second ballot looks like that of the first.
func TestBatchIsNotRepeatedAfterAnotherWriterHasRefusedItsPatch(t *testing.T) {
	other := makeAnnouncement(kindPatch, 1, "+other")
	env := newTurnEnvironment(requesttable.Table{}, 10, other)
	refusal := requesttable.NewEntry(other.ID, 0, requesttable.NewRefusal(1), makeETag(5))
	env.addPrepare(9, true, makeState(makeETag(5), 8, requesttable.Table{Entries: []requesttable.Entry{refusal}}))
	env.stores = []bool{false, true}
	if _, err := env.runWrite(ownPatch); err != nil || bytes.Contains(env.sent[1].Value, other.patch) {
		t.Errorf("Write returned %v and stored %q, expected a value without the refused patch", err, env.sent[1].Value)
	}
}

func TestWaitingCallNeedsAVouchedResult(t *testing.T) {
	recorded := wire.TicketReply{State: wire.TicketRecorded, Version: makeETag(6)}
	refused, later := recorded, recorded
	refused.Outcome = uint32(requesttable.NewRefusal(1))
	later.Version = makeETag(7)
	env := newDeclinedEnvironment(repeatAnswer(3, recorded))
	if result, err := env.runWrite(ownPatch); err != nil || result != (Result{requesttable.Applied, recorded.Version}) || len(env.sent) > 0 {
		t.Errorf("Write returned %+v and %v after %d Stores, expected the recorded result without any", result, err, len(env.sent))
	}
	env = newDeclinedEnvironment(scriptedAnswers{recorded, recorded, refused, later})
	if result, err := env.runWrite(ownPatch); err == nil {
		t.Errorf("Write returned %+v and %v on the word of two members, expected a timeout", result, err)
	}
}

func TestReplacedWaitingWriteDeliversItsValue(t *testing.T) {
	for id, reply := range map[uint64]wire.TicketReply{
		0:         {State: wire.TicketPassed, Version: makeETag(6)},
		requestID: {State: wire.TicketRecorded, Version: makeETag(6), Outcome: uint32(requesttable.Replaced)},
	} {
		env := newDeclinedEnvironment(repeatAnswer(3, reply))
		env.stores = []bool{true}
		result, err := env.runWrite(Request{ID: id, IsUnconditional: true, Batcher: concatenator{}})
		if err != nil || result.Outcome != requesttable.Replaced || len(env.sent) != 1 || !env.sent[0].IsReplaced {
			t.Errorf("ID %d: Write returned %+v and %v after the Stores %+v", id, result, err, env.sent)
		}
		if bytes.Contains(env.ticketRequests[0].Announcement, []byte("value")) {
			t.Errorf("ID %d: the announcement has the value, which another writer could store late", id)
		}
	}
}

func TestTicketOnTooFewMembersIsReleased(t *testing.T) {
	env := newDeclinedEnvironment(repeatAnswer(7, wire.TicketReply{State: wire.TicketWaiting}))
	_, _ = env.runWrite(Request{}) // Its second Prepare times out.
	if action := env.ticketRequests[1].Action; action != wire.TicketRelease {
		t.Errorf("the second Ticket request has action %d, expected a release", action)
	}
}

func TestUncontendedWriteSendsNoTicket(t *testing.T) {
	env := &scriptedEnvironment{stores: []bool{true}}
	env.addPrepare(2, true, makeBase(1, 1))
	if _, err := env.runWrite(ownPatch); err != nil || len(env.ticketRequests) > 0 {
		t.Errorf("Write returned %v after the Ticket requests %+v, expected none", err, env.ticketRequests)
	}
}

var errAbandoned = errors.New("the caller has given up")

func TestPatchIsAnnouncedForEachValueUntilItsCallerGivesUp(t *testing.T) {
	invite := func(counter uint64) scriptedAnswers {
		return repeatAnswer(3, wire.TicketReply{State: wire.TicketInvited, Version: makeETag(counter)})
	}
	env, request := newDeclinedEnvironment(nil), ownPatch
	env.ticketAnswers[wire.TicketWait] = []scriptedAnswers{invite(5), invite(6), invite(7)}
	request.Guard = func() error {
		if len(env.ticketRequests) == 3 {
			return errAbandoned
		}
		return nil
	}
	_, err := env.runWrite(request)
	var baseIDs []uint64
	for _, sent := range env.ticketRequests {
		if decoded, isValid := decodeAnnouncement(sent.Announcement); isValid && decoded.Anchor == anchor {
			baseIDs = append(baseIDs, decoded.BaseID)
		}
	}
	if !errors.Is(err, register.ErrOutcomeUnknown) || !slices.Equal(baseIDs, []uint64{makeETag(5).ValueID(), makeETag(6).ValueID()}) {
		t.Errorf("Write returned %v after announcements for %x, expected an unknown outcome after the first two values", err, baseIDs)
	}
}

func TestAbandonedWriteIsNotRepeatedInALaterBallot(t *testing.T) {
	env := &scriptedEnvironment{stores: []bool{false, true}}
	env.addPrepare(2, true, makeBase(1, 1))
	env.addPrepare(4, true, makeState(makeETag(1).NextSlot(), 3, requesttable.Table{}))
	guard := func() error {
		if len(env.sent) > 0 {
			return errAbandoned
		}
		return nil
	}
	_, err := env.runWrite(Request{ID: requestID, IsUnconditional: true, Guard: guard})
	if !errors.Is(err, register.ErrOutcomeUnknown) || len(env.sent) != 1 {
		t.Errorf("Write returned %v after %d Stores, expected an unknown outcome after one", err, len(env.sent))
	}
}

func TestTurnIsProtectedUntilItsWriteQuorumHasAnswered(t *testing.T) {
	for roundTime, expected := range map[time.Duration]time.Duration{
		30 * time.Millisecond: minTurn, 140 * time.Millisecond: 210 * time.Millisecond, time.Second: minLease,
	} {
		env := newDeclinedEnvironment(repeatAnswer(10, wire.TicketReply{State: wire.TicketIsNext}))
		env.prepares[0] = func() register.PrepareResult {
			return register.PrepareResult{IsDeclined: true, Contention: register.Contention{RoundTime: roundTime}}
		}
		_, _ = env.runWrite(Request{}) // The second Prepare times out.
		if actual := env.preparations[1].MinTurn; actual != expected {
			t.Errorf("with a round of %v, MinTurn is %v, expected %v", roundTime, actual, expected)
		}
	}
}

func TestCallIsRefusedOnlyByTheQueuesOfXMembers(t *testing.T) {
	for refusalCount, isRefusalExpected := range map[int]bool{4: false, 5: true} {
		env := newTurnEnvironment(requesttable.Table{}, 0)
		copy(env.ticketAnswers[wire.TicketWait][0], repeatAnswer(refusalCount, wire.TicketReply{State: wire.TicketRefused}))
		_, err := Write(env, withConcatenation(ownPatch))
		isRefused := errors.Is(err, ErrQueueFull) && errors.Is(err, register.ErrUnavailable)
		if isRefused != isRefusalExpected || !isRefused && err != nil {
			t.Errorf("after %d refusals the call returned %v", refusalCount, err)
		}
		if last := env.ticketRequests[len(env.ticketRequests)-1]; isRefused && last.Action != wire.TicketRelease {
			t.Errorf("the last request of the refused call has the action %d, expected a release", last.Action)
		}
	}
}

// withConcatenation gives a patch the Change that it needs without a batch.
func withConcatenation(request Request) Request {
	request.Change = func(register.ReadResult, wire.Version) (Effect, error) { return Effect{Stored: request.Patch}, nil }
	return request
}

func TestWaitingCallPollsLessAndLessOftenAndIsNotRefused(t *testing.T) {
	waiting := repeatAnswer(10, wire.TicketReply{State: wire.TicketWaiting})
	env := newTurnEnvironment(requesttable.Table{}, 0)
	refusals := repeatAnswer(10, wire.TicketReply{State: wire.TicketRefused})
	env.ticketAnswers[wire.TicketWait] = slices.Insert(env.ticketAnswers[wire.TicketWait], 0, waiting, waiting, waiting, waiting, refusals)
	if _, err := Write(env, withConcatenation(ownPatch)); err != nil {
		t.Fatal(err)
	}
	expected := []time.Duration{time.Second / 2, time.Second, 2 * time.Second, 4 * time.Second, 4 * time.Second, time.Second / 2}
	if windows := env.ticketWindows[:len(expected)]; !slices.Equal(windows, expected) {
		t.Errorf("the polls have the windows %v, expected %v", windows, expected)
	}
}

func TestRequestForAReplacedETagIsAnsweredFromARead(t *testing.T) {
	entry := requesttable.NewEntry(requestID, 0, requesttable.Applied, makeETag(4))
	for name, test := range map[string]struct {
		table           requesttable.Table
		expectedOutcome requesttable.Outcome
		expectedError   error
	}{
		"new request":      {expectedOutcome: requesttable.Conflict},
		"repeated request": {table: requesttable.Table{Entries: []requesttable.Entry{entry}}, expectedOutcome: requesttable.Applied},
		"evicted entries":  {table: requesttable.Table{Horizon: anchor}, expectedError: register.ErrOutcomeUnknown},
	} {
		env := newDeclinedEnvironment(nil)
		env.reads = append(env.reads, makeState(makeETag(5), 6, test.table))
		result, err := env.runWrite(Request{ID: requestID, Expected: makeETag(3)})
		if !errors.Is(err, test.expectedError) || result.Outcome != test.expectedOutcome {
			t.Errorf("%s: Write returned %+v and %v", name, result, err)
		}
		if len(env.ticketRequests) != 1 || env.ticketRequests[0].Action != wire.TicketRelease || len(env.sent) != 0 {
			t.Errorf("%s: the call has sent %d Stores and %+v, expected only a release", name, len(env.sent), env.ticketRequests)
		}
	}
}

func TestOnlyARequestForAReplacedETagSkipsTheQueue(t *testing.T) {
	for name, request := range map[string]Request{"current ETag": {Expected: makeETag(5)}, "Update": {NeedsStableBase: true}} {
		env := newDeclinedEnvironment(nil)
		_, _ = env.runWrite(request) // No member answers the ticket.
		if action := env.ticketRequests[0].Action; action != wire.TicketJoin {
			t.Errorf("%s: the first Ticket request has the action %d, expected TicketJoin", name, action)
		}
	}
}
