package queue

import (
	"encoding/binary"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

// sharedTurn counts the plain writers of a record that have a shared promise and have not sent their Store yet.
// A Prepare waits for them. It would otherwise leave each of their versions on a part of the group.
type sharedTurn struct {
	record         wire.RecordID
	writerCount    int
	protectedUntil time.Duration
	// contendedUntil is protectedUntil as of the last Query that overlapped another plain write.
	contendedUntil time.Duration
}

// sharedTurns needs no allocation for an uncontended plain write. A collision only ends a protection early.
type sharedTurns [1024]sharedTurn

func (s *sharedTurns) getSlot(record wire.RecordID) *sharedTurn {
	return &s[binary.BigEndian.Uint64(record[len(record)-8:])%uint64(len(s))]
}

func (s *sharedTurns) isProtected(now time.Duration, record wire.RecordID) bool {
	slot := s.getSlot(record)
	return slot.record == record && slot.writerCount > 0 && now < slot.protectedUntil
}

// isContended reports whether plain writes have recently overlapped. The gaps between them then differ from member
// to member, and a member that promised a ballot in such a gap would refuse the plain writes that the others admit.
func (s *sharedTurns) isContended(now time.Duration, record wire.RecordID) bool {
	slot := s.getSlot(record)
	return slot.record == record && now < slot.contendedUntil
}

func (s *sharedTurns) addWriter(now time.Duration, record wire.RecordID, minTurn time.Duration) {
	slot := s.getSlot(record)
	switch {
	case slot.record != record:
		*slot = sharedTurn{record: record}
	case s.isProtected(now, record):
		slot.contendedUntil = now + minTurn
	default:
		slot.writerCount = 0
	}
	slot.writerCount++
	slot.protectedUntil = max(slot.protectedUntil, now+minTurn)
}

func (s *sharedTurns) removeWriter(record wire.RecordID) {
	if slot := s.getSlot(record); slot.record == record && slot.writerCount > 0 {
		slot.writerCount--
	}
}
