package requesttable

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"
	"sync"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// maxIndexedCount bounds a ChunkIndex to about 8 bytes for each of that many requests.
	maxIndexedCount = 1 << 22
	// These are the sizes of an empty indexedRecord or indexedChain, and of an indexedChunk, in keys.
	overheadKeyCount = 32
	chunkKeyCount    = 4
	// chunkIndexMask selects the bits of a key that have the index of a chunk. The others are those of a request's ID.
	chunkIndexMask = 1<<16 - 1
)

// ChunkStore is a member's access to the highest version of each chunk that it holds.
type ChunkStore interface {
	// GetDigest returns the zero digest if the member lacks the chunk. It does not read the disk.
	GetDigest(id wire.RecordID) wire.ChunkDigest
	// ReadChunk returns nil unless the member has an intact chunk with digest. The result is valid until the next call.
	ReadChunk(id wire.RecordID, digest wire.ChunkDigest) []byte
	// ReadTable returns a copy of the committed table of record, or nil unless that has digest.
	ReadTable(record wire.RecordID, digest wire.TableDigest) []byte
}

// ChunkIndex lets a member search the chunks of its busy records without reading them. It is only a cache.
// The zero value is ready, and safe for concurrent use.
type ChunkIndex struct {
	mutex sync.Mutex
	// The records in previous have not been used since current was empty.
	current, previous map[wire.RecordID]*indexedRecord
	currentCount      int // the sum of their chargedCount
}

type indexedRecord struct {
	chargedCount int // its size in keys; ChunkIndex.mutex guards it

	mutex     sync.Mutex
	chains    map[uint8]*indexedChain // by slot
	committed indexedTable
}

// indexedTable is a committed table. Its serial is 0 unless the member has indexed all its chunks.
type indexedTable struct {
	digest  wire.TableDigest
	encoded []byte
	serial  uint64
	chains  []Chain
}

type indexedChain struct {
	chunks []indexedChunk // by index; zero for a chunk that the member lacks
	keys   []uint64       // ascending; see chunkIndexMask
}

type indexedChunk struct{ digest, previous wire.ChunkDigest }

// FindRequests searches each chain of lookup of which store has every chunk.
func (x *ChunkIndex) FindRequests(record wire.RecordID, lookup *wire.ChunkLookup, store ChunkStore) *wire.ChunkAnswer {
	indexed := x.getRecord(record, true)
	indexed.mutex.Lock()
	defer indexed.mutex.Unlock()
	answer := &wire.ChunkAnswer{}
	for _, chain := range lookup.Chains {
		missingIndex := indexed.loadChain(record, chain, store)
		if missingIndex < 0 {
			missingIndex = indexed.chains[chain.Slot].addMatches(record, chain, lookup.Queries, store, answer)
		}
		if missingIndex >= 0 {
			answer.Missing = append(answer.Missing, wire.ChunkAddress{Slot: chain.Slot, Index: uint16(missingIndex)})
		}
	}
	x.chargeRecord(record, indexed)
	return answer
}

// ProveAbsence returns the value for wire.Reply.AbsentSerial. committed is the digest of the record's committed table.
// The result is 0 at once unless FindRequests has searched the record, so other records cost no read.
func (x *ChunkIndex) ProveAbsence(record wire.RecordID, committed wire.TableDigest, queries []wire.ChunkQuery, store ChunkStore) uint64 {
	indexed := x.getRecord(record, false)
	if indexed == nil || !indexed.mutex.TryLock() { // A search may be reading all chunks.
		return 0
	}
	defer indexed.mutex.Unlock()
	if indexed.committed.digest != committed {
		indexed.loadTable(record, committed, store)
		x.chargeRecord(record, indexed)
	}
	if slices.ContainsFunc(queries, indexed.mayHaveRequest) {
		return 0
	}
	return indexed.committed.serial
}

// DropUnusedRecords frees the records that no request has named since the previous call.
func (x *ChunkIndex) DropUnusedRecords() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.dropUnusedRecords()
}

func (x *ChunkIndex) dropUnusedRecords() {
	x.previous = x.current
	x.current = nil
	x.currentCount = 0
}

// getRecord returns nil if x lacks record, unless mayAdd.
func (x *ChunkIndex) getRecord(record wire.RecordID, mayAdd bool) *indexedRecord {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if indexed := x.current[record]; indexed != nil {
		return indexed
	}
	indexed := x.previous[record]
	if indexed == nil && !mayAdd {
		return nil
	}
	if indexed == nil {
		indexed = &indexedRecord{chains: map[uint8]*indexedChain{}}
	}
	if x.current == nil {
		x.current = map[wire.RecordID]*indexedRecord{}
	}
	x.current[record] = indexed
	x.currentCount += indexed.chargedCount
	return indexed
}

// chargeRecord follows a change of the size of indexed, whose mutex the caller holds.
func (x *ChunkIndex) chargeRecord(record wire.RecordID, indexed *indexedRecord) {
	count := overheadKeyCount + len(indexed.committed.encoded)/idBytes
	for _, chain := range indexed.chains {
		count += overheadKeyCount + len(chain.keys) + chunkKeyCount*len(chain.chunks)
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.current[record] == indexed {
		x.currentCount += count - indexed.chargedCount
	}
	if indexed.chargedCount = count; x.currentCount > maxIndexedCount {
		x.dropUnusedRecords()
	}
}

// loadChain returns the index of the last chunk of chain that store lacks, or -1.
func (r *indexedRecord) loadChain(record wire.RecordID, chain wire.ChunkChain, store ChunkStore) (missingIndex int) {
	if r.chains[chain.Slot] == nil {
		r.chains[chain.Slot] = &indexedChain{}
	}
	indexed := r.chains[chain.Slot]
	if indexed.findMissingChunk(chain) < 0 {
		return -1
	}
	r.committed = indexedTable{} // It may name a chunk that is about to be replaced.
	indexed.loadChunks(record, chain, store)
	return indexed.findMissingChunk(chain)
}

func (r *indexedRecord) loadTable(record wire.RecordID, digest wire.TableDigest, store ChunkStore) {
	loaded := indexedTable{digest: digest, encoded: store.ReadTable(record, digest)}
	if table, isValid := decodeChains(loaded.encoded); isValid {
		loaded.serial = table.Serial
		loaded.chains = table.Chains
		maps.DeleteFunc(r.chains, func(slot uint8, _ *indexedChain) bool {
			return !slices.ContainsFunc(table.Chains, func(chain Chain) bool { return chain.Slot == slot })
		})
	}
	for _, chain := range loaded.chains {
		if r.loadChain(record, chain.ChunkChain, store) >= 0 {
			loaded = indexedTable{digest: digest}
			break
		}
	}
	r.committed = loaded
}

// mayHaveRequest is false only if nothing in the committed table or its chunks matches query.
func (r *indexedRecord) mayHaveRequest(query wire.ChunkQuery) bool {
	prefix := binary.BigEndian.AppendUint64(make([]byte, 0, idBytes), query.ID)[:bits.OnesCount64(getQueryMask(query))/8]
	return bytes.Contains(r.committed.encoded, prefix) || slices.ContainsFunc(r.committed.chains, func(chain Chain) bool {
		return len(r.chains[chain.Slot].listCandidateChunks(query, chain.ChunkCount)) > 0
	})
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

// loadChunks reads the chunks of chain that have changed in store.
func (c *indexedChain) loadChunks(record wire.RecordID, chain wire.ChunkChain, store ChunkStore) {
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
		var match *Entry
		for _, index := range c.listCandidateChunks(query, chain.ChunkCount) {
			id := GetChunkID(record, wire.ChunkAddress{Slot: chain.Slot, Index: index})
			content, _, isValid := decodeChunk(store.ReadChunk(id, c.chunks[index].digest))
			if !isValid || len(answer.Matches) == wire.CountMaxMatches(len(queries)) {
				return int(index)
			}
			if entry, isFound := content.findMatch(query); isFound {
				match = &entry
				// A restore adds IDs with the outcome Unknown, although an earlier chunk may have their results.
				if query.IsTag || entry.Outcome != Unknown {
					break
				}
			}
		}
		if match != nil {
			answer.Matches = append(answer.Matches, newChunkMatch(chain.Slot, queryIndex, *match))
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
