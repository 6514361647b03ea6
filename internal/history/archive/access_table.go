package archive

import (
	"hash/maphash"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/prefetch"
)

// This file has the hash table of the recent accesses. It has millions, and each of a read's ten reports looks one up.
// Unlike a map, it lets a caller prefetch the slots of a whole page; see journal/divided-archive.md.

const (
	minAccessSlotCount = 1 << 6
	// accessTimeUnit is the resolution of the time of a confirmation, which is rounded down.
	accessTimeUnit = 100 * time.Millisecond
)

// accessSeeds are secret, so nobody can construct two accesses with one accessKey.
var accessSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// accessKey is a hash of the event, the record and the client. Among ten million, a collision has a probability of 2^-50.
type accessKey struct {
	tag      uint64
	position uint32 // selects the first slot
}

func newAccessKey(entry *wire.JournalEntry) accessKey {
	text := append(append(append(make([]byte, 0, 64), byte(entry.Event)), entry.Record[:]...), entry.ClientID...)
	return accessKey{maphash.Bytes(accessSeeds[0], text), uint32(maphash.Bytes(accessSeeds[1], text))}
}

// accessState is 0 in a free slot. Otherwise its lowest bits are an accessPhase, and the others that phase's argument.
type accessState uint32

type accessPhase uint32

const (
	accessOpen      accessPhase = iota + 1 // with an index in accessTally.open
	accessConfirmed                        // with the time in accessTimeUnit, modulo 2^30
	accessClosed                           // It has expired without a confirmation.

	accessPhaseBits = 2
)

func newAccessState(phase accessPhase, argument uint32) accessState {
	return accessState(argument<<accessPhaseBits | uint32(phase))
}

func newConfirmedState(now time.Time) accessState {
	return newAccessState(accessConfirmed, uint32(now.UnixNano()/int64(accessTimeUnit)))
}

func (s accessState) getPhase() accessPhase { return accessPhase(s & (1<<accessPhaseBits - 1)) }

func (s accessState) getOpenIndex() int { return int(s >> accessPhaseBits) }

// isConfirmedWithin takes the result of newConfirmedState for the present.
func (s accessState) isConfirmedWithin(period time.Duration, present accessState) bool {
	age := time.Duration(int32(present-s)>>accessPhaseBits) * accessTimeUnit
	return s.getPhase() == accessConfirmed && age.Abs() < period
}

// accessSlot repeats the fields of accessKey, whose padding would make it larger.
type accessSlot struct {
	tag      uint64
	position uint32
	state    accessState
}

// accessTable uses linear probing, and frees slots only in rebuild.
type accessTable struct {
	slots     []accessSlot
	usedCount int
}

// getFirstIndex ascends with position, so rebuild writes its slots nearly in order.
func (t *accessTable) getFirstIndex(position uint32) int {
	return int(uint64(position) * uint64(len(t.slots)) >> 32)
}

func (t *accessTable) prefetchSlot(key accessKey) {
	prefetch.LoadValue(&t.slots[t.getFirstIndex(key.position)])
}

// findSlot returns the slot of key, or the free one that setState may give it.
func (t *accessTable) findSlot(key accessKey) *accessSlot {
	for index := t.getFirstIndex(key.position); ; index++ {
		if index == len(t.slots) {
			index = 0
		}
		if slot := &t.slots[index]; slot.state == 0 || (slot.tag == key.tag && slot.position == key.position) {
			return slot
		}
	}
}

// setState takes the result of findSlot for key.
func (t *accessTable) setState(slot *accessSlot, key accessKey, state accessState) {
	if slot.state == 0 {
		t.usedCount++
	}
	*slot = accessSlot{key.tag, key.position, state}
}

func (t *accessTable) isFull() bool { return t.usedCount >= len(t.slots)*2/3 }

// rebuild leaves a third of the slots in use.
func (t *accessTable) rebuild(isKept func(accessState) bool) {
	keptCount := 0
	for index := range t.slots {
		if slot := &t.slots[index]; slot.state != 0 && isKept(slot.state) {
			keptCount++
		} else {
			slot.state = 0
		}
	}
	previous := t.slots
	*t = accessTable{slots: make([]accessSlot, max(3*keptCount, minAccessSlotCount)), usedCount: keptCount}
	for _, slot := range previous {
		if slot.state != 0 {
			*t.findSlot(accessKey{slot.tag, slot.position}) = slot
		}
	}
}
