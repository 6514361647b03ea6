package records

import "encoding/binary"

// computeStoredTag returns 0 unless the write has a Tag. Servers see the result, so it is an HMAC.
func (w *write) computeStoredTag() uint64 {
	if w.Tag == "" {
		return 0
	}
	digest := w.env.store.keyring.GetRecordID("\xfftag " + w.Tag + " " + w.id.String()) // No key has that byte.
	return max(binary.BigEndian.Uint64(digest[:]), 1)
}
