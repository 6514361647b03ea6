package replica

import (
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file keeps the agents' table of disk positions (docs/recovery.md, "Shared positions"). Its file is
//
//	format version(1) writer ID(8) sequence(8) signed table
//
// It needs no checksum, because agents verify the signature.

const (
	positionTableFileName      = "POSITIONS"
	positionTableFormatVersion = 1
	positionTableHeaderBytes   = 17
	// positionTableReadTimeout is how long read errors of the file prevent its replacement.
	positionTableReadTimeout = time.Minute
	// positionTableSaveInterval bounds the fsyncs, however many agents there are.
	positionTableSaveInterval = time.Second
)

// storedPositionTable is read from its file at the first request, and saved by Maintain.
type storedPositionTable struct {
	mutex        sync.Mutex
	table        wire.PositionTable // its bytes are never modified
	savedStamp   wire.TableStamp
	isLoaded     bool
	readDeadline time.Duration // 0 before the first read
	nextSaveAt   time.Duration
}

func (r *Replica) handleExchangePositions(now time.Duration, request *wire.PositionsRequest, reply *wire.Reply) wire.Status {
	if request == nil {
		return wire.StatusInvalid
	}
	stored := &r.positionTable
	stored.mutex.Lock()
	defer stored.mutex.Unlock()
	if !stored.isLoaded && (r.Err() != nil || !r.loadPositionTable(now)) {
		return wire.StatusStorageError
	}
	if !request.Covers(stored.table.Stamp) {
		reply.Positions = new(stored.table)
		return wire.StatusOK
	}
	if request.Table.Stamp.Sequence != 0 {
		stored.table = wire.PositionTable{Stamp: request.Table.Stamp, Signed: slices.Clone(request.Table.Signed)}
	}
	reply.Positions = &wire.PositionTable{Stamp: stored.table.Stamp}
	return wire.StatusOK
}

// loadPositionTable takes a file that it cannot decode for an absent one. The caller holds the table's mutex.
func (r *Replica) loadPositionTable(now time.Duration) (isLoaded bool) {
	stored := &r.positionTable
	if stored.readDeadline == 0 {
		stored.readDeadline = now + positionTableReadTimeout
	}
	data, err := r.log.ReadSideFile(positionTableFileName)
	stored.isLoaded = err == nil || now >= stored.readDeadline
	signedBytes := len(data) - positionTableHeaderBytes
	if signedBytes > 0 && signedBytes <= wire.MaxPositionTableBytes && data[0] == positionTableFormatVersion {
		stored.savedStamp = wire.TableStamp{WriterID: binary.BigEndian.Uint64(data[1:]), Sequence: binary.BigEndian.Uint64(data[9:])}
		stored.table = wire.PositionTable{Stamp: stored.savedStamp, Signed: data[positionTableHeaderBytes:]}
	}
	return stored.isLoaded
}

// HasUnsavedPositions reports whether Maintain has yet to save the agents' table of disk positions.
func (r *Replica) HasUnsavedPositions() bool {
	r.positionTable.mutex.Lock()
	defer r.positionTable.mutex.Unlock()
	return r.positionTable.table.Stamp != r.positionTable.savedStamp
}

// savePositionTable leaves the table in memory while the disk is full or fails, and tries again later.
// The caller holds maintenanceMutex, which guards nextSaveAt.
func (r *Replica) savePositionTable(now time.Duration) {
	stored := &r.positionTable
	if now < stored.nextSaveAt || !r.HasUnsavedPositions() || r.IsDiskFull() {
		return
	}
	stored.nextSaveAt = now + positionTableSaveInterval
	stored.mutex.Lock()
	table := stored.table
	stored.mutex.Unlock()
	data := binary.BigEndian.AppendUint64([]byte{positionTableFormatVersion}, table.Stamp.WriterID)
	data = binary.BigEndian.AppendUint64(data, table.Stamp.Sequence)
	if r.log.SaveSideFile(positionTableFileName, append(data, table.Signed...)) == nil {
		stored.mutex.Lock()
		stored.savedStamp = table.Stamp
		stored.mutex.Unlock()
	}
}
