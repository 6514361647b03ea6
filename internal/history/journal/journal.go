// Package journal keeps a server's recent writes in memory, without their values, until the archives have read them.
// docs/history.md describes the design.
package journal

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// Capacity is the number of entries that a Journal keeps. A write has two.
const Capacity = 1 << 17

// Responder receives the reply to a request.
type Responder = interface{ Respond(reply *wire.Reply) }

// Journal is safe for concurrent use. Its zero value records nothing until the
// first ReadPage, so a server without an archive spends neither time nor memory on it.
type Journal struct {
	isRecording atomic.Bool

	mutex sync.Mutex
	end   wire.JournalCursor
	// entries is a ring, in which the entry at an offset has the index offset % Capacity.
	entries []wire.JournalEntry
}

// RecordRequest returns the Responder through which the server must answer request. That appends the
// entry of a Store before it sends the acknowledgement, so a later ReadPage shows every acknowledged write.
func (j *Journal) RecordRequest(clientID string, request *wire.Request, responder Responder) Responder {
	isWrite := request.Kind == wire.KindStore || request.Kind == wire.KindCommit
	if !isWrite || !j.isRecording.Load() || request.Version.ETag().IsZero() {
		return responder
	}
	entry := wire.JournalEntry{Event: wire.EventCopy, Record: request.Record, Version: request.Version}
	switch {
	case request.Kind == wire.KindCommit:
		entry.Event = wire.EventCommit
		j.appendEntry(&entry)
		return responder
	case request.IsReplaced:
		entry.Event = wire.EventReplaced
		entry.ClientID = clientID
	case request.IsOriginal:
		entry.Event = wire.EventOriginal
		entry.ClientID = clientID
	}
	return &storeResponder{responder, j, entry}
}

type storeResponder struct {
	next    Responder
	journal *Journal
	entry   wire.JournalEntry
}

func (r *storeResponder) Respond(reply *wire.Reply) {
	if reply.Status == wire.StatusOK {
		r.journal.appendEntry(&r.entry)
	}
	r.next.Respond(reply)
}

func (j *Journal) appendEntry(entry *wire.JournalEntry) {
	entry.UnixNano = uint64(time.Now().UnixNano())
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.entries[j.end.Offset%Capacity] = *entry
	j.end.Offset++
}

// ReadPage returns the entries from cursor on, or from the oldest one if the journal does not have that position.
func (j *Journal) ReadPage(cursor wire.JournalCursor) *wire.JournalPage {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.entries == nil {
		j.entries = make([]wire.JournalEntry, Capacity)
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
		page.Entries[index] = j.entries[(cursor.Offset+uint64(index))%Capacity]
	}
	return page
}
