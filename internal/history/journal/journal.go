// Package journal keeps a server's recent reads and writes in memory, without their values, until the archives have read them.
// docs/history.md describes the design.
package journal

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/access"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/clock"
)

const (
	// Capacity is the number of entries that a Journal keeps. A read has one, and a write about three.
	Capacity = 1 << 19

	// maxScannedEntryCount bounds the time for which one page delays the server's requests.
	maxScannedEntryCount = 8 * wire.MaxJournalEntryCount

	chunkEntryCount = 1 << 10
	chunkCount      = Capacity/chunkEntryCount + 1 // One is being filled.
)

// Responder receives the reply to a request.
type Responder = interface{ Respond(reply *wire.Reply) }

// Journal is safe for concurrent use. Its zero value records nothing until the
// first ReadPage, so a server without an archive spends neither time nor memory on it.
type Journal struct {
	isRecording atomic.Bool
	readers     readers

	mutex sync.Mutex
	end   wire.JournalCursor
	// chunks is a ring. The entry at an offset is in the chunk with the index offset / chunkEntryCount % chunkCount.
	chunks []chunk
}

// chunk holds consecutive entries without pointers, so that they cost the garbage collector nothing.
type chunk struct {
	entries   []entry
	clientIDs []byte         // those of entries, concatenated
	versions  []timedVersion // of those entries that have one
}

type entry struct {
	record      wire.RecordID
	clientIDEnd uint32 // in clientIDs
	versionEnd  uint16 // in versions
	event       wire.JournalEvent
}

type timedVersion struct {
	wire.Version
	uptime time.Duration
}

// RecordRequest returns the Responder through which the server must answer request. That appends the
// entry of a Store before it sends the acknowledgement, so a later ReadPage shows every acknowledged write.
func (j *Journal) RecordRequest(sender access.Principal, request *wire.Request, responder Responder) Responder {
	if !j.isRecording.Load() {
		return responder
	}
	switch {
	case requesttable.IsChunk(request.Record, &request.Version): // It has only the IDs of writes that have their own entries.
	case isRead(request) && sender.Role != pki.RoleRepair:
		if request.Kind == wire.KindQuery || request.IsBlind {
			return &queryResponder{next: responder, journal: j, clientID: sender.ID, record: request.Record}
		}
		j.appendEntry(wire.EventRead, sender.ID, &request.Record, nil)
	case request.Kind == wire.KindTicket && request.Ticket != nil && len(request.Ticket.Announcement) > 0:
		j.appendEntry(wire.EventAnnouncement, sender.ID, &request.Record, nil)
	case request.Kind == wire.KindCommit && !request.Version.ETag().IsZero():
		j.appendEntry(wire.EventCommit, "", &request.Record, &request.Version)
	case request.Kind == wire.KindStore && !request.Version.ETag().IsZero():
		store := &storeResponder{next: responder, journal: j, clientID: sender.ID, record: request.Record, version: request.Version}
		switch {
		case request.IsReplaced && !request.IsOriginal:
			store.event = wire.EventReplaced
		case request.IsOriginal:
			store.event = wire.EventOriginal
		default:
			store.event = wire.EventCopy
			store.clientID = ""
		}
		return store
	}
	return responder
}

// isRead omits the requests of a blind write that ask for no value: its Query or Prepare, and the Fetch that renews an acknowledgement.
func isRead(request *wire.Request) bool {
	if request.Kind == wire.KindQuery || request.Kind == wire.KindFetch || request.IsBlind {
		return request.ValueChoice != wire.ValueNone
	}
	return request.Kind.IsLookup()
}

// queryResponder records a blind write's Query or Prepare as a read only if the reply discloses a value.
type queryResponder struct {
	next     Responder
	journal  *Journal
	clientID string
	record   wire.RecordID
}

func (r *queryResponder) Respond(reply *wire.Reply) {
	if len(reply.Value) > 0 {
		r.journal.appendEntry(wire.EventRead, r.clientID, &r.record, nil)
	}
	r.next.Respond(reply)
}

type storeResponder struct {
	next     Responder
	journal  *Journal
	event    wire.JournalEvent
	clientID string
	record   wire.RecordID
	version  wire.Version
}

func (r *storeResponder) Respond(reply *wire.Reply) {
	if reply.Status == wire.StatusOK {
		r.journal.appendEntry(r.event, r.clientID, &r.record, &r.version)
	}
	r.next.Respond(reply)
}

func (j *Journal) getChunk(offset uint64) *chunk { return &j.chunks[offset/chunkEntryCount%chunkCount] }

// appendEntry takes a nil version for a read or an announcement.
func (j *Journal) appendEntry(event wire.JournalEvent, clientID string, record *wire.RecordID, version *wire.Version) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	last := j.getChunk(j.end.Offset)
	if j.end.Offset%chunkEntryCount == 0 {
		last.entries = slices.Grow(last.entries[:0], chunkEntryCount)
		last.clientIDs = last.clientIDs[:0]
		last.versions = last.versions[:0]
	}
	last.clientIDs = append(last.clientIDs, clientID...)
	if version != nil {
		last.versions = append(last.versions, timedVersion{*version, clock.GetUptime()})
	}
	last.entries = append(last.entries, entry{*record, uint32(len(last.clientIDs)), uint16(len(last.versions)), event})
	j.end.Offset++
}

// ReadPage returns the entries from cursor on, or from the oldest one if the journal does not have that position.
func (j *Journal) ReadPage(cursor wire.JournalCursor) *wire.JournalPage {
	return j.readRanges(cursor, wire.AllRecordRanges)
}

// readRanges is ReadPage for the records in ranges.
func (j *Journal) readRanges(cursor wire.JournalCursor, ranges wire.RecordRanges) *wire.JournalPage {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.chunks == nil {
		j.chunks = make([]chunk, chunkCount)
		j.end.JournalID = rand.Uint64() | 1 // An archive's first cursor has the ID 0.
		j.isRecording.Store(true)
	}
	oldestOffset := j.end.Offset - min(j.end.Offset, Capacity)
	if cursor.JournalID != j.end.JournalID || cursor.Offset < oldestOffset || cursor.Offset > j.end.Offset {
		cursor = wire.JournalCursor{JournalID: j.end.JournalID, Offset: oldestOffset}
	}
	scanLimit := min(j.end.Offset, cursor.Offset+maxScannedEntryCount)
	endOffset, selectedCount := cursor.Offset, 0
	for ; endOffset < scanLimit && selectedCount < wire.MaxJournalEntryCount; endOffset++ {
		if ranges.Contains(j.getChunk(endOffset).entries[endOffset%chunkEntryCount].record.GetRange()) {
			selectedCount++
		}
	}
	page := &wire.JournalPage{Start: cursor, Entries: make([]wire.JournalEntry, 0, selectedCount)}
	page.UnixNano = uint64(time.Now().UnixNano())
	bootUnixNano := page.UnixNano - uint64(clock.GetUptime())
	page.SkippedCount = uint32(int(endOffset-cursor.Offset) - selectedCount)
	page.HasMore = endOffset < j.end.Offset
	for offset := cursor.Offset; offset < endOffset; {
		firstIndex := offset % chunkEntryCount
		count := min(endOffset-offset, chunkEntryCount-firstIndex)
		page.Entries = j.getChunk(offset).appendEntries(page.Entries, int(firstIndex), int(count), ranges, bootUnixNano)
		offset += count
	}
	return page
}

// appendEntries appends those of the count entries from firstIndex on whose records are in ranges.
// output must have the capacity for them.
func (c *chunk) appendEntries(output []wire.JournalEntry, firstIndex, count int, ranges wire.RecordRanges, bootUnixNano uint64) []wire.JournalEntry {
	var previous entry
	if firstIndex > 0 {
		previous = c.entries[firstIndex-1]
	}
	firstByte := previous.clientIDEnd
	clientIDs := string(c.clientIDs[firstByte:c.entries[firstIndex+count-1].clientIDEnd])
	for _, next := range c.entries[firstIndex : firstIndex+count] {
		if ranges.Contains(next.record.GetRange()) {
			output = output[:len(output)+1]
			copied := &output[len(output)-1]
			copied.Event = next.event
			copied.Record = next.record
			copied.ClientID = clientIDs[previous.clientIDEnd-firstByte : next.clientIDEnd-firstByte]
			if next.versionEnd > previous.versionEnd {
				copied.Version = c.versions[previous.versionEnd].Version
				copied.UnixNano = bootUnixNano + uint64(c.versions[previous.versionEnd].uptime)
			}
		}
		previous = next
	}
	return output
}
