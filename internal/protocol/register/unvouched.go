package register

import (
	"cmp"

	"pickett.example/maskstore/internal/protocol/wire"
)

// unvouchedMarginBytes is what an operation may keep beside one value, for that value's envelope and request table.
const unvouchedMarginBytes = 32 << 10

// UnvouchedMemory is a client's budget for the values and tables of versions that b+1 members have not yet reported.
type UnvouchedMemory interface {
	// TryReserveUnvouched reports whether the operation may keep byteCount more bytes until it ends.
	TryReserveUnvouched(byteCount int) bool
}

// admitContent reports whether the read may keep a value or table of c that has byteCount bytes. A liar can invent another
// version for each reply. Content that is dropped here is fetched again if c turns out to be vouched.
func (r *Read) admitContent(c *candidate, byteCount int) bool {
	if r.isVouched(c) || c.wasVouched || r.group.Memory == nil {
		return true
	}
	reservedBytes := max(cmp.Or(r.options.MaxValueBytes, wire.MaxStoredBytes), wire.MaxSmallValueBytes) + unvouchedMarginBytes
	if r.unvouchedBytes+byteCount > reservedBytes {
		return r.group.Memory.TryReserveUnvouched(byteCount)
	}
	r.unvouchedBytes += byteCount
	return true
}
