package wire

import "encoding/binary"

// MarkSet is a set of indexes into Reply.Versions. A repair agent may remove a marked
// version at any time, so the server that reports it does not count toward its write quorum.
type MarkSet uint16

// Every index of a page must fit, or this constant overflows.
const _ MarkSet = 1 << (PageSize - 1)

// Add inserts index.
func (s *MarkSet) Add(index int) { *s |= 1 << index }

// Contains reports whether index is in the set.
func (s MarkSet) Contains(index int) bool { return s&(1<<index) != 0 }

// codeMarks follows the versions of r. A reply without versions has no such field.
func (c *codec) codeMarks(r *Reply) {
	if len(r.Versions) > 0 {
		c.codeMarkSet(&r.Marked)
	}
}

func (c *codec) codeMarkSet(set *MarkSet) {
	if !c.isDecoding {
		c.buffer = binary.BigEndian.AppendUint16(c.buffer, uint16(*set))
	} else if field := c.consume(2); field != nil {
		*set = MarkSet(binary.BigEndian.Uint16(field))
	}
}
