package proposer

import (
	"encoding/binary"
	"slices"
	"time"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// maxAnnouncementAge bounds how long after its caller has given up a replayed announcement can be taken up.
	maxAnnouncementAge = time.Minute
	// maxAnnouncedPatchBytes leaves room for an announcement's header, readings and envelope.
	maxAnnouncedPatchBytes = wire.MaxAnnouncementBytes - 512 - readingBytes*quorum.MaxGroupSize
	// announcementOverheadBytes is about the size of the header and the envelope.
	announcementOverheadBytes = 144
	readingBytes              = 8
)

// AnnouncementVersion is the version for which announcements are encrypted. No value has it,
// so neither can pass for the other.
var AnnouncementVersion = wire.Version{UnixNano: -2}

// announcementKind is the first byte of an announcement before its encryption. Another layout needs another kind.
// The kinds 1 and 2 had no readings and no alias, and no writer takes them up.
type announcementKind uint8

const (
	// kindPatch lets the writer of another patch apply this one.
	kindPatch announcementKind = 3
	// kindReplaceable lets another unconditional write record this one as replaced. It has no value,
	// because a value that another writer stored later could erase the edits made meanwhile.
	kindReplaceable announcementKind = 4
	// absentSerialFlag is added to an encoded kind if absentSerial follows the header. Only records with chunks need it.
	absentSerialFlag announcementKind = 0x80
)

// announcement lets the writer that has the turn decide a waiting request.
// Its encoding is announcementHeader, the lifetime's duration, the count of its readings in one byte,
// those readings, and the patch. Numbers are big-endian.
type announcement struct {
	announcementHeader
	patch        []byte
	lifetime     lifetime // of a patch
	absentSerial uint64   // that of the call
}

type announcementHeader struct {
	Kind       announcementKind
	ID         uint64
	AliasID    uint64        // see Request.AliasIDs; 0 if there is none
	Anchor     wire.Position // at or below the position of every entry that the announcement can cause
	Generation uint64
	UnixNano   int64 // the members' time at the call's first Prepare
	// BaseID is the ValueID of the only value to which a patch may be applied. The call has seen that ID before it gave
	// up, so the value is from no write that began later, and the patch of a failed call never follows such a write.
	BaseID uint64
	// HasCopies means that another call may have recorded the request below Anchor.
	HasCopies bool
}

func (a *announcement) encode() (encoded []byte) {
	readings := a.lifetime.startMicros
	header, optional := a.announcementHeader, []uint64{}
	if a.absentSerial != 0 {
		header.Kind |= absentSerialFlag
		optional = append(optional, a.absentSerial)
	}
	for _, field := range []any{header, optional, a.lifetime.minDuration, uint8(len(readings)), readings} {
		encoded, _ = binary.Append(encoded, binary.BigEndian, field) // It fails only for a type of variable size.
	}
	return append(encoded, a.patch...)
}

func decodeAnnouncement(encoded []byte) (a announcement, isValid bool) {
	decodeField := func(field any) bool {
		fieldBytes, err := binary.Decode(encoded, binary.BigEndian, field)
		encoded = encoded[fieldBytes:]
		return err == nil
	}
	var readingCount uint8
	if !decodeField(&a.announcementHeader) || (a.Kind&absentSerialFlag != 0 && !decodeField(&a.absentSerial)) {
		return a, false
	}
	a.Kind &^= absentSerialFlag
	if !decodeField(&a.lifetime.minDuration) || !decodeField(&readingCount) {
		return a, false
	}
	a.lifetime.startMicros = make([]uint64, readingCount)
	isValid = decodeField(a.lifetime.startMicros)
	a.patch = encoded
	return a, isValid
}

func (a *announcement) listIDs() []uint64 {
	if a.AliasID == 0 {
		return []uint64{a.ID}
	}
	return []uint64{a.ID, a.AliasID}
}

// isUndecidedIn reports whether table proves that no version up to its own has an entry for the request.
//
// An applied request has an entry above its anchor. A refused one may have an entry at the anchor
// itself, because a refusal keeps the ETag. Its caller was then told that it never takes effect.
// A request that has copies needs no anchor, because the table retains its ID for longer than an announcement is valid.
// If table has chunks, such a request counts as undecided only after searchChunksFor.
func (a *announcement) isUndecidedIn(table *requesttable.Table, now time.Time) bool {
	isRecent := now.Sub(time.Unix(0, a.UnixNano)).Abs() <= maxAnnouncementAge
	return isRecent && !slices.ContainsFunc(a.listIDs(), func(id uint64) bool { return !a.isIDUndecidedIn(id, table) })
}

func (a *announcement) isIDUndecidedIn(id uint64, table *requesttable.Table) bool {
	_, isRecorded := table.FindEntry(id)
	mayBeEvicted := a.Anchor.Less(table.Horizon) || (a.Kind == kindPatch && !table.RefusalHorizon.Less(a.Anchor))
	if a.HasCopies {
		mayBeEvicted = table.FindRetainedRequest(id) != nil
	}
	return !isRecorded && !mayBeEvicted
}

func (r *Request) selectAnnouncementKind() announcementKind {
	if r.IsUnconditional {
		return kindReplaceable
	}
	return kindPatch
}

// countPatchBytes returns the argument for wire.TicketRequest.PatchBytes.
func (c *call) countPatchBytes() uint32 {
	r := &c.request
	if !r.canJoinBatch() || r.IsUnconditional || len(r.Patch) > maxAnnouncedPatchBytes {
		return 0
	}
	return uint32(len(r.Patch) + announcementOverheadBytes + readingBytes*len(c.start.readings))
}

// announceReplaceable does nothing unless the request is unconditional and has an ID. A plain write needs no entry.
func (c *call) announceReplaceable() error {
	if !c.request.canJoinBatch() || !c.request.IsUnconditional || c.request.isPlain() {
		return nil
	}
	// A correct member has committed a version at or above this position, so every later base is too.
	c.lowerAnchor(c.ticket.committed)
	return c.sealAnnouncement(0)
}

// announcePatch lets other writers apply the patch to the value of base.
func (c *call) announcePatch(base wire.Version) error {
	c.lowerAnchor(base.Position())
	c.announcedBaseIDs = append(c.announcedBaseIDs, base.ValueID())
	return c.sealAnnouncement(base.ValueID())
}

func (c *call) sealAnnouncement(baseID uint64) error {
	if err := c.checkGuard(); err != nil {
		return err
	}
	own := announcement{patch: c.request.Patch, announcementHeader: announcementHeader{
		Kind: c.request.selectAnnouncementKind(), ID: c.id, Anchor: *c.anchor, HasCopies: !c.request.isAnchored(),
		Generation: c.generation, UnixNano: c.start.votedTime.UnixNano(), BaseID: baseID,
	}}
	own.absentSerial = c.absentSerial
	if len(c.request.AliasIDs) > 0 {
		own.AliasID = c.request.AliasIDs[0]
	}
	if own.Kind == kindPatch {
		own.lifetime = c.measureLifetime()
	}
	sealed, err := c.request.Batcher.SealAnnouncement(own.encode())
	if err != nil {
		return changeError{err}
	}
	c.announcement = sealed
	c.isDelegated = true
	return nil
}
