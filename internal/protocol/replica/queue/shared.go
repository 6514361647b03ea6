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

func (s *sharedTurns) addWriter(now time.Duration, record wire.RecordID, minTurn time.Duration) {
	slot := s.getSlot(record)
	if !s.isProtected(now, record) {
		*slot = sharedTurn{record: record}
	}
	slot.writerCount++
	slot.protectedUntil = max(slot.protectedUntil, now+minTurn)
}

func (s *sharedTurns) removeWriter(record wire.RecordID) {
	if slot := s.getSlot(record); slot.record == record && slot.writerCount > 0 {
		slot.writerCount--
	}
}
