package wire

import (
	"errors"
	"testing"
)

func TestRoundTripOfHeartbeats(t *testing.T) {
	checkRoundTrip(t, []Request{{Kind: KindHeartbeat, AgentID: 7}}, AppendRequest, DecodeRequest)
	checkRoundTrip(t, []Reply{{Kind: KindHeartbeat, AgentIDs: []AgentID{0, 7}}}, AppendReply, DecodeReply)
}

// A liar could otherwise supply all the votes for an agent.
func TestHeartbeatReplyCannotRepeatAnAgent(t *testing.T) {
	body, _, _ := SplitFrame(AppendReply(nil, &Reply{Kind: KindHeartbeat, AgentIDs: []AgentID{7, 7}}))
	if err := DecodeReply(body, new(Reply)); !errors.Is(err, ErrMalformed) {
		t.Errorf("DecodeReply returned %v, expected %v", err, ErrMalformed)
	}
}
