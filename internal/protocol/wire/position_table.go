package wire

import "slices"

// Limits of an ExchangePositions request.
const (
	MaxPositionTableBytes = 2 << 20
	MaxKnownTableCount    = 32
)

// TableStamp names one table of disk positions. A table includes all that its writer's earlier tables had.
type TableStamp struct {
	WriterID uint64 // drawn by each process of a repair agent
	Sequence uint64 // 0 only in the zero TableStamp
}

// PositionTable is an agent's signed table of disk positions. Servers interpret only Stamp.
type PositionTable struct {
	Stamp  TableStamp // zero if there is no table
	Signed []byte
}

// PositionsRequest reads a server's table, and may replace it.
// The server returns its table unless Known covers it, and only otherwise stores Table.
type PositionsRequest struct {
	// Known names tables that the sender has merged, and that Table includes.
	Known []TableStamp
	Table PositionTable // zero for a read
}

// Covers reports whether the sender has merged the table with stamp, or a later one of its writer.
func (r *PositionsRequest) Covers(stamp TableStamp) bool {
	return stamp.Sequence == 0 || slices.ContainsFunc(r.Known, func(known TableStamp) bool {
		return known.WriterID == stamp.WriterID && known.Sequence >= stamp.Sequence
	})
}

func (c *codec) codeTableStamp(stamp *TableStamp) {
	c.codeUint64(&stamp.WriterID)
	c.codeUint64(&stamp.Sequence)
}

func (c *codec) codePositionTable(table *PositionTable) {
	c.codeTableStamp(&table.Stamp)
	codeLength(c, &table.Signed, 1, MaxPositionTableBytes)
	c.codeArray(table.Signed)
}

func (c *codec) codePositionsRequest(r *PositionsRequest) {
	codeLength(c, &r.Known, 16, MaxKnownTableCount)
	for index := range r.Known {
		c.codeTableStamp(&r.Known[index])
	}
	c.codePositionTable(&r.Table)
}
