package wire

// MaxJournalEntryCount bounds the entries in one reply to a ReadJournal.
const MaxJournalEntryCount = 4096

// maxClientIDBytes exceeds the length of every certificate's ID.
const maxClientIDBytes = 255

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
	UnixNano uint64 // on the server's clock; 0 without a Version
	ClientID string // of the sender's certificate; empty for EventCopy and EventCommit
	Record   RecordID
	Version  Version
}

// JournalPage is the reply to a ReadJournal.
type JournalPage struct {
	// Start is the position of the first entry. It differs from the requested one if entries were lost.
	Start   JournalCursor
	Entries []JournalEntry
}

// IsLast reports whether the journal had no entry after those of p.
func (p *JournalPage) IsLast() bool { return len(p.Entries) < MaxJournalEntryCount }

func (c *codec) codeJournalCursor(cursor *JournalCursor) {
	c.codeUint64(&cursor.JournalID)
	c.codeUint64(&cursor.Offset)
}

func (c *codec) codeJournalPage(page *JournalPage) {
	c.codeJournalCursor(&page.Start)
	codeLength(c, &page.Entries, 1+8+len(RecordID{}), MaxJournalEntryCount)
	for index := range page.Entries {
		entry := &page.Entries[index]
		codeEnum(c, &entry.Event, EventAnnouncement)
		c.codeUint64(&entry.UnixNano)
		if byteCount := c.codeCount(len(entry.ClientID), 1, maxClientIDBytes); c.isDecoding {
			entry.ClientID = string(c.consume(byteCount))
		} else {
			c.buffer = append(c.buffer, entry.ClientID...)
		}
		c.codeArray(entry.Record[:])
		c.codeVersion(&entry.Version)
	}
}
