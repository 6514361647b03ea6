package conditional

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// rangeSlotCount is the number of slots in which other writers may apply an announced patch. A slot has at most
	// two entries, so the log keeps the whole range until it ends, and for at least 63 further slots.
	rangeSlotCount = 64
	// maxAnnouncementAge bounds how long after its caller has given up a replayed patch can take effect.
	maxAnnouncementAge = time.Minute
	// batchID stands in a tag for the patches that a receipt names.
	batchID = 0
)

// messageKind is the first byte of a message before its encryption. Another layout needs another kind.
type messageKind uint8

const (
	kindAnnouncement      messageKind = iota + 1
	kindProposedReceipt               // its version may never be decided
	kindFinalReceipt                  // its version is decided, and the record is stable at or above it
	kindLaterAnnouncement             // of a generation above 0
)

// announcement lets any writer apply a patch. Its encoding is packedAnnouncementHeader, big-endian,
// the record's generation unless that is 0, and the patch.
type announcement struct {
	announcementHeader
	generation uint64
	patch      []byte
}

type announcementHeader struct {
	Kind      messageKind
	ID        uint64
	UnixNano  int64
	FirstSlot wire.Version
}

// receipt has the outcomes of one proposed value's patches. Its encoding is packedReceiptHeader and each patchOutcome.
type receipt struct {
	receiptHeader
	outcomes []patchOutcome
}

type receiptHeader struct {
	Kind    messageKind
	Version wire.Version
}

type packedAnnouncementHeader struct {
	Kind      messageKind
	ID        uint64
	UnixNano  int64
	FirstSlot wire.PackedETag
}

type packedReceiptHeader struct {
	Kind    messageKind
	Version wire.PackedETag
}

type patchOutcome struct {
	ID      uint64
	Refusal uint16
}

func encodeMessage(header, body any) []byte {
	// The encoder fails only for a type of variable size.
	encoded, _ := binary.Append(nil, binary.BigEndian, header)
	encoded, _ = binary.Append(encoded, binary.BigEndian, body)
	return encoded
}

func (a announcement) encode() []byte {
	header := packedAnnouncementHeader{a.Kind, a.ID, a.UnixNano, a.FirstSlot.PackETag()}
	if a.generation == 0 {
		return encodeMessage(header, a.patch)
	}
	header.Kind = kindLaterAnnouncement
	return append(encodeMessage(header, a.generation), a.patch...)
}

func (r receipt) encode() []byte {
	return encodeMessage(packedReceiptHeader{r.Kind, r.Version.PackETag()}, r.outcomes)
}

func decodeAnnouncement(encoded []byte) (a announcement, isValid bool) {
	var header packedAnnouncementHeader
	headerBytes, err := binary.Decode(encoded, binary.BigEndian, &header)
	a.announcementHeader = announcementHeader{header.Kind, header.ID, header.UnixNano, header.FirstSlot.Unpack()}
	a.patch = encoded[headerBytes:]
	if err == nil && a.Kind == kindLaterAnnouncement {
		generationBytes, err := binary.Decode(a.patch, binary.BigEndian, &a.generation)
		a.patch = a.patch[generationBytes:]
		return a, err == nil
	}
	return a, err == nil && a.Kind == kindAnnouncement
}

func decodeReceipt(encoded []byte) (r receipt, isValid bool) {
	var header packedReceiptHeader
	headerBytes, err := binary.Decode(encoded, binary.BigEndian, &header)
	r.receiptHeader = receiptHeader{header.Kind, header.Version.Unpack()}
	if err != nil || r.Kind != kindProposedReceipt && r.Kind != kindFinalReceipt {
		return r, false
	}
	r.outcomes = make([]patchOutcome, (len(encoded)-headerBytes)/binary.Size(patchOutcome{}))
	_, err = binary.Decode(encoded[headerBytes:], binary.BigEndian, r.outcomes)
	return r, err == nil
}

// findResult returns nil unless the receipt names the patch id.
func (r receipt) findResult(id uint64) *PatchResult {
	index := slices.IndexFunc(r.outcomes, func(o patchOutcome) bool { return o.ID == id })
	if index < 0 {
		return nil
	}
	return &PatchResult{Version: r.Version, Refusal: r.outcomes[index].Refusal}
}

// getEnd returns the first slot after the range.
func (a *announcement) getEnd() wire.Version { return addSlots(a.FirstSlot, rangeSlotCount) }

// hasEndedBefore reports whether the whole range is below slot.
func (a *announcement) hasEndedBefore(slot wire.Version) bool { return !slot.Less(a.getEnd()) }

// isValidIn reports whether another writer may apply the patch in slot, at the time now.
func (a *announcement) isValidIn(slot wire.Version, now time.Time) bool {
	isInRange := !slot.Less(a.FirstSlot) && slot.Less(a.getEnd())
	return isInRange && now.Sub(time.Unix(0, a.UnixNano)).Abs() <= maxAnnouncementAge
}

func addSlots(slot wire.Version, count uint64) wire.Version {
	slot.Sequence += count
	return slot
}

// getChainEnd returns a slot that is above all that the chain of slot uses, and below every later chain.
func getChainEnd(slot wire.Version) wire.Version {
	slot.Sequence = math.MaxUint64
	return slot
}

// getTag returns the log entry which says that the next one, the winner of slot, decides announced patches: the
// patch id alone or, for batchID, those in the winner's receipt. To a client of release 0.2.0 a tag is one more
// winner, which it carries forward. A tag is a sum, so that one subtraction recognizes it and yields its slot.
func getTag(slot wire.Version, id uint64) (tag proposalID) {
	binary.BigEndian.PutUint64(tag[:], hashChain(slot)+id+slot.Sequence)
	return tag
}

func hashChain(slot wire.Version) uint64 {
	var encoded []byte
	for _, number := range []uint64{slot.Counter, uint64(slot.UnixNano), slot.Origin} {
		encoded = binary.BigEndian.AppendUint64(encoded, number)
	}
	digest := sha256.Sum256(encoded)
	return binary.BigEndian.Uint64(digest[:])
}

// taggedWinner identifies a proposed value by its slot and its entry.
type taggedWinner struct {
	slot wire.Version
	id   proposalID
}

// listTagged returns the winners that have the tag of id, in the slots from first to before end.
// end is in the chain of first, or above it.
func (l winnerLog) listTagged(id uint64, first, end wire.Version) (tagged []taggedWinner) {
	firstTag := hashChain(first) + id + first.Sequence
	for index := 0; index+1 < len(l.winners); index++ {
		offset := binary.BigEndian.Uint64(l.winners[index][:]) - firstTag
		if slot := addSlots(first, offset); offset <= rangeSlotCount && slot.Less(end) {
			tagged = append(tagged, taggedWinner{slot, l.winners[index+1]})
		}
	}
	return tagged
}

// hasEntriesSince reports whether l still has every entry that it ever had of slot and later slots.
// anchor is zero, or an entry of an earlier slot.
func (l winnerLog) hasEntriesSince(slot wire.Version, anchor proposalID) bool {
	// The entries of 127 slots fit in a log. A chain fence empties the log, and skips far more slots than that.
	isRecent := len(l.winners) > 0 && l.slot.Less(addSlots(slot, maxWinnerCount/2))
	return slot.Counter >= l.fenceCounter && (l.droppedCount == 0 || isRecent || slices.Contains(l.winners, anchor) || l.hasBoundaryBefore(slot))
}
