// Package journal keeps a server's recent reads and writes in memory, without their values, until the archives have read them.
// docs/history.md describes the design.
package journal

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/access"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Capacity is the number of entries that a Journal keeps. A read has one, and a write about three.
const Capacity = 1 << 19

// Responder receives the reply to a request.
type Responder = interface{ Respond(reply *wire.Reply) }

// Journal is safe for concurrent use. Its zero value records nothing until the
// first ReadPage, so a server without an archive spends neither time nor memory on it.
type Journal struct {
	isRecording atomic.Bool

	mutex sync.Mutex
	end   wire.JournalCursor
	// entries is a ring, in which the entry at an offset has the index offset % Capacity.
	entries []entry
}

// entry is a wire.JournalEntry that is small if it has no version.
type entry struct {
	event    wire.JournalEvent
	unixNano uint64
	clientID string
	record   wire.RecordID
	version  *wire.Version
}

// RecordRequest returns the Responder through which the server must answer request. That appends the
// entry of a Store before it sends the acknowledgement, so a later ReadPage shows every acknowledged write.
func (j *Journal) RecordRequest(sender access.Principal, request *wire.Request, responder Responder) Responder {
	if !j.isRecording.Load() {
		return responder
	}
	added := entry{clientID: sender.ID, record: request.Record}
	switch {
	case isRead(request) && sender.Role != pki.RoleRepair:
		added.event = wire.EventRead
	case request.Kind == wire.KindTicket && request.Ticket != nil && len(request.Ticket.Announcement) > 0:
		added.event = wire.EventAnnouncement
	case request.Kind == wire.KindCommit && !request.Version.ETag().IsZero():
		added = entry{event: wire.EventCommit, record: request.Record, version: new(request.Version)}
	case request.Kind == wire.KindStore && !request.Version.ETag().IsZero():
		added.version = new(request.Version)
		switch {
		case request.IsReplaced:
			added.event = wire.EventReplaced
		case request.IsOriginal:
			added.event = wire.EventOriginal
		default:
			added.event = wire.EventCopy
			added.clientID = ""
		}
		return &storeResponder{responder, j, added}
	default:
		return responder
	}
	j.appendEntry(added)
	return responder
}

// isRead omits the Query of a blind write, whose caller sees no value.
func isRead(request *wire.Request) bool {
	return request.Kind.IsLookup() && request.Kind != wire.KindQuery
}

type storeResponder struct {
	next    Responder
	journal *Journal
	entry   entry
}

func (r *storeResponder) Respond(reply *wire.Reply) {
	if reply.Status == wire.StatusOK {
		r.journal.appendEntry(r.entry)
	}
	r.next.Respond(reply)
}

func (j *Journal) appendEntry(added entry) {
	if added.version != nil {
		added.unixNano = uint64(time.Now().UnixNano())
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.entries[j.end.Offset%Capacity] = added
	j.end.Offset++
}

// ReadPage returns the entries from cursor on, or from the oldest one if the journal does not have that position.
func (j *Journal) ReadPage(cursor wire.JournalCursor) *wire.JournalPage {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.entries == nil {
		j.entries = make([]entry, Capacity)
		j.end.JournalID = rand.Uint64() | 1 // An archive's first cursor has the ID 0.
		j.isRecording.Store(true)
	}
	oldestOffset := j.end.Offset - min(j.end.Offset, Capacity)
	if cursor.JournalID != j.end.JournalID || cursor.Offset < oldestOffset || cursor.Offset > j.end.Offset {
		cursor = wire.JournalCursor{JournalID: j.end.JournalID, Offset: oldestOffset}
	}
	page := &wire.JournalPage{Start: cursor}
	page.Entries = make([]wire.JournalEntry, min(j.end.Offset-cursor.Offset, wire.MaxJournalEntryCount))
	for index := range page.Entries {
		kept := &j.entries[(cursor.Offset+uint64(index))%Capacity]
		page.Entries[index] = wire.JournalEntry{Event: kept.event, UnixNano: kept.unixNano, ClientID: kept.clientID, Record: kept.record}
		if kept.version != nil {
			page.Entries[index].Version = *kept.version
		}
	}
	return page
}
