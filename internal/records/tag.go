package records

import (
	"encoding/binary"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
)

// computeStoredTag returns 0 unless the write has a Tag. Servers see the result, so it is an HMAC.
func (w *write) computeStoredTag() uint64 {
	if w.Tag == "" {
		return 0
	}
	digest := w.env.store.keyring.GetRecordID("\xfftag " + w.Tag + " " + w.id.String()) // No key has that byte.
	return max(binary.BigEndian.Uint64(digest[:]), 1)
}

// findTag returns Record.HasTag of base.
func (w *write) findTag(base register.ReadResult) (isFound bool, err error) {
	tag := w.computeStoredTag()
	if tag == 0 {
		return false, nil
	}
	table, err := requesttable.Decode(base.Table)
	return err == nil && table.HasTag(tag, w.env.Now()), err
}
