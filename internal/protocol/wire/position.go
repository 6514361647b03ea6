package wire

import "cmp"

// DiskPosition says how much a server's disk has synced.
type DiskPosition struct {
	// OpeningID is drawn whenever the server opens its storage. It is zero only in the zero DiskPosition.
	OpeningID          uint64
	AtOpening, Current LogPosition
	// BeforeRepair is the AtOpening of the first opening since the last activation, or zero. An activation counts once
	// an agent has accepted the disk, or once no partition or record is left that could be a recovering source.
	// A repair adds a segment, which like any write puts the later openings of an old copy ahead of the position that an agent has saved.
	BeforeRepair LogPosition
	// HasUnreadableData says that an incomplete partition becomes recovering if read errors end.
	HasUnreadableData bool
}

// UnknownLength is the Length of a DiskPosition.AtOpening that read errors hide. While
// HasUnreadableData lasts, later openings report that position as BeforeRepair, with its length once that is readable.
const UnknownLength = 1<<32 - 1

// LogPosition is the synced end of one data directory's log. It never falls on an intact disk.
type LogPosition struct {
	DirectoryID, Generation uint64
	Segment, Length         uint32
}

// IsBehind reports whether p is an earlier position of the same directory than other.
func (p LogPosition) IsBehind(other LogPosition) bool {
	isShorter := cmp.Or(cmp.Compare(p.Segment, other.Segment), cmp.Compare(p.Length, other.Length)) < 0
	return p.DirectoryID == other.DirectoryID && (p.Generation < other.Generation || isShorter)
}

// codePosition codes a field of a Status reply. If it is zero, the reply ends before it.
func (c *codec) codePosition(p *DiskPosition) {
	if (c.isDecoding && len(c.buffer) == 0) || (!c.isDecoding && p.OpeningID == 0) {
		return
	}
	c.codeUint64(&p.OpeningID)
	c.codeBool(&p.HasUnreadableData)
	for _, position := range []*LogPosition{&p.AtOpening, &p.Current, &p.BeforeRepair} {
		c.codeUint64(&position.DirectoryID)
		c.codeUint64(&position.Generation)
		c.codeUint32(&position.Segment)
		c.codeUint32(&position.Length)
	}
	if p.OpeningID == 0 {
		c.fail("disk position is present and has opening ID 0")
	}
}
