package replica

import (
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file searches the chunks that have a busy record's older request IDs.

func (r *Replica) handleSearchChunks(role pki.Role, request *wire.Request, s *scratch) wire.Status {
	if request.Chunks == nil {
		return wire.StatusInvalid
	}
	if _, status := r.lookUpCommitted(role, request.Map, request.Record); status != wire.StatusOK {
		return status
	}
	s.reply.Chunks = r.chunkIndex.FindRequests(request.Record, request.Chunks, chunkStore{r, &s.valueBuffer})
	return wire.StatusOK
}

// trimChunkIndex requires maintenanceMutex.
func (r *Replica) trimChunkIndex(now time.Duration) {
	if now >= r.maintenance.nextIndexTrimAt {
		r.maintenance.nextIndexTrimAt = now + r.options.RequestRetention
		r.chunkIndex.DropUnusedChains()
	}
}

// chunkStore implements requesttable.ChunkStore. The digests in a lookup verify each chunk, so any version can serve.
type chunkStore struct {
	replica *Replica
	buffer  *[]byte
}

func (c chunkStore) getHighest(id wire.RecordID) storedVersion {
	p := c.replica.getPartition(id)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getHighest(id)
}

// GetDigest implements requesttable.ChunkStore.
func (c chunkStore) GetDigest(id wire.RecordID) wire.ChunkDigest {
	highest := c.getHighest(id)
	return wire.ChunkDigest(highest.version.Digest[:])
}

// ReadChunk implements requesttable.ChunkStore.
func (c chunkStore) ReadChunk(id wire.RecordID, digest wire.ChunkDigest) []byte {
	highest := c.getHighest(id)
	if !requesttable.IsChunk(id, &highest.version) || wire.ChunkDigest(highest.version.Digest[:]) != digest {
		return nil
	}
	value, err := c.replica.log.ReadValue(c.buffer, highest.location, highest.version)
	if err != nil {
		c.replica.discardCorruptValue(recordVersion{id, highest}, err)
		return nil
	}
	return value
}
