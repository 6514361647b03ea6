package replica

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage/memfs"
)

func (f *fixture) exchangePositions(table wire.PositionTable, known ...wire.TableStamp) *wire.Reply {
	request := wire.Request{Kind: wire.KindExchangePositions, Positions: &wire.PositionsRequest{Known: known, Table: table}}
	return f.send(pki.RoleRepair, request).reply
}

func TestPositionTableIsReplacedOnlyByAnAgentThatHasMergedIt(t *testing.T) {
	f := startFixture(t, newOptions(t))
	first := wire.PositionTable{Stamp: wire.TableStamp{WriterID: 1, Sequence: 2}, Signed: []byte("first")}
	second := wire.PositionTable{Stamp: wire.TableStamp{WriterID: 2, Sequence: 1}, Signed: []byte("second")}
	requireEqual(t, "stamp", f.exchangePositions(first).Positions.Stamp, first.Stamp)
	requireEqual(t, "table", *f.exchangePositions(second, wire.TableStamp{WriterID: 1, Sequence: 1}).Positions, first)
	requireEqual(t, "stamp", f.exchangePositions(second, first.Stamp).Positions.Stamp, second.Stamp)
	f.runFor(time.Second)

	restarted := f.openCrashedCopy(func(*memfs.FS) {})
	restarted.failReads(positionTableFileName)
	requireEqual(t, "status during read errors", restarted.exchangePositions(first).Status, wire.StatusStorageError)
	restarted.getFS().SetFault(nil)
	requireEqual(t, "table after a power loss", *restarted.exchangePositions(first).Positions, second)
}
