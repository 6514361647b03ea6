// Package proposer writes a record by Paxos on the record itself (docs/conditional-writes.md).
//
// The logic is sequential code on the caller's goroutine. It reaches the outside world only through an
// Environment, so the deterministic simulator runs the same code as the client.
package proposer

import (
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Environment supplies the register operations, time and randomness for one call, and enforces its deadline.
type Environment interface {
	Read(record wire.RecordID, options register.ReadOptions) (register.ReadResult, error)
	Prepare(record wire.RecordID, options register.PrepareOptions) (register.PrepareResult, error)
	// Store returns an error that wraps register.ErrUnavailable only if nothing was sent.
	Store(record wire.RecordID, options register.StoreOptions) (register.StoreResult, error)
	// SendTicket sends a Ticket or SearchChunks request to each member of its record's group, even after the call's deadline.
	SendTicket(request *wire.Request) TicketAnswers
	// RepeatTicket sends request count times in the background, each time after interval. None is sent once stop has returned.
	RepeatTicket(request *wire.Request, interval time.Duration, count int) (stop func())
	// RequiresRelease8 is that of the current cluster map.
	RequiresRelease8() bool
	// Sleep returns an error if the call is canceled, or reaches its deadline, within duration.
	Sleep(duration time.Duration) error
	// Now returns the wall-clock time. It orders concurrent plain writes, and measures durations.
	Now() time.Time
	// Random returns a uniformly distributed number.
	Random() uint64
}

// TicketAnswers receives the members' answers to one Ticket request.
type TicketAnswers interface {
	// Thresholds and Generation are those of the record under the map that the request names.
	Thresholds() quorum.Thresholds
	Generation() uint64
	// Receive passes the answers to handle, in order of arrival, until handle returns true or timeout has passed.
	// It returns an error if the call is canceled, or reaches its deadline, before that.
	Receive(timeout time.Duration, handle func(*TicketAnswer) (isDone bool)) (isDone bool, err error)
}

// TicketAnswer is a member's reply to a Ticket request, or one of its follow-ups.
type TicketAnswer struct {
	Member     int               // the index in the group
	Reply      *wire.TicketReply // nil if the request has failed or was refused
	IsFollowUp bool
	Chunks     *wire.ChunkAnswer // replaces Reply for a SearchChunks request
}

// NewTicketAnswer converts a message of member. reply is nil if the request has failed.
func NewTicketAnswer(member int, reply *wire.Reply) *TicketAnswer {
	if reply == nil || reply.Status != wire.StatusOK {
		return &TicketAnswer{Member: member}
	}
	return &TicketAnswer{Member: member, Reply: reply.Ticket, IsFollowUp: reply.Kind == wire.KindFollowUp, Chunks: reply.Chunks}
}
