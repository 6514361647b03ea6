package wire

import "time"

// MaxJournalEntryCount bounds the entries in one reply to a ReadJournal.
const MaxJournalEntryCount = 4096

// MaxArchiveCount bounds JournalPage.Archives.
const MaxArchiveCount = 2 * RecordRangeCount

// maxNameBytes exceeds the length of every certificate's ID and site.
const maxNameBytes = 255

// JournalCursor names a position in a server's journal.
type JournalCursor struct {
	JournalID uint64 // drawn at random at each start of the server
	Offset    uint64 // the number of earlier entries
}

// JournalEvent is the kind of a journaled request.
type JournalEvent uint8

const (
	// EventCopy is an acknowledged Store without IsOriginal.
	EventCopy JournalEvent = iota
	// EventOriginal is an acknowledged Store with IsOriginal.
	EventOriginal
	// EventReplaced is an acknowledged Store with IsReplaced, whose value the server has not kept.
	EventReplaced
	// EventCommit is a received Commit.
	EventCommit
	// EventRead is a request that can return the record's value or version. It names no Version.
	EventRead
	// EventAnnouncement is a Ticket with a change for another writer to apply. It names no Version either.
	EventAnnouncement
)

// JournalEntry records one request, without its value.
type JournalEntry struct {
	Event    JournalEvent
	UnixNano uint64 // the server's clock at the reply, less the entry's measured age; 0 without a Version
	ClientID string // of the sender's certificate; empty for EventCopy and EventCommit
	Record   RecordID
	Version  Version
}

// FollowRequest selects the entries of a FollowJournal.
type FollowRequest struct {
	// Ranges has the records that the sender archives. If it is empty, the reply has only JournalPage.Archives.
	Ranges RecordRanges
	// Lag is the age of the oldest write whose value the sender may not have on its disk.
	// The server keeps the values that it has replaced since then.
	Lag time.Duration
}

// ArchiveName has the ID and the site of an archive's certificate.
type ArchiveName struct{ ID, Site string }

// JournalPage is the reply to a ReadJournal or a FollowJournal.
type JournalPage struct {
	// Start is the position at which the page begins. It differs from the requested one if entries were lost.
	Start   JournalCursor
	Entries []JournalEntry

	// Only the reply to a FollowJournal has the following fields.

	UnixNano     uint64 // the server's clock, so that the difference from an entry's UnixNano is its age
	SkippedCount uint32 // the entries of other ranges that the page spans
	HasMore      bool
	Archives     []ArchiveName // those that have recently followed the journal
}

// IsLast reports whether the journal had no entry after those of p.
func (p *JournalPage) IsLast() bool { return !p.HasMore && len(p.Entries) < MaxJournalEntryCount }

// GetEnd returns the position that follows p.
func (p *JournalPage) GetEnd() JournalCursor {
	return JournalCursor{p.Start.JournalID, p.Start.Offset + uint64(len(p.Entries)) + uint64(p.SkippedCount)}
}

func (c *codec) codeFollowRequest(r *FollowRequest) {
	for index := range r.Ranges {
		c.codeUint64(&r.Ranges[index])
	}
	c.codeMicroseconds(&r.Lag)
}

func (c *codec) codeName(name *string) {
	if byteCount := c.codeCount(len(*name), 1, maxNameBytes); c.isDecoding {
		*name = string(c.consume(byteCount))
	} else {
		c.buffer = append(c.buffer, *name...)
	}
}

func (c *codec) codeSelectedJournalPage(page *JournalPage) {
	c.codeJournalPage(page)
	c.codeUint64(&page.UnixNano)
	c.codeUint32(&page.SkippedCount)
	c.codeBool(&page.HasMore)
	codeLength(c, &page.Archives, 4+4, MaxArchiveCount)
	for index := range page.Archives {
		c.codeName(&page.Archives[index].ID)
		c.codeName(&page.Archives[index].Site)
	}
}

func (c *codec) codeJournalCursor(cursor *JournalCursor) {
	c.codeUint64(&cursor.JournalID)
	c.codeUint64(&cursor.Offset)
}

func (c *codec) codeJournalPage(page *JournalPage) {
	c.codeJournalCursor(&page.Start)
	codeLength(c, &page.Entries, 1+8+len(RecordID{}), MaxJournalEntryCount)
	var input string // The decoded client IDs share it.
	if c.isDecoding {
		input = string(c.buffer)
	}
	for index := range page.Entries {
		entry := &page.Entries[index]
		codeEnum(c, &entry.Event, EventAnnouncement)
		c.codeUint64(&entry.UnixNano)
		if byteCount := c.codeCount(len(entry.ClientID), 1, maxNameBytes); c.isDecoding {
			offset := len(input) - len(c.buffer)
			entry.ClientID = input[offset : offset+len(c.consume(byteCount))]
		} else {
			c.buffer = append(c.buffer, entry.ClientID...)
		}
		c.codeArray(entry.Record[:])
		c.codeVersion(&entry.Version)
	}
}
