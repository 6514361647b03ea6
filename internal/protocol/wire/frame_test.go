package wire

import (
	"bytes"
	"encoding/hex"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"
)

var (
	low, high = Version{Counter: 1, UnixNano: 2, Digest: [32]byte{3}}, Version{Counter: 1, UnixNano: -2, Digest: [32]byte{4}}
	testMap   = MapID{Epoch: 7, Hash: 8}

	sampleRequests = []Request{
		{Kind: KindQuery, ID: 1, Deadline: 2, QueueingDelay: 3 * time.Microsecond, Map: testMap, Record: RecordID{9}},
		{Kind: KindStore, Version: low, Value: []byte("value")},
		{Kind: KindCommit, Version: high},
		{Kind: KindRead, ValueChoice: ValueCommitted, SmallValueOnly: true, Cursor: high, Window: MaxWindow},
		{Kind: KindFetch, ValueChoice: ValueHighest, Versions: []Version{high, low}},
		{Kind: KindStatus},
		{Kind: KindExchange, Control: &ControlRequest{SignedMap: []byte("map"), SignedRevocations: []byte("list"), RevocationVersion: 2}},
		{Kind: KindSummarize, Control: &ControlRequest{Partitions: []uint32{1, 2}}},
		{Kind: KindList, Record: RecordID{1}, Control: &ControlRequest{Partitions: []uint32{1}, Limit: 5}},
		{Kind: KindRemove, Versions: []Version{{Counter: 1}}, Control: &ControlRequest{BootID: 3, MarkNumber: 4}},
		{Kind: KindActivate, Control: &ControlRequest{BootID: 3, Undecided: []RecordID{{1}}, Decided: []RecordID{{2}}, FencedForkCount: 1}},
		{Kind: KindSketch, Sketch: &SketchRequest{Partition: 1, CellCount: 2}},
		*NewCommandRequest(testMap, &MarkStaleDisk{BootID: 1}),
		*NewCommandRequest(testMap, &ChangeDirectoryID{DirectoryID: 2}),
		*NewCommandRequest(testMap, &AcceptDisk{OpeningID: 3}),
		*NewCommandRequest(testMap, &ResetPartition{Record: RecordID{4}, Version: low}),
		*NewCommandRequest(testMap, &MarkIncomplete{BootID: 5, Records: []RecordID{{6}}}),
		*NewCommandRequest(testMap, &ConfirmCopies{BootID: 7, Partitions: []uint32{8}}),
	}
	sampleReplies = []Reply{
		{Kind: KindQuery, ID: 1, Counter: 5, PendingCount: 6},
		{Kind: KindStore, State: StateIncomplete, Superseded: true},
		{Kind: KindRead, Committed: low, Versions: []Version{high}, ValueVersion: high, Value: []byte("value")},
		{Kind: KindRead, Status: StatusWrongMap, Map: testMap},
		{Kind: KindFetch, Committed: high, Versions: []Version{low, high}},
		{Kind: KindFollowUp, ID: 1 << 60, Committed: low, Versions: []Version{high}},
		{Kind: KindActivate, Status: StatusStaleBootID},
		{Kind: KindResetPartition},
		{Kind: KindSketch, State: StateRecovering, Control: &ControlReply{BootID: 1, Sketch: &Sketch{
			RecordCount: 2, UndecidedIDs: []ShortID{3, 4}, Cells: []SketchCell{{5, 6}}, Checksum: 7, Counters: [SketchCounterCount]int8{8, -9},
		}}},
		{Kind: KindMark, Control: &ControlReply{BootID: 3, MarkNumber: 4}},
		{Kind: KindRead, Versions: []Version{low, high}, Marked: 0b10},
		{Kind: KindExchange, Map: testMap, Control: &ControlReply{BootID: 1, SignedMap: []byte("map"), SignedRevocations: []byte("list"), RevocationVersion: 2}},
		{Kind: KindStatus, Control: &ControlReply{Server: ServerStatus{1, 2, 3, 4, 5, 6, []RecordID{{7}}, true, true, ""}}},
		{Kind: KindSummarize, Control: &ControlReply{Summaries: []Summary{{StateRecovering, [16]byte{1}, 2, 3}}}},
		{Kind: KindList, Control: &ControlReply{More: true, Entries: []ListEntry{{RecordID{1}, StateActive, low, []Version{high}, []Version{high}}, {Record: RecordID{2}}}}},
	}
)

// checkRoundTrip also requires an error for every truncation of the body and for a trailing byte.
func checkRoundTrip[T any](t *testing.T, samples []T, encode func([]byte, *T) []byte, decode func([]byte, *T) error) {
	t.Helper()
	for _, expected := range samples {
		frame := encode([]byte("prefix"), &expected)[len("prefix"):]
		body, frameBytes, err := SplitFrame(frame)
		var actual T
		if err = errors.Join(err, decode(body, &actual)); err != nil || frameBytes != len(frame) || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v, %v; expected %+v", actual, err, expected)
		}
		for length := range body {
			if partial, _, err := SplitFrame(frame[:length]); partial != nil || err != nil {
				t.Errorf("%d bytes of a frame gave body %x, %v", length, partial, err)
			}
			if err := decode(body[:length], &actual); !errors.Is(err, ErrMalformed) {
				t.Errorf("%+v truncated to %d bytes: error is %v", expected, length, err)
			}
		}
		if err := decode(append(body, 0), &actual); !errors.Is(err, ErrMalformed) {
			t.Errorf("%+v with a trailing byte: error is %v", expected, err)
		}
	}
}

func TestRoundTrip(t *testing.T) {
	checkRoundTrip(t, sampleRequests, AppendRequest, DecodeRequest)
	checkRoundTrip(t, sampleReplies, AppendReply, DecodeReply)
}

func TestListHasAnOptionalAscendingSelection(t *testing.T) {
	for expectedErr, selection := range map[error]Selection{nil: {1, 2}, ErrMalformed: {2, 2}} {
		var decoded Request
		frame := AppendRequest(nil, &Request{Kind: KindList, Control: &ControlRequest{Selection: selection}})
		err := DecodeRequest(frame[HeaderBytes:], &decoded)
		if !errors.Is(err, expectedErr) || !slices.Equal(decoded.Control.Selection, selection) {
			t.Errorf("decoded %v, %v; expected %v, %v", decoded.Control.Selection, err, selection, expectedErr)
		}
	}
}

func TestFormatVersion2(t *testing.T) {
	const expected = "00000035" + "01" + "0000000000000001" + "0000000000000002" + "00000003" + "00000000000000070000000000000008" + "09000000000000000000000000000000"
	if actual := hex.EncodeToString(AppendRequest(nil, &sampleRequests[0])); actual != expected {
		t.Errorf("Query frame is %s, expected %s; a new layout needs a new Protocol name", actual, expected)
	}
}

func TestInvalidRepliesAreRejected(t *testing.T) {
	for name, reply := range map[string]Reply{
		"pending equals committed": {Kind: KindRead, Committed: low, Versions: []Version{low}},
		"descending versions":      {Kind: KindFetch, Versions: []Version{high, low}},
		"reply to Commit":          {Kind: KindCommit},
		"unknown state":            {Kind: KindQuery, State: 3},
		"oversized value":          {Kind: KindRead, ValueVersion: low, Value: make([]byte, MaxStoredBytes+1)},
		"repeated record":          {Kind: KindList, Control: &ControlReply{Entries: make([]ListEntry, 2)}},
	} {
		if err := DecodeReply(AppendReply(nil, &reply)[HeaderBytes:], new(Reply)); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: error is %v", name, err)
		}
	}
	for _, header := range [][]byte{{0, 0, 0, 0}, {0xff, 0xff, 0xff, 0xff}} {
		if _, _, err := SplitFrame(header); !errors.Is(err, ErrMalformed) {
			t.Errorf("header %x: error is %v", header, err)
		}
	}
}

// fuzzDecoder checks that every accepted body is the canonical encoding of its message.
func fuzzDecoder[T any](f *testing.F, samples []T, encode func([]byte, *T) []byte, decode func([]byte, *T) error) {
	f.Helper()
	for _, sample := range samples {
		f.Add(encode(nil, &sample)[HeaderBytes:])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var message T
		if decode(body, &message) != nil {
			return
		}
		if encoded := encode(nil, &message)[HeaderBytes:]; !bytes.Equal(encoded, body) {
			t.Errorf("%x encodes back to %x", body, encoded)
		}
	})
}

func FuzzDecodeRequest(f *testing.F) {
	fuzzDecoder(f, slices.Concat(sampleRequests, ballotRequests), AppendRequest, DecodeRequest)
}
func FuzzDecodeReply(f *testing.F) {
	fuzzDecoder(f, slices.Concat(sampleReplies, ballotReplies), AppendReply, DecodeReply)
}
