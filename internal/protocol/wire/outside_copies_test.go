package wire

import "testing"

func TestOutsideCopiesSurviveARoundTrip(t *testing.T) {
	checkRoundTrip(t, []Request{{Kind: KindStatus, AsksOutsideCopies: true}}, AppendRequest, DecodeRequest)
	checkRoundTrip(t, []Reply{{Kind: KindStatus, Control: &ControlReply{}, HasOutsideCopies: true}}, AppendReply, DecodeReply)
}
