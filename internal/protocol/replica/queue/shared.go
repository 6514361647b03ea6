package queue

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// sharedTurn counts the plain writers of a record that have a shared promise and have not sent their Store yet.
// A Prepare waits for them. It would otherwise leave each of their versions on a part of the group.
type sharedTurn struct {
	record         wire.RecordID
	writerCount    int
	protectedUntil time.Duration
	// recentWriters has the tags of the last writers that were counted, the latest first.
	recentWriters [16]uint32
	// queryRate is a moving average of the Queries a second, as of lastQueryAt.
	queryRate   float64
	lastQueryAt time.Duration
}

// rateTimeConstant is that of sharedTurn.queryRate. It is short, so that the first writers of a burst already notice it.
const rateTimeConstant = 50 * time.Millisecond

// sharedTurns needs no allocation for an uncontended plain write. A collision only ends a protection early.
type sharedTurns [1024]sharedTurn

func (s *sharedTurns) getSlot(record wire.RecordID) *sharedTurn {
	return &s[binary.BigEndian.Uint64(record[len(record)-8:])%uint64(len(s))]
}

func (s *sharedTurns) isProtected(now time.Duration, record wire.RecordID) bool {
	slot := s.getSlot(record)
	return slot.record == record && slot.writerCount > 0 && now < slot.protectedUntil
}

func (s *sharedTurns) getQueryRate(now time.Duration, record wire.RecordID) float64 {
	slot := s.getSlot(record)
	if slot.record != record {
		return 0
	}
	return slot.queryRate * math.Exp(-float64(max(now-slot.lastQueryAt, 0))/float64(rateTimeConstant))
}

func (s *sharedTurns) addWriter(now time.Duration, record wire.RecordID, ticketID uint64, minTurn time.Duration) {
	slot := s.getSlot(record)
	if slot.record != record {
		*slot = sharedTurn{record: record}
	}
	if !s.isProtected(now, record) {
		slot.writerCount = 0
		clear(slot.recentWriters[:])
	}
	slot.queryRate = s.getQueryRate(now, record) + 1/rateTimeConstant.Seconds()
	slot.lastQueryAt = now
	if !slices.Contains(slot.recentWriters[:], getWriterTag(ticketID)) { // A call may send several Queries.
		slot.writerCount++
		copy(slot.recentWriters[1:], slot.recentWriters[:])
		slot.recentWriters[0] = getWriterTag(ticketID)
	}
	slot.protectedUntil = max(slot.protectedUntil, now+minTurn)
}

func (s *sharedTurns) removeWriter(record wire.RecordID) {
	if slot := s.getSlot(record); slot.record == record && slot.writerCount > 0 {
		slot.writerCount--
	}
}

// withdrawWriter follows any Ticket request. Its call has given up the shared ballot, and will send no Store in it.
func (s *sharedTurns) withdrawWriter(record wire.RecordID, ticketID uint64) {
	slot := s.getSlot(record)
	if index := slices.Index(slot.recentWriters[:], getWriterTag(ticketID)); slot.record == record && index >= 0 {
		slot.recentWriters[index] = 0
		s.removeWriter(record)
	}
}

// getWriterTag never returns 0, which is an empty entry of recentWriters.
func getWriterTag(ticketID uint64) uint32 { return uint32(ticketID) | 1<<31 }
