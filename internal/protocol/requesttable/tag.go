package requesttable

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

// A request without an ID has an entry with a random one. A tag replaces the high bits of that, so that the table
// shows whether a request with the same tag has taken effect, but gives no request the result of another.

// tagMask selects the 40 bits of an entry's ID that a tag replaces.
const tagMask uint64 = 1<<64 - 1<<24

// AddTag returns randomID with tag, which must look random too. The result is not 0.
func AddTag(randomID, tag uint64) uint64 { return max((tag&tagMask)|(randomID&^tagMask), 1) }

// HasTag reports whether t has an unexpired request with tag, or may have one.
func (t *Table) HasTag(tag uint64) bool {
	hasTag := func(entry Entry) bool { return entry.ID&tagMask == tag&tagMask && t.needsRetention(&entry) }
	chunkd, isResolved := t.GetChunkResult(wire.ChunkQuery{ID: tag, IsTag: true})
	if !isResolved || (chunkd != nil && !t.isExpired(chunkd.Serial)) {
		return true
	}
	return slices.ContainsFunc(t.Entries, hasTag) || slices.ContainsFunc(t.Evicted, func(group requestGroup) bool {
		index, _ := group.searchID(tag & tagMask)
		return group.hasWildcard() || (index < group.countIDs() && group.getID(index)&tagMask == tag&tagMask)
	})
}
