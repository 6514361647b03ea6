package wire

import "testing"

func TestRoundTripOfBatches(t *testing.T) {
	payload := Payload{Value: []byte("value"), Table: []byte("table")}
	checkRoundTrip(t, []Request{
		{Kind: KindFetchBatch, Batch: &Batch{Records: []RecordID{{1}, {2}}}},
		{Kind: KindInstallBatch, IsRecovery: true, Batch: &Batch{Copies: []BatchCopy{{RecordID{1}, editedVersion, payload}, {Version: low}}}},
	}, AppendRequest, DecodeRequest)
	checkRoundTrip(t, []Reply{
		{Kind: KindFetchBatch, Batch: &Batch{Payloads: []Payload{payload, {}}}},
		{Kind: KindInstallBatch},
	}, AppendReply, DecodeReply)
}

func TestRoundTripOfListDigests(t *testing.T) {
	request := Request{Kind: KindList, AsksListDigest: true, Control: &ControlRequest{Partitions: []uint32{1}, Limit: 5}}
	checkRoundTrip(t, []Request{request}, AppendRequest, DecodeRequest)
	reply := Reply{Kind: KindList, Control: &ControlReply{BootID: 1, More: true, ListDigest: ComputeListDigest(nil)}}
	checkRoundTrip(t, []Reply{reply}, AppendReply, DecodeReply)
}

func TestDecodedBatchOutlivesItsFrame(t *testing.T) {
	frame := AppendReply(nil, &Reply{Kind: KindFetchBatch, Batch: &Batch{Payloads: []Payload{{Value: []byte("value")}}}})
	var reply Reply
	if err := DecodeReply(frame[HeaderBytes:], &reply); err != nil {
		t.Fatal(err)
	}
	clear(frame)
	if value := string(reply.Batch.Payloads[0].Value); value != "value" {
		t.Errorf("the value is %q after the frame was reused", value)
	}
}
