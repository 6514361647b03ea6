package rpc

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

func TestPeerKeepsTheLatestInspectionOfAnyReply(t *testing.T) {
	f := newFixture(t)
	for _, step := range []struct{ reported, expected wire.Inspection }{
		{wire.Inspection{OpeningID: 1, Number: 5}, wire.Inspection{OpeningID: 1, Number: 5}},
		{wire.Inspection{OpeningID: 1, Number: 4}, wire.Inspection{OpeningID: 1, Number: 5}},
		{wire.Inspection{}, wire.Inspection{OpeningID: 1, Number: 5}},
		{wire.Inspection{OpeningID: 2, Number: 1}, wire.Inspection{OpeningID: 2, Number: 1}},
	} {
		reply := f.sendRead(time.Second)
		reply.LatestInspection = step.reported
		f.deliverReply(reply)
		if actual := f.peer.LatestInspection(); actual != step.expected {
			t.Errorf("LatestInspection is %v after a reply with %v, expected %v", actual, step.reported, step.expected)
		}
	}
}
