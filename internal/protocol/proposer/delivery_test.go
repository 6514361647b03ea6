package proposer

import (
	"errors"
	"testing"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// newWaitingEnvironment scripts a plain write that waits for one poll, and then gets the answer last from every member.
func newWaitingEnvironment(last wire.TicketReply) *scriptedEnvironment {
	env := newDeclinedEnvironment(repeatAnswer(10, wire.TicketReply{State: wire.TicketWaiting}))
	env.ticketAnswers[wire.TicketWait] = append(env.ticketAnswers[wire.TicketWait], repeatAnswer(10, last))
	return env
}

func TestWaitingWriteDeliversItsValueOnce(t *testing.T) {
	replacement := makeETag(anchor.Counter + 1)
	env := newWaitingEnvironment(wire.TicketReply{State: wire.TicketPassed, Version: replacement})
	env.stores = []bool{true}
	result, err := env.runWrite(Request{IsUnconditional: true})
	if err != nil || result.Outcome != requesttable.Replaced || len(env.sent) != 1 || !env.sent[0].IsReplaced {
		t.Fatalf("the result is %+v and %v after the Stores %+v, expected a replacement after one delivery", result, err, env.sent)
	}
	if result.ETag != env.sent[0].Version || result.ETag.Counter != replacement.Counter || result.ETag.UnixNano >= env.Now().UnixNano() {
		t.Errorf("the ETag is %v, expected the delivered one, with the target and a time before the call", result.ETag)
	}
}

func TestFailedEarlyDeliveryFailsTheWrite(t *testing.T) {
	env := newWaitingEnvironment(wire.TicketReply{State: wire.TicketPassed, Version: makeETag(anchor.Counter + 1)})
	if _, err := env.runWrite(Request{IsUnconditional: true}); !errors.Is(err, register.ErrUnavailable) {
		t.Errorf("the error is %v, expected ErrUnavailable", err)
	}
}

func TestWriteThatGetsATurnAfterItsDeliveryStoresANewValue(t *testing.T) {
	env := newWaitingEnvironment(wire.TicketReply{State: wire.TicketIsNext})
	env.addPrepare(7, true, makeState(makeETag(anchor.Counter), 6, requesttable.Table{}))
	env.stores = []bool{true, true}
	result, err := env.runWrite(Request{IsUnconditional: true})
	if err != nil || len(env.sent) != 2 || env.sent[1].IsReplaced || result.ETag != env.sent[1].Version.ETag() || env.changeCount != 2 {
		t.Errorf("the result is %+v and %v after the Stores %+v, expected a second value in a ballot", result, err, env.sent)
	}
}

func TestOnlySmallUnguardedValuesAreDeliveredEarly(t *testing.T) {
	replacement := makeETag(anchor.Counter + 1)
	for name, request := range map[string]Request{
		"large":      {IsUnconditional: true, StoredBytes: wire.MaxPendingValueBytes + 1},
		"guarded":    {IsUnconditional: true, Guard: func() error { return nil }},
		"reads base": {IsUnconditional: true, ReadsBase: true},
	} {
		env := newWaitingEnvironment(wire.TicketReply{State: wire.TicketPassed, Version: replacement})
		env.stores = []bool{true}
		result, err := env.runWrite(request)
		if expected := replacement.UnixNano - 1; err != nil || result.ETag.UnixNano != expected {
			t.Errorf("%s: the result is %+v and %v, expected an ETag directly below the replacement", name, result, err)
		}
	}
}
