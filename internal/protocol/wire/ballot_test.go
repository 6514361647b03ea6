package wire

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

var (
	exclusiveBallot = RecordBallot{Term: 1 << 40, Round: 300, Nonce: math.MaxUint64}
	plainVersion    = Version{Counter: 9, UnixNano: 2, Digest: [32]byte{3}, RecordBallot: RecordBallot{Term: 1}}
	editedVersion   = Version{Counter: 2, Sequence: 4, Origin: 5, RecordBallot: exclusiveBallot, TableDigest: TableDigest{6}}

	ballotRequests = []Request{
		{Kind: KindQuery, Minimum: exclusiveBallot, ValueChoice: ValueHighest, TableChoice: TableSmall, AsksLoad: true, AsksClocks: true},
		{Kind: KindPrepare, Minimum: exclusiveBallot, IsBlind: true},
		{Kind: KindFollowJournal, Journal: &JournalCursor{JournalID: 1}, Follow: &FollowRequest{Ranges: AllRecordRanges, Lag: 1e9}},
		{Kind: KindReadJournal, Journal: &JournalCursor{JournalID: 1}, AsksClocks: true},
		{Kind: KindPrepare, Minimum: exclusiveBallot, Cursor: MaxVersion, TicketID: 7, MinTurn: time.Millisecond},
		{Kind: KindStore, Version: editedVersion, Value: []byte("value"), Table: []byte("table"), HighestRound: 301},
		{Kind: KindStore, Version: editedVersion, Value: []byte("value"), PriorInspection: Inspection{OpeningID: 7, Number: 300}},
		{Kind: KindRead, IsRoutine: true},
		{Kind: KindPrepare, Minimum: exclusiveBallot, AsksHeldSerial: true, AbsenceQueries: []ChunkQuery{{ID: 1}, {2, true}}},
		{Kind: KindSearchChunks, Chunks: &ChunkLookup{[]ChunkChain{{63, 256, ChunkDigest{1}}}, []ChunkQuery{{1, true}}}},
		{Kind: KindStore, Version: low, IsReplaced: true},
		{Kind: KindPrepare, Minimum: exclusiveBallot, IsWriteBack: true},
		{Kind: KindInstall, Version: editedVersion, Table: []byte("table"), IsRecovery: true},
		{Kind: KindFetch, Versions: []Version{editedVersion, low, plainVersion}, TableChoice: TableAny, KnownGroups: []uint64{1, 1 << 63}},
		{Kind: KindReportTerms, ReportTerms: &ReportTermsRequest{Partitions: []uint32{1, 2}}},
		{Kind: KindAdvance, Advance: &AdvanceRequest{Terms: []PartitionTerm{{1, 2}}}},
		{Kind: KindSetFloor, SetFloor: &SetFloorRequest{BootID: 3, Terms: []PartitionTerm{{1, math.MaxUint64}}}},
		{Kind: KindReportOpeningTerms, ReportTerms: &ReportTermsRequest{Partitions: []uint32{1}}},
		{Kind: KindReinstate, Reinstate: &ReinstateRequest{BootID: 3, Partitions: []uint32{1, 2}}, AsksTermChanges: true},
	}
	ballotReplies = []Reply{
		{Kind: KindQuery, Counter: 1, Promise: plainVersion.RecordBallot},
		{Kind: KindQuery, Counter: 1, Promise: plainVersion.RecordBallot, WriteRate: 2000, HasReaders: true, Clocks: Clocks{1, 2, 3}},
		{Kind: KindQuery, Status: StatusDeclined, Promise: exclusiveBallot, HasPage: true, Committed: editedVersion},
		{Kind: KindPrepare, Promise: exclusiveBallot, Committed: plainVersion, Versions: []Version{editedVersion}, Table: []byte("table")},
		{Kind: KindPrepare, Status: StatusNoFloor},
		{Kind: KindStore, Status: StatusPreempted, Promise: exclusiveBallot},
		{Kind: KindInstall},
		{Kind: KindPrepare, Promise: exclusiveBallot, HeldSerial: WholeTableHeld, AbsentSerial: 1 << 40},
		{Kind: KindSearchChunks, Chunks: &ChunkAnswer{[]ChunkAddress{{1, 255}}, []ChunkMatch{{2, 1000, 1 << 40, 9, low}}}},
		{Kind: KindFetch, Committed: editedVersion, Versions: []Version{low, plainVersion}, OnceCommitted: 0b10},
		{Kind: KindAdvance, Terms: &TermsReply{1, 2, 3, 4, []TermReport{{TermFloored, 6, 5, false}}, DirectoryNumber{}, false}},
		{Kind: KindReinstate, Terms: &TermsReply{1, 2, 3, 4, []TermReport{{TermLost, 6, 0, true}, {TermFloored, 6, 5, true}}, DirectoryNumber{}, false}},
		{Kind: KindReportOpeningTerms, Terms: &TermsReply{BootID: 1, Reports: []TermReport{{Term: 2}}, Directory: DirectoryNumber{3, 4}, HasRaisedTerm: true}},
	}
)

func TestRoundTripWithBallots(t *testing.T) {
	checkRoundTrip(t, ballotRequests, AppendRequest, DecodeRequest)
	checkRoundTrip(t, ballotReplies, AppendReply, DecodeReply)
}

// Agents of release 0.5.0 send the command without IsIntact.
func TestIsIntactOfMarkStaleDiskIsOptional(t *testing.T) {
	body, _, _ := SplitFrame(AppendRequest(nil, NewCommandRequest(MapID{}, &MarkStaleDisk{BootID: 1, IsIntact: true})))
	for length, isIntact := range map[int]bool{len(body): true, len(body) - 1: false} {
		var decoded Request
		if err := DecodeRequest(body[:length], &decoded); err != nil || *decoded.Command.(*MarkStaleDisk) != (MarkStaleDisk{1, isIntact}) {
			t.Errorf("%d bytes decode to %+v, %v; expected IsIntact %t", length, decoded.Command, err, isIntact)
		}
	}
}

func TestUnknownOptionalFieldIsRejected(t *testing.T) {
	const fieldSetOffset = 1 + 8 + 2
	body := AppendReply(nil, &ballotReplies[0])[HeaderBytes:]
	body[fieldSetOffset] |= 0x40
	if err := DecodeReply(body, new(Reply)); !errors.Is(err, ErrMalformed) {
		t.Errorf("error is %v, expected ErrMalformed", err)
	}
}

func TestBallotOrdersVersionsBeforeTheETag(t *testing.T) {
	if !plainVersion.Less(editedVersion) || !editedVersion.ETag().Less(plainVersion.ETag()) || !MaxETag.Less(plainVersion) {
		t.Error("a version in a higher ballot is not above one with a higher counter")
	}
}

func TestFullPageOfAnEditedRecordFitsInOneDatagram(t *testing.T) {
	const datagramCapacity = 1172 // of a reply; see package datagram
	random := rand.New(rand.NewPCG(1, 2))
	// Each version has its own chain, so they share nothing but the magnitude of their numbers.
	drawVersion := func(index uint64) Version {
		return Version{
			Counter: 1e9 + index, UnixNano: random.Int64(), Sequence: 1 + random.Uint64N(5000), Origin: random.Uint64(),
			RecordBallot: RecordBallot{Term: 900 << 32, Round: 1e12 + 2000*index, Nonce: random.Uint64()}, TableDigest: TableDigest{1},
		}
	}
	reply := Reply{
		Kind: KindPrepare, Committed: drawVersion(0), Promise: drawVersion(PageSize + 1).RecordBallot,
		IsTruncated: true, LatestInspection: Inspection{1, 1},
	}
	for index := range uint64(PageSize) {
		reply.Versions = append(reply.Versions, drawVersion(index+1))
	}
	frameBytes := len(AppendReply(nil, &reply))
	t.Logf("the frame has %d bytes", frameBytes)
	if frameBytes > datagramCapacity {
		t.Errorf("the frame has %d bytes, expected at most %d", frameBytes, datagramCapacity)
	}
}
