package provenance

import "strconv"

// removalSlotCount bounds the marks of removed entries. A later removal may replace an earlier one's.
const removalSlotCount = 8

func formatRemovalSource(entryHash uint64) string {
	return "\xferemoved/" + strconv.FormatUint(entryHash%removalSlotCount, 10)
}

// AddRemoval notes that the source of the entry with entryHash, which is not 0, no longer has that resource.
func (p *Provenance) AddRemoval(entryHash uint64) {
	p.SetMark(formatRemovalSource(entryHash), int64(entryHash))
}

// HasRemoval reports whether the list remembers a call of AddRemoval with entryHash.
func (p Provenance) HasRemoval(entryHash uint64) bool {
	return entryHash != 0 && p.GetMark(formatRemovalSource(entryHash)) == int64(entryHash)
}
