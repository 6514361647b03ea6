package jsonpatch

import "slices"

// chunkEntryCount is the initial length of a chunk.
const chunkEntryCount = 4096

// entry is one item of a composite. It is small, because a value can have two million.
type entry struct {
	reference int32  // the item's start in the source or, if negative, the complement of its index in node.members
	nameHash  uint32 // zero for an element
}

// entryList is a sequence in chunks, so that an insertion or a removal moves only the entries of one chunk.
type entryList struct {
	chunks [][]entry // at least one
	count  int
}

func newEntryList(composite span) *entryList {
	l := &entryList{count: composite.countItems()}
	chunk := make([]entry, 0, min(l.count+1, chunkEntryCount))
	for item := range composite.listItems() {
		if len(chunk) == chunkEntryCount {
			l.chunks, chunk = append(l.chunks, chunk), make([]entry, 0, chunkEntryCount)
		}
		next := entry{reference: int32(item.start)}
		if composite.getKind() != '[' {
			next.nameHash = hashName(item.name.decodeString())
		}
		chunk = append(chunk, next)
	}
	l.chunks = append(l.chunks, chunk)
	return l
}

// findChunk accepts an index up to l.count.
func (l *entryList) findChunk(index int) (chunk *[]entry, offset int) {
	chunks := l.chunks
	for len(chunks) > 1 && index >= len(chunks[0]) {
		index, chunks = index-len(chunks[0]), chunks[1:]
	}
	return &chunks[0], index
}

func (l *entryList) getEntry(index int) *entry {
	chunk, offset := l.findChunk(index)
	return &(*chunk)[offset]
}

func (l *entryList) insertEntry(index int, inserted entry) {
	chunk, offset := l.findChunk(index)
	*chunk = slices.Insert(*chunk, offset, inserted)
	l.count++
}

func (l *entryList) removeEntry(index int) (removed entry) {
	chunk, offset := l.findChunk(index)
	removed = (*chunk)[offset]
	*chunk = slices.Delete(*chunk, offset, offset+1)
	l.count--
	return removed
}

// listEntries is an iterator over the indexes and entries.
func (l *entryList) listEntries(yield func(int, entry) bool) {
	firstIndex := 0
	for _, chunk := range l.chunks {
		for offset, next := range chunk {
			if !yield(firstIndex+offset, next) {
				return
			}
		}
		firstIndex += len(chunk)
	}
}
