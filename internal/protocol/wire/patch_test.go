package wire

import (
	"reflect"
	"testing"
	"time"
)

func TestPatchedRequestEqualsItsEncoding(t *testing.T) {
	request := Request{Kind: KindRead, Record: RecordID{1}, AsksInspections: true, Priority: 3}
	frames := AppendRequest(AppendRequest(nil, &request), &request)
	request.ID, request.Deadline, request.QueueingDelay = 1<<40, time.Hour, time.Millisecond
	for _, body := range IterateBodies(frames) {
		NumberRequest(body, request.ID, request.QueueingDelay)
	}
	SetDeadlines(frames, request.Deadline)
	if expected := AppendRequest(AppendRequest(nil, &request), &request); !reflect.DeepEqual(frames, expected) {
		t.Errorf("frames are %x, expected %x", frames, expected)
	}
}

func TestDecodeEqualReplyAgreesWithDecodeReply(t *testing.T) {
	version := Version{Counter: 1, Digest: [32]byte{2}}
	for _, inspection := range []Inspection{{}, {OpeningID: 1, Number: 2}} {
		first := AppendReply(nil, &Reply{
			Kind: KindRead, ID: 1, Committed: version, ValueVersion: version, Value: make([]byte, 40), LatestInspection: inspection,
		})[HeaderBytes:]
		decodedCount := 0
		for index := range first {
			second := append([]byte{}, first...)
			second[index] ^= 1
			var actual, expected Reply
			if err := DecodeReply(first, &actual); err != nil {
				t.Fatal(err)
			}
			if !DecodeEqualReply(second, first, &actual) {
				continue
			}
			decodedCount++
			if err := DecodeReply(second, &expected); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Errorf("with byte %d changed, the reply is %+v, expected %+v and the error %v", index, actual, expected, err)
			}
		}
		if hasInspection := inspection.OpeningID != 0; hasInspection != (decodedCount > 0) {
			t.Errorf("with the inspection %v, %d replies count as equal", inspection, decodedCount)
		}
	}
}
