package wire

import (
	"encoding/binary"
	"time"
)

// The writers of a contended record wait in a queue that each member of its group keeps in memory
// (docs/conditional-writes.md).

// Limits of a Ticket request and its replies, which all fit in datagrams.
const (
	MaxAnnouncementBytes = 16 << 10 // one encrypted announcement
	MaxBatchCount        = 512      // the announcements in one reply
	// MaxCollectBytes bounds the announcements in one reply, with QueueItemOverheadBytes for each.
	MaxCollectBytes        = 60 << 10
	QueueItemOverheadBytes = 4
	// MaxSeriesCount bounds the versions that one turn stores; see Request.KeepsTurn.
	MaxSeriesCount = 8
	// MaxLease bounds TicketRequest.Lease and Request.MinTurn. A server shortens a longer one.
	MaxLease = 10 * time.Second
	// MaxTicketWindow bounds the Window of a Ticket request. A server shortens a longer one.
	MaxTicketWindow = 4 * time.Second
	// MaxRelease7TicketWindow is that limit in a server of release 0.7.0.
	MaxRelease7TicketWindow = time.Second
)

// TicketAction says what a Ticket request does.
type TicketAction uint8

// During the request's Window, a follow-up reports each change of the ticket's state.
const (
	TicketWait    TicketAction = iota // adds or renews the ticket, and ends its turn
	TicketCollect                     // adds or renews it; one reply in TicketHasTurn then has the announcements
	TicketRenew                       // extends the lease of an existing ticket
	TicketRelease                     // removes the ticket, and ends its turn
	// The remaining actions need a map that requires release 0.8.0.
	TicketJoin        // TicketWait, except that a full queue adds no ticket
	TicketCollectNext // TicketRenew; if the ticket has the turn, the reply has the announcements that are new to it
	TicketJoinLate    // TicketJoin for a call that has been delayed, which only a short queue admits
)

// MayBeRefused reports whether the reply may have the state TicketRefused.
func (a TicketAction) MayBeRefused() bool { return a == TicketJoin || a == TicketJoinLate }

// TicketRequest holds the arguments of a Ticket request, besides Request.TicketID and Request.Window.
type TicketRequest struct {
	Action TicketAction
	// Order is the record's position when the call met another writer.
	Order Position
	// UnixMicro is the servers' time at which the call took the ticket. It breaks ties, so that few tickets overtake one that is next.
	UnixMicro uint64
	// Lease is how long the ticket stays after the Window, or after the follow-up that ends the wait.
	Lease time.Duration
	// IsPlain marks a plain write, for which the server declines no other plain write's Query.
	IsPlain bool
	// A committed version finishes the ticket if its request table has RequestID, or if its
	// position is at least EndPosition. The zero value of either field never finishes it.
	RequestID   uint64
	EndPosition Position
	// Announcement, unless empty, lets the writer that has the turn execute the request. It is encrypted.
	Announcement []byte
	// PatchBytes, unless 0, is the approximate size of the announcement that the call sends in TicketInvited.
	PatchBytes uint32
	// BaseID, with the announcement of a patch, is the ValueID of the only value to which that may be applied.
	BaseID uint64
}

// ValueID returns the start of the digest of the value of v. Nobody can know it before that value is encrypted.
func (v Version) ValueID() uint64 { return binary.BigEndian.Uint64(v.Digest[:]) }

// TicketState is the state of a ticket on one server.
type TicketState uint8

// The states of a ticket.
const (
	TicketWaiting  TicketState = iota // behind other tickets, or behind the Commit that would finish it
	TicketInvited                     // waiting, and the next batch can include its patch if it is announced for the newest value
	TicketIsNext                      // the server would execute its Prepare now, or hold it until its turn
	TicketHasTurn                     // the server has executed its Prepare
	TicketRecorded                    // the request table of a committed version has its RequestID
	TicketPassed                      // a committed version has reached its EndPosition
	TicketRefused                     // the queue is full, so the request has added no ticket
)

// TicketReply holds the results of a Ticket request, in the reply and in each follow-up.
type TicketReply struct {
	State           TicketState
	HasAnnouncement bool // the server holds the ticket's announcement
	// Version is the newest version in TicketInvited, the ETag of the table's entry
	// in TicketRecorded, and the committed version in TicketPassed.
	Version       Version
	Outcome       uint32   // TicketRecorded: of the table's entry
	Announcements [][]byte // see TicketCollect; those of the other tickets, in order
}

func (c *codec) codeTicketRequest(r *Request) {
	ticket := getControl(c, &r.Ticket)
	c.codeMicroseconds(&r.Window)
	codeEnum(c, &ticket.Action, TicketJoinLate)
	for _, position := range []*Position{&ticket.Order, &ticket.EndPosition} {
		c.codeVarint(&position.Counter)
		c.codeVarint(&position.Sequence)
	}
	c.codeUint64(&ticket.UnixMicro)
	c.codeMicroseconds(&ticket.Lease)
	c.codeBool(&ticket.IsPlain)
	c.codeUint64(&ticket.RequestID)
	c.codeUint32(&ticket.PatchBytes)
	c.codeUint64(&ticket.BaseID)
	c.codeQueueItem(&ticket.Announcement)
}

func (c *codec) codeTicketReply(r *TicketReply) {
	codeEnum(c, &r.State, TicketRefused)
	c.codeBool(&r.HasAnnouncement)
	c.codeVersion(&r.Version)
	c.codeUint32(&r.Outcome)
	c.codeQueueItems(&r.Announcements, MaxBatchCount)
}

func (c *codec) codeQueueItems(items *[][]byte, maxCount int) {
	codeLength(c, items, QueueItemOverheadBytes, maxCount)
	for index := range *items {
		c.codeQueueItem(&(*items)[index])
	}
}

// codeQueueItem codes a byte string. The decoded string is a copy.
func (c *codec) codeQueueItem(item *[]byte) {
	codeLength(c, item, 1, MaxAnnouncementBytes)
	c.codeArray(*item)
}
