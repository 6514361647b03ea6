package wire

import "testing"

func TestMissedWritesSurviveARoundTrip(t *testing.T) {
	control := &ControlRequest{Partitions: []uint32{1}, Limit: 2}
	checkRoundTrip(t, []Request{{Kind: KindList, Control: control, AsksMissedWrites: true}}, AppendRequest, DecodeRequest)
	writes := []MissedWrite{{RecordID{1}, RecordBallot{Term: 2, Round: 3, Nonce: 4}, 5, 6}}
	checkRoundTrip(t, []Reply{{Kind: KindList, Control: &ControlReply{MissedWrites: writes}}}, AppendReply, DecodeReply)
}
