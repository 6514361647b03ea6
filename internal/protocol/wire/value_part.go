package wire

// A client fetches a hot value in parts that each fit in a datagram message, so that it needs no connection.
const (
	MaxValuePartBytes = 60 << 10
	// MaxValuePartCount bounds the burst of datagrams, and how often a server reads the whole value for one client.
	MaxValuePartCount = 5
)

// ValuePart selects one of Count nearly equal parts of a value. The zero ValuePart selects the whole value.
type ValuePart struct{ Index, Count uint8 }

// Slice returns the selected part of value.
func (p ValuePart) Slice(value []byte) []byte {
	if p.Count == 0 {
		return value
	}
	index, count := int(p.Index), int(p.Count)
	return value[index*len(value)/count : (index+1)*len(value)/count]
}

// AllowsValue reports whether the reply to r may have a value of valueBytes, or the part of it that r selects.
func (r *Request) AllowsValue(valueBytes int) bool {
	return valueBytes <= r.GetValueLimit()*max(int(r.ValuePart.Count), 1)
}

func (c *codec) codeValuePart(part *ValuePart) {
	codeEnum(c, &part.Index, MaxValuePartCount-1)
	codeEnum(c, &part.Count, MaxValuePartCount)
	if part.Index >= part.Count {
		c.fail("value part has the index %d, expected less than its count %d", part.Index, part.Count)
	}
}
