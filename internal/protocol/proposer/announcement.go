package proposer

import (
	"encoding/binary"
	"time"

	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// maxAnnouncementAge bounds how long after its caller has given up a replayed announcement can be taken up.
	maxAnnouncementAge = time.Minute
	// maxAnnouncedPatchBytes leaves room for an announcement's header and envelope.
	maxAnnouncedPatchBytes = wire.MaxAnnouncementBytes - 512
	// announcementOverheadBytes is about the size of those two.
	announcementOverheadBytes = 128
)

// AnnouncementVersion is the version for which announcements are encrypted. No value has it,
// so neither can pass for the other.
var AnnouncementVersion = wire.Version{UnixNano: -2}

// announcementKind is the first byte of an announcement before its encryption. Another layout needs another kind.
type announcementKind uint8

const (
	// kindPatch lets the writer of another patch apply this one.
	kindPatch announcementKind = 1
	// kindReplaceable lets another unconditional write record this one as replaced. It has no value,
	// because a value that another writer stored later could erase the edits made meanwhile.
	kindReplaceable announcementKind = 2
)

// announcement lets the writer that has the turn decide a waiting request.
// Its encoding is announcementHeader, big-endian, and then the patch.
type announcement struct {
	announcementHeader
	patch []byte
}

type announcementHeader struct {
	Kind       announcementKind
	ID         uint64
	Anchor     wire.Position // at or below the position of every entry that the announcement can cause
	Generation uint64
	UnixNano   int64 // when the call took its ticket
	// BaseID is the ValueID of the only value to which a patch may be applied. The call has seen that ID before it gave
	// up, so the value is from no write that began later, and the patch of a failed call never follows such a write.
	BaseID uint64
	// HasCopies means that another call may have recorded the request below Anchor.
	HasCopies bool
}

func (a *announcement) encode() []byte {
	encoded, _ := binary.Append(nil, binary.BigEndian, a.announcementHeader) // It fails only for a type of variable size.
	return append(encoded, a.patch...)
}

func decodeAnnouncement(encoded []byte) (a announcement, isValid bool) {
	headerBytes, err := binary.Decode(encoded, binary.BigEndian, &a.announcementHeader)
	a.patch = encoded[headerBytes:]
	return a, err == nil
}

// isUndecidedIn reports whether table proves that no version up to its own has an entry for the request.
//
// An applied request has an entry above its anchor. A refused one may have an entry at the anchor
// itself, because a refusal keeps the ETag. Its caller was then told that it never takes effect.
func (a *announcement) isUndecidedIn(table *requesttable.Table, now time.Time) bool {
	_, isRecorded := table.FindEntry(a.ID)
	mayBeEvicted := a.Anchor.Less(table.Horizon) || (a.Kind == kindPatch && !table.RefusalHorizon.Less(a.Anchor))
	if _, isEvicted := table.Evicted.FindOutcome(a.ID, now); isEvicted && a.HasCopies {
		return false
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
func (r *Request) countPatchBytes() uint32 {
	if !r.canJoinBatch() || r.IsUnconditional || len(r.Patch) > maxAnnouncedPatchBytes {
		return 0
	}
	return uint32(len(r.Patch) + announcementOverheadBytes)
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
		Generation: c.generation, UnixNano: c.ticket.takenAt.UnixNano(), BaseID: baseID,
	}}
	sealed, err := c.request.Batcher.SealAnnouncement(own.encode())
	if err != nil {
		return changeError{err}
	}
	c.announcement = sealed
	c.isDelegated = true
	return nil
}
