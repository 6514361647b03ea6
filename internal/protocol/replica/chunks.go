package replica

import (
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file searches the chunks that have a busy record's older request IDs.

// handleSearchChunks replies from another goroutine, because the first search of a record reads all its chunks.
func (r *Replica) handleSearchChunks(role pki.Role, request *wire.Request, responder Responder) wire.Status {
	if request.Chunks == nil {
		return wire.StatusInvalid
	}
	if _, status := r.lookUpCommitted(role, request.Map, request.Record); status != wire.StatusOK {
		return status
	}
	record, lookup, reply := request.Record, request.Chunks, &wire.Reply{Kind: request.Kind, ID: request.ID}
	search := func() {
		reply.Chunks = r.chunkIndex.FindRequests(record, lookup, &chunkStore{replica: r})
		r.sendReply(responder, reply, wire.StatusOK)
	}
	if r.options.StartDiskRead == nil {
		search()
	} else if !r.options.StartDiskRead(search) {
		return wire.StatusOverloaded
	}
	return statusDeferred
}

func (r *Replica) proveAbsence(request *wire.Request, committed wire.TableDigest) (absentSerial uint64) {
	return r.chunkIndex.ProveAbsence(request.Record, committed, request.AbsenceQueries, &chunkStore{replica: r})
}

// trimChunkIndex requires maintenanceMutex.
func (r *Replica) trimChunkIndex(now time.Duration) {
	if now >= r.maintenance.nextIndexTrimAt {
		r.maintenance.nextIndexTrimAt = now + requesttable.Retention
		r.chunkIndex.DropUnusedRecords()
	}
}

// chunkStore implements requesttable.ChunkStore. The digests in a lookup verify each chunk, so any version can serve.
type chunkStore struct {
	replica *Replica
	buffer  []byte
}

func (c *chunkStore) getHighest(id wire.RecordID) storedVersion {
	p := c.replica.getPartition(id)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getHighest(id)
}

// GetDigest implements requesttable.ChunkStore.
func (c *chunkStore) GetDigest(id wire.RecordID) wire.ChunkDigest {
	highest := c.getHighest(id)
	return wire.ChunkDigest(highest.version.Digest[:])
}

// ReadChunk implements requesttable.ChunkStore.
func (c *chunkStore) ReadChunk(id wire.RecordID, digest wire.ChunkDigest) []byte {
	highest := c.getHighest(id)
	if !requesttable.IsChunk(id, &highest.version) || wire.ChunkDigest(highest.version.Digest[:]) != digest {
		return nil
	}
	value, err := c.replica.log.ReadValue(&c.buffer, highest.location, highest.version)
	if err != nil {
		c.replica.discardCorruptValue(recordVersion{id, highest}, err)
		return nil
	}
	return value
}

// ReadTable implements requesttable.ChunkStore. The next lookup or the scrub handles a damaged table.
func (c *chunkStore) ReadTable(record wire.RecordID, digest wire.TableDigest) []byte {
	p := c.replica.getPartition(record)
	p.mutex.Lock()
	committed := p.committed.getVersion(record)
	p.mutex.Unlock()
	if committed.version.TableDigest != digest {
		return nil
	}
	table, _ := c.replica.log.ReadTable(new([]byte), committed.location, committed.version)
	return table
}
