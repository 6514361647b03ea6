package requesttable

import (
	"slices"
	"sync"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// maxIndexedCount bounds a ChunkIndex to about 8 bytes for each of that many requests.
	maxIndexedCount = 1 << 22
	// chainOverheadCount is the size of an indexedChain with one chunk, in keys.
	chainOverheadCount = 32
	// chunkIndexMask selects the bits of a key that have the index of a chunk. The others are those of a request's ID.
	chunkIndexMask = 1<<16 - 1
)

// ChunkStore is a member's access to the highest version of each chunk that it holds.
type ChunkStore interface {
	// GetDigest returns the zero digest if the member lacks the chunk. It does not read the disk.
	GetDigest(id wire.RecordID) wire.ChunkDigest
	// ReadChunk returns nil unless the member has an intact chunk with digest. The result is valid until the next call.
	ReadChunk(id wire.RecordID, digest wire.ChunkDigest) []byte
}

// ChunkIndex lets a member search the chunks of its busy records without reading them. It is only a cache.
// The zero value is ready, and safe for concurrent use.
type ChunkIndex struct {
	mutex sync.Mutex
	// The chains in previous have not been used since current was empty.
	current, previous map[chainKey]*indexedChain
	currentCount      int
}

type chainKey struct {
	record wire.RecordID
	slot   uint8
}

type indexedChain struct {
	chunks []indexedChunk // by index; zero for a chunk that the member lacks
	keys   []uint64       // ascending; see chunkIndexMask
}

type indexedChunk struct{ digest, previous wire.ChunkDigest }

// FindRequests searches each chain of lookup of which store has every chunk.
func (x *ChunkIndex) FindRequests(record wire.RecordID, lookup *wire.ChunkLookup, store ChunkStore) *wire.ChunkAnswer {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	answer := &wire.ChunkAnswer{}
	for _, chain := range lookup.Chains {
		indexed := x.getChain(chainKey{record, chain.Slot})
		if indexed.findMissingChunk(chain) >= 0 {
			x.currentCount += indexed.loadChunks(record, chain, store)
		}
		missingIndex := indexed.findMissingChunk(chain)
		if missingIndex < 0 {
			missingIndex = indexed.addMatches(record, chain, lookup.Queries, store, answer)
		}
		if missingIndex >= 0 {
			answer.Missing = append(answer.Missing, wire.ChunkAddress{Slot: chain.Slot, Index: uint16(missingIndex)})
		}
	}
	if x.currentCount > maxIndexedCount {
		x.dropUnusedChains()
	}
	return answer
}

// DropUnusedChains frees the chains that no lookup has named since the previous call.
func (x *ChunkIndex) DropUnusedChains() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.dropUnusedChains()
}

func (x *ChunkIndex) dropUnusedChains() {
	x.previous = x.current
	x.current = nil
	x.currentCount = 0
}

func (x *ChunkIndex) getChain(key chainKey) *indexedChain {
	if indexed := x.current[key]; indexed != nil {
		return indexed
	}
	indexed := x.previous[key]
	if indexed == nil {
		indexed = &indexedChain{}
	}
	if x.current == nil {
		x.current = map[chainKey]*indexedChain{}
	}
	x.current[key] = indexed
	x.currentCount += chainOverheadCount + len(indexed.keys)
	return indexed
}

// findMissingChunk returns the index of the last chunk of chain that c lacks, or -1.
func (c *indexedChain) findMissingChunk(chain wire.ChunkChain) int {
	expected := chain.Digest
	for index := int(chain.ChunkCount) - 1; index >= 0; index-- {
		if index >= len(c.chunks) || c.chunks[index].digest != expected || expected == (wire.ChunkDigest{}) {
			return index
		}
		expected = c.chunks[index].previous
	}
	return -1
}

// loadChunks reads the chunks of chain that have changed in store, and returns the growth of c in keys.
func (c *indexedChain) loadChunks(record wire.RecordID, chain wire.ChunkChain, store ChunkStore) (growth int) {
	previousCount := len(c.keys) + 4*len(c.chunks)
	var added []uint64
	for index := range chain.ChunkCount {
		id := GetChunkID(record, wire.ChunkAddress{Slot: chain.Slot, Index: index})
		digest := store.GetDigest(id)
		if int(index) < len(c.chunks) && c.chunks[index].digest == digest {
			continue
		}
		c.removeChunk(index)
		content, previous, isValid := decodeChunk(store.ReadChunk(id, digest))
		if !isValid {
			continue
		}
		c.chunks[index] = indexedChunk{digest, previous}
		added = content.appendKeys(added, index)
	}
	c.keys = mergeKeys(c.keys, added)
	return len(c.keys) + 4*len(c.chunks) - previousCount
}

// removeChunk leaves a zero chunk at index. A new first chunk begins another chain, so the later ones are obsolete too.
func (c *indexedChain) removeChunk(index uint16) {
	switch {
	case int(index) == len(c.chunks):
		c.chunks = append(c.chunks, indexedChunk{})
	case c.chunks[index] == indexedChunk{}:
	case index == 0:
		*c = indexedChain{chunks: []indexedChunk{{}}}
	default:
		c.chunks[index] = indexedChunk{}
		c.keys = slices.DeleteFunc(c.keys, func(key uint64) bool { return uint16(key) == index })
	}
}

func (t *Table) appendKeys(keys []uint64, chunkIndex uint16) []uint64 {
	for index := range t.Entries {
		keys = append(keys, t.Entries[index].ID&^chunkIndexMask|uint64(chunkIndex))
	}
	for _, group := range t.Evicted {
		for index := range group.countIDs() {
			keys = append(keys, group.getID(index)&^chunkIndexMask|uint64(chunkIndex))
		}
	}
	return keys
}

// mergeKeys adds added, which it sorts, to the ascending keys.
func mergeKeys(keys, added []uint64) []uint64 {
	slices.Sort(added)
	remainingCount := len(keys)
	keys = append(keys, added...)
	for target := len(keys) - 1; len(added) > 0; target-- {
		if last := added[len(added)-1]; remainingCount == 0 || last >= keys[remainingCount-1] {
			keys[target] = last
			added = added[:len(added)-1]
		} else {
			remainingCount--
			keys[target] = keys[remainingCount]
		}
	}
	return keys
}

// addMatches returns the index of a chunk that store can no longer read, or -1.
func (c *indexedChain) addMatches(
	record wire.RecordID, chain wire.ChunkChain, queries []wire.ChunkQuery, store ChunkStore, answer *wire.ChunkAnswer,
) (missingIndex int) {
	for queryIndex, query := range queries {
		for _, index := range c.listCandidateChunks(query, chain.ChunkCount) {
			id := GetChunkID(record, wire.ChunkAddress{Slot: chain.Slot, Index: index})
			content, _, isValid := decodeChunk(store.ReadChunk(id, c.chunks[index].digest))
			if !isValid || len(answer.Matches) == wire.CountMaxMatches(len(queries)) {
				return int(index)
			}
			if entry, isFound := content.findMatch(query); isFound {
				answer.Matches = append(answer.Matches, newChunkMatch(chain.Slot, queryIndex, entry))
				break
			}
		}
	}
	return -1
}

// listCandidateChunks returns the chunks below chunkCount that may match query, from the last to the first.
func (c *indexedChain) listCandidateChunks(query wire.ChunkQuery, chunkCount uint16) (indexes []uint16) {
	mask := getQueryMask(query) &^ chunkIndexMask
	position, _ := slices.BinarySearch(c.keys, query.ID&mask)
	for ; position < len(c.keys) && c.keys[position]&mask == query.ID&mask; position++ {
		if index := uint16(c.keys[position]); index < chunkCount {
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	slices.Reverse(indexes)
	return slices.Compact(indexes)
}
