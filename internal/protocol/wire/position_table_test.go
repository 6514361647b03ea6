package wire

import "testing"

func TestPositionTablesRoundTrip(t *testing.T) {
	table := PositionTable{Stamp: TableStamp{WriterID: 1, Sequence: 2}, Signed: []byte("table")}
	request := &PositionsRequest{Known: []TableStamp{{3, 4}, {5, 6}}, Table: table}
	checkRoundTrip(t, []Request{{Kind: KindExchangePositions, Positions: request}}, AppendRequest, DecodeRequest)
	checkRoundTrip(t, []Reply{{Kind: KindExchangePositions, Positions: &table}}, AppendReply, DecodeReply)
}
