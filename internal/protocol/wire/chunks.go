package wire

import "math"

// A busy record keeps its older request IDs in chains of chunks (docs/conditional-writes.md, "Chunks").

// Limits of a record's chunks, and of a SearchChunks request.
const (
	MaxChainCount        = 64
	MaxChainChunkCount   = 256
	MaxChunkQueryCount   = 2 * MaxBatchCount // an ID and an alias for each announcement
	MaxAbsenceQueryCount = 16

	maxChunkMatchBytes = 160
)

// WholeTableHeld is the Reply.HeldSerial that stands for every request in the table of Reply.Committed.
const WholeTableHeld = math.MaxUint64

// ChunkDigest is the start of the SHA-256 of a chunk.
type ChunkDigest [16]byte

// ChunkAddress names one chunk of a record.
type ChunkAddress struct {
	Slot  uint8 // of its chain
	Index uint16
}

// ChunkChain names the first ChunkCount chunks in Slot. The last one has Digest.
type ChunkChain struct {
	Slot       uint8
	ChunkCount uint16
	Digest     ChunkDigest
}

// ChunkQuery names a request by its ID or, with IsTag, all requests whose IDs have the tag in ID.
type ChunkQuery struct {
	ID    uint64
	IsTag bool
}

// ChunkLookup holds the arguments of a SearchChunks request.
type ChunkLookup struct {
	Chains  []ChunkChain
	Queries []ChunkQuery
}

// ChunkMatch is the newest request in one chain that matches one query.
type ChunkMatch struct {
	Slot       uint8
	QueryIndex uint16
	Serial     uint64
	Outcome    uint32
	ETag       Version
}

// ChunkAnswer holds the results of a SearchChunks request.
type ChunkAnswer struct {
	// Missing has one chunk of each chain that the server could not search. It has verified every chunk of the others.
	Missing []ChunkAddress
	Matches []ChunkMatch
}

// CountMaxMatches bounds the ChunkAnswer.Matches for queryCount queries. A tag can occur in every chain.
func CountMaxMatches(queryCount int) int { return queryCount + MaxChainCount }

func (c *codec) codeChunkLookup(lookup *ChunkLookup) {
	codeLength(c, &lookup.Chains, 2+len(ChunkDigest{}), MaxChainCount)
	for index := range lookup.Chains {
		chain := &lookup.Chains[index]
		codeEnum(c, &chain.Slot, MaxChainCount-1)
		c.codeSmallNumber(&chain.ChunkCount, MaxChainChunkCount)
		c.codeArray(chain.Digest[:])
	}
	c.codeChunkQueries(&lookup.Queries, MaxChunkQueryCount)
}

func (c *codec) codeChunkQueries(queries *[]ChunkQuery, maxCount int) {
	codeLength(c, queries, 8+1, maxCount)
	for index := range *queries {
		c.codeUint64(&(*queries)[index].ID)
		c.codeBool(&(*queries)[index].IsTag)
	}
}

func (c *codec) codeChunkAnswer(answer *ChunkAnswer) {
	codeLength(c, &answer.Missing, 2, MaxChainCount)
	for index := range answer.Missing {
		codeEnum(c, &answer.Missing[index].Slot, MaxChainCount-1)
		c.codeSmallNumber(&answer.Missing[index].Index, MaxChainChunkCount-1)
	}
	codeLength(c, &answer.Matches, 8, CountMaxMatches(MaxChunkQueryCount))
	for index := range answer.Matches {
		match := &answer.Matches[index]
		codeEnum(c, &match.Slot, MaxChainCount-1)
		c.codeSmallNumber(&match.QueryIndex, MaxChunkQueryCount-1)
		c.codeVarint(&match.Serial)
		c.codeUint32(&match.Outcome)
		c.codeVersion(&match.ETag)
	}
}

func (c *codec) codeSmallNumber(number *uint16, maxNumber uint64) {
	coded := uint64(*number)
	c.codeVarint(&coded)
	if coded > maxNumber {
		c.fail("number is %d, expected at most %d", coded, maxNumber)
	}
	if c.isDecoding {
		*number = uint16(coded)
	}
}
