package requesttable

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file moves the unanchored requests of a busy record out of its table (docs/conditional-writes.md, "Chunks").
// A chunk is an ordinary record in the same partition, so servers and agents store and copy it like any other.

const (
	// chunkFormat is the first byte of a chunk. The digest of the previous chunk and an encoded table follow.
	chunkFormat = 1
	// maxChunkBatchCount bounds the factor by which a chunk grows with the requests in one version.
	maxChunkBatchCount = 6
	// The writes of about keptBatchCount versions stay in the table, so that AcceptAbsence covers the waiting calls.
	keptBatchCount = 8
	// chunkUnixNano is the time in a chunk's ETag, and chunkIDSuffix the end of its record ID.
	chunkUnixNano = -3
	chunkIDSuffix = "\xf1\x9a\x60"
	// partitionPrefixBytes of a record ID select its partition.
	partitionPrefixBytes = 4
)

// Chain is a sequence of chunks that expire together. Each chunk has the digest of its predecessor.
type Chain struct {
	wire.ChunkChain
	RequestCount int
	// FirstSerial and LastSerial are the highest in the first chunk, and in all chunks.
	FirstSerial, LastSerial uint64
	// Position is the highest of any entry. It becomes the horizon when the chain expires.
	Position wire.Position
}

// GetChunkID returns the record ID of a chunk of record.
func GetChunkID(record wire.RecordID, chunk wire.ChunkAddress) (id wire.RecordID) {
	hash := sha256.Sum256(binary.BigEndian.AppendUint16(append(record[:], chunk.Slot), chunk.Index))
	copy(id[:], hash[:])
	copy(id[:], record[:partitionPrefixBytes])
	copy(id[len(id)-len(chunkIDSuffix):], chunkIDSuffix)
	return id
}

// MayBeChunkID is true for each result of GetChunkID, and for one in 2^24 other IDs.
func MayBeChunkID(id wire.RecordID) bool {
	return string(id[len(id)-len(chunkIDSuffix):]) == chunkIDSuffix
}

// IsChunk reports whether version of the record with id is a chunk, and no caller's value.
func IsChunk(id wire.RecordID, version *wire.Version) bool {
	return version.UnixNano == chunkUnixNano && MayBeChunkID(id)
}

// Chunk is the value and the version of a chunk's record.
type Chunk struct {
	ID      wire.RecordID
	Version wire.Version
	Value   []byte
}

// sealedChunk is the next chunk, while the table itself still holds it.
//
// A later ballot can adopt a version that an earlier one has excluded. If the two named different chunks at one address,
// one would replace the other. So a chunk is stored only once a chosen version has fixed its address and its bytes.
type sealedChunk struct {
	chain Chain // with the chunk
	// chosenAt is a position that only the version that has sealed the chunk, or a descendant, reaches.
	chosenAt wire.Position
	value    []byte
	content  Table // decoded from value
}

// SealChunk moves requests to the next chunk if t has enough of them. It precedes the addition of batchCount requests.
// Only the new version and its descendants may reach the position chosenAt.
func (t *Table) SealChunk(batchCount int, chosenAt wire.Position, capacity Capacity) {
	// A chunk costs a round trip, and a table costs its size once for all requests of a version.
	minCount := capacity.ChunkRequestCount
	if len(t.Entries)+batchCount <= capacity.EntryCount {
		minCount *= min(batchCount, maxChunkBatchCount)
	}
	if t.IsFirstFormat || t.sealed != nil || len(t.Entries)+t.Evicted.countSlots() < minCount {
		return
	}
	chain, hasSpace := t.selectChain(capacity)
	keptCount := min(MinEntryCount+keptBatchCount*(batchCount-1), capacity.EntryCount/4)
	moved, remaining, movedCount := t.splitRequests(keptCount)
	if !hasSpace || movedCount < minCount {
		return
	}
	value := slices.Concat([]byte{chunkFormat}, chain.Digest[:], moved.Encode())
	chain.addChunk(value, &moved, movedCount)
	*t = remaining
	t.sealed = &sealedChunk{chain: chain, chosenAt: chosenAt, value: value, content: moved}
}

// GetChunkToStore returns the sealed chunk of t if the writer of ballot may store it, or nil. t is the table of that
// ballot's base, and a version at the position committed is chosen. ReleaseChunk follows once a write quorum has the chunk.
//
// A chunk needs no Prepare of its own, because it has the ballot of its record. The writer of a lower ballot cannot
// replace it, and that of a higher one stores the same bytes until a chosen version has dropped the chunk's chain.
func (t *Table) GetChunkToStore(record wire.RecordID, ballot wire.RecordBallot, committed wire.Position, isBaseStable bool) *Chunk {
	if t.sealed == nil || (!isBaseStable && committed.Less(t.sealed.chosenAt)) {
		return nil
	}
	address := wire.ChunkAddress{Slot: t.sealed.chain.Slot, Index: t.sealed.chain.ChunkCount - 1}
	// The ETag rises with the ballot, as that of any other record does.
	version := wire.Version{
		Counter: ballot.Term + 1, UnixNano: chunkUnixNano, Origin: ballot.Round, Sequence: ballot.Nonce>>1 | 1,
		Digest: sha256.Sum256(t.sealed.value), RecordBallot: ballot,
	}
	return &Chunk{ID: GetChunkID(record, address), Version: version, Value: t.sealed.value}
}

// ReleaseChunk leaves only the digest of the sealed chunk in t.
func (t *Table) ReleaseChunk() {
	isReplaced := func(chain Chain) bool { return chain.Slot == t.sealed.chain.Slot }
	t.Chains = append(slices.DeleteFunc(t.Chains, isReplaced), t.sealed.chain)
	t.sealed = nil
	t.chunkResults = nil
}

// ListRequests returns the requests that t holds itself, from about the oldest on. Those without an entry have no ETag.
func (t *Table) ListRequests() (requests []Entry) {
	if t.sealed != nil {
		requests = t.sealed.content.ListRequests()
	}
	return slices.Concat(requests, t.Evicted.ListEntries(), t.Entries)
}

// countSlots returns the encoded size of the evicted requests and the sealed chunk, in IDs.
func (t *Table) countSlots() int {
	if t.sealed != nil {
		return t.Evicted.countSlots() + len(t.sealed.value)/idBytes
	}
	return t.Evicted.countSlots()
}

func (c *Chain) addChunk(value []byte, content *Table, requestCount int) {
	if c.ChunkCount == 0 {
		c.FirstSerial = content.Serial
	}
	c.ChunkCount++
	digest := sha256.Sum256(value)
	c.Digest = wire.ChunkDigest(digest[:])
	c.RequestCount += requestCount
	c.LastSerial = max(c.LastSerial, content.Serial)
	for index := range content.Entries {
		if position := content.Entries[index].ETag.Position(); c.Position.Less(position) {
			c.Position = position
		}
	}
}

// splitRequests divides t into the requests that a chunk can take, and the others, which include the last keptCount writes.
func (t *Table) splitRequests(keptCount int) (moved, remaining Table, movedCount int) {
	remaining = *t
	remaining.Entries = nil
	remaining.Evicted = nil
	firstKeptWrite := t.findLastWrites(keptCount)
	for index, entry := range t.Entries {
		isKept := entry.ID == moveID || (index >= firstKeptWrite && entry.mayBeWrite())
		if t.needsRetention(&entry) && !isKept {
			moved.Entries = append(moved.Entries, entry)
			movedCount++
		} else {
			remaining.Entries = append(remaining.Entries, entry)
		}
	}
	for _, group := range t.Evicted {
		if group.hasWildcard() {
			remaining.Evicted = append(remaining.Evicted, requestGroup{group.serial, Unknown, group.ids[:idBytes:idBytes]})
			group.ids = group.ids[idBytes:]
		}
		if len(group.ids) > 0 {
			moved.Evicted = append(moved.Evicted, group)
			movedCount += group.countIDs()
		}
	}
	moved.Serial = moved.findHighestSerial()
	return moved, remaining, movedCount
}

// selectChain returns the chain for the next chunk, which is the last one or a new one in the lowest free slot.
// A chain ends once its first chunk has expired, so that a slow record reuses few addresses.
func (t *Table) selectChain(capacity Capacity) (chain Chain, hasSpace bool) {
	if count := len(t.Chains); count > 0 {
		last := t.Chains[count-1]
		isFull := last.RequestCount >= capacity.ChainRequestCount || last.ChunkCount == wire.MaxChainChunkCount
		if !isFull && last.ChunkCount > 0 && !t.isExpired(last.FirstSerial) {
			return last, true
		}
	}
	var isUsed [wire.MaxChainCount]bool
	for _, used := range t.Chains {
		isUsed[used.Slot] = true
	}
	chain.Slot = uint8(slices.Index(isUsed[:], false))
	return chain, len(t.Chains) < wire.MaxChainCount
}

// decodeChunk returns the requests of a chunk, and the digest of its predecessor.
func decodeChunk(value []byte) (content Table, previous wire.ChunkDigest, isValid bool) {
	if len(value) <= len(previous) || value[0] != chunkFormat {
		return Table{}, previous, false
	}
	content, err := decodeTable(value[1+len(previous):], false)
	return content, wire.ChunkDigest(value[1:]), err == nil
}

// ChunkReader returns the current value of the record with id, which is empty if the record does not exist.
type ChunkReader func(id wire.RecordID) (value []byte, err error)

// VisitChunks passes the verified chunks of chain to visit, from the last to the first.
// isComplete is false if it stops at a chunk that is lost.
func VisitChunks(record wire.RecordID, chain wire.ChunkChain, readChunk ChunkReader, visit func(*Table)) (isComplete bool, err error) {
	expected := chain.Digest
	for count := chain.ChunkCount; count > 0; count-- {
		value, err := readChunk(GetChunkID(record, wire.ChunkAddress{Slot: chain.Slot, Index: count - 1}))
		if err != nil {
			return false, err
		}
		digest := sha256.Sum256(value)
		content, previous, isValid := decodeChunk(value)
		if !isValid || wire.ChunkDigest(digest[:]) != expected {
			return false, nil
		}
		visit(&content)
		expected = previous
	}
	return true, nil
}

// findMatch returns the request of the chunk t that query names. Of several with one tag, it returns the newest.
func (t *Table) findMatch(query wire.ChunkQuery) (match Entry, isFound bool) {
	mask := getQueryMask(query)
	consider := func(entry *Entry) {
		if entry.ID&mask == query.ID&mask && (!isFound || entry.Serial > match.Serial) {
			match = *entry
			isFound = true
		}
	}
	for index := range t.Entries {
		consider(&t.Entries[index])
	}
	for _, group := range t.Evicted {
		if index, _ := group.searchID(query.ID & mask); index < group.countIDs() {
			consider(&Entry{ID: group.getID(index), Serial: group.serial, Outcome: group.outcome})
		}
	}
	return match, isFound
}

func getQueryMask(query wire.ChunkQuery) uint64 {
	if query.IsTag {
		return tagMask
	}
	return ^uint64(0)
}

// AdoptChains gives the new table t the chains of a stable version, which then age from t.Serial on.
// If one of others has further chunks, t gets the wildcard, because those may be forged or lost.
func (t *Table) AdoptChains(stable []Chain, others []Table) {
	isUnproven := func(other Chain) bool {
		return !slices.ContainsFunc(stable, func(chain Chain) bool { return chain.ChunkChain == other.ChunkChain })
	}
	if slices.ContainsFunc(others, func(other Table) bool { return slices.ContainsFunc(other.Chains, isUnproven) }) {
		t.Evicted.AddWildcard(t.Serial)
	}
	for _, chain := range stable {
		chain.FirstSerial = t.Serial
		chain.LastSerial = t.Serial
		t.Chains = append(t.Chains, chain)
	}
}

// listChains includes the chain that the sealed chunk will end.
func (t *Table) listChains() []Chain {
	if t.sealed != nil {
		return append(slices.Clip(t.Chains), t.sealed.chain)
	}
	return t.Chains
}
