package rpc

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// 0.6 stress-3
func TestEachPartOfAReplyHasItsOwnLimit(t *testing.T) {
	for _, test := range []struct {
		choice                 wire.TableChoice
		valueBytes, tableBytes int
		isValid                bool
	}{
		{wire.TableNone, 0, 1, false},
		{wire.TableSmall, 0, wire.MaxSmallTableBytes, true},
		{wire.TableSmall, 0, wire.MaxSmallTableBytes + 1, false},
		{wire.TableAny, wire.MaxSmallValueBytes, wire.MaxTableBytes, true},
		{wire.TableAny, wire.MaxTableBytes, 0, false},
	} {
		f := newFixture(t)
		request := wire.Request{Kind: wire.KindRead, ValueChoice: wire.ValueHighest, SmallValueOnly: true, TableChoice: test.choice}
		reply := f.sendRequest(request, time.Second)
		reply.Value, reply.Table = make([]byte, test.valueBytes), make([]byte, test.tableBytes)
		if isAccepted := f.deliverReply(reply); isAccepted != test.isValid || (f.malformedCount == 0) != test.isValid {
			t.Errorf("%+v: HandleReply returned %t, and %d replies count as malformed", test, isAccepted, f.malformedCount)
		}
	}
}
