package datagram

import (
	"bytes"
	"cmp"
	"slices"
)

// These estimate the memory of a partial message beyond its payload.
const (
	partialOverheadBytes = 192
	sliceHeaderBytes     = 24
)

// partialKey includes the sender's keys, so that nobody can add a fragment to another sender's message.
type partialKey struct {
	sender    Keys
	id        MessageID
	contentID uint64
	count     uint8
}

type partialMessage struct {
	fragments                [][]byte
	receivedCount, byteCount int
	// These are of the first fragment that arrived. isMixed says that another one differs in either.
	capacity     int
	transmission uint8
	isMixed      bool
}

// Reassembler joins fragments in bounded memory. It keeps two generations of partial
// messages, and discards the older one when the newer one is full.
type Reassembler struct {
	// GenerationBytes is the size at which a generation is full.
	GenerationBytes int

	current, previous map[partialKey]*partialMessage
	addedBytes        int // since the last Rotate
}

// Rotate discards the partial messages that began before its previous call.
func (r *Reassembler) Rotate() { r.current, r.previous, r.addedBytes = nil, r.current, 0 }

// GetWholePayload returns the payload of a message that has no other fragment. It aliases f.
func (f *Fragment) GetWholePayload() (payload []byte, isWhole bool) { return f.data, f.Count == 1 }

// AddFragment returns the payload of the message that fragment completes. The payload may alias fragment.
func (r *Reassembler) AddFragment(sender Keys, id MessageID, fragment Fragment) (payload []byte, isComplete bool) {
	if payload, isWhole := fragment.GetWholePayload(); isWhole {
		return payload, true
	}
	if r.addedBytes >= r.GenerationBytes {
		r.Rotate()
	}
	key := partialKey{sender, id, fragment.contentID, fragment.Count}
	partial := r.getPartial(key, &fragment)
	if partial.fragments[fragment.Index] != nil || partial.byteCount+len(fragment.data) > MaxMessageBytes {
		return nil, false
	}
	partial.fragments[fragment.Index] = bytes.Clone(fragment.data)
	partial.isMixed = partial.isMixed || fragment.capacity != partial.capacity || fragment.Transmission != partial.transmission
	partial.byteCount += len(fragment.data)
	r.addedBytes += len(fragment.data)
	if partial.receivedCount++; partial.receivedCount < len(partial.fragments) {
		return nil, false
	}
	delete(r.current, key)
	delete(r.previous, key)
	// Each fragment authenticates the hash of the whole payload and its own position, but a retransmission with a longer
	// cookie has other boundaries. Only the fragments of one transmission are known to fit without a check of that hash.
	payload = slices.Concat(partial.fragments...)
	if partial.isMixed && computeContentID(id, payload) != fragment.contentID {
		return nil, false
	}
	return payload, true
}

func (r *Reassembler) getPartial(key partialKey, fragment *Fragment) *partialMessage {
	if partial := cmp.Or(r.current[key], r.previous[key]); partial != nil {
		return partial
	}
	if r.current == nil {
		r.current = map[partialKey]*partialMessage{}
	}
	partial := &partialMessage{fragments: make([][]byte, key.count), capacity: fragment.capacity, transmission: fragment.Transmission}
	r.current[key] = partial
	r.addedBytes += partialOverheadBytes + int(key.count)*sliceHeaderBytes
	return partial
}
