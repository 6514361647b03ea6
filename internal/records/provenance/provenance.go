// Package provenance encodes which import, restore or recovery a stored value comes from.
package provenance

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

// Provenance is what import and restore keep in a record's envelope, where clients do not see it.
// A client's conditional write preserves it, and a blind write erases all but its incomplete marks, coverage and ListTypes.
// Times are Unix microseconds.
type Provenance struct {
	Origin
	// DefaultWriteID stands in for the mark of each source that has none, or is 0. Restore sets it
	// to the backup's time: the value reflects no later import.
	DefaultWriteID int64
	// BackupPosition applies only while BackupTime is not 0.
	BackupPosition BackupPosition
	ListTypes      envelope.ListTypes // of a chart's Patient
	// HasNotationEdit means that a patch has replaced a number with an equal one, such as 0.50 with 0.5.
	HasNotationEdit bool
	// sequence is that of the record's version that Origin describes (see encodeSequence), or 0 in format 1.
	sequence        uint64
	marks           []mark // oldest first
	incompleteMarks []mark
	coverageMarks   []mark
}

// Origin describes one value. Any edit resets it; see resetOrigin.
type Origin struct {
	IsImported   bool  // only imports have written the value
	IsLegacyEdit bool  // a client wrote it, possibly over an import of release 0.1.0
	BackupTime   int64 // of the backup that the value was restored from, or 0
}

// mark names a source's last write that the value reflects.
type mark struct {
	SourceHash uint64
	WriteID    int64
}

// The encoding is a big-endian provenanceHeader, the sequence unless the format is 1, and then the marks.
type provenanceHeader struct {
	Format    uint8
	ValueHash uint64 // of the value that Origin describes
	Origin
	DefaultWriteID int64
}

const (
	firstProvenanceFormat = 1
	provenanceFormat      = 2
	sequenceBytes         = 8
	markBytes             = 16
	// MaxMarkCount is the number of sources whose writes a Provenance can record.
	MaxMarkCount = envelope.MaxProvenanceBytes/markBytes - 3 // the rest is shorter than three marks
)

// blindSequence encodes the sequence 0 of a blind choice of settle, because 0 means an unknown sequence.
const blindSequence = 1<<64 - 1

func encodeSequence(version wire.Version) uint64 { return cmp.Or(version.Sequence, blindSequence) }

// HashValue returns 0 for a tombstone. It is part of the stored format.
func HashValue(plaintext envelope.Plaintext) uint64 {
	if plaintext.Deleted {
		return 0
	}
	return xxh3.Hash(plaintext.Value)
}

// Decode returns the zero Provenance, as after a blind write, unless plaintext has one of a known format.
func Decode(plaintext envelope.Plaintext) Provenance {
	var header provenanceHeader
	plaintext.Provenance = TrimSourceVersion(plaintext.Provenance)
	headerBytes, err := binary.Decode(plaintext.Provenance, binary.BigEndian, &header)
	p, encodedMarks := Provenance{DefaultWriteID: header.DefaultWriteID}, plaintext.Provenance[headerBytes:]
	switch {
	case envelope.IsErased(plaintext.Provenance):
		encodedMarks = plaintext.Provenance[len(envelope.ErasedProvenance):]
		erased := Provenance{ListTypes: envelope.FindListTypes(encodedMarks), marks: decodeMarks(encodedMarks)}
		erased.extractLastingMarks()
		erased.marks = nil
		return erased
	case err == nil && header.Format == provenanceFormat && len(encodedMarks) >= sequenceBytes:
		p.sequence, encodedMarks = binary.BigEndian.Uint64(encodedMarks), encodedMarks[sequenceBytes:]
	case err != nil || header.Format != firstProvenanceFormat:
		return Provenance{Origin: Origin{IsLegacyEdit: string(plaintext.Provenance) == envelope.FirstFormatProvenance}}
	}
	p.ListTypes = envelope.FindListTypes(encodedMarks)
	p.marks = removeListTypeMarks(decodeMarks(encodedMarks))
	p.extractNotationEdit()
	if p.Origin = header.Origin; header.ValueHash != HashValue(plaintext) {
		p.resetOrigin()
	}
	p.extractPosition()
	p.extractLastingMarks()
	return p
}

func decodeMarks(encoded []byte) []mark {
	marks := make([]mark, len(encoded)/markBytes)
	_, _ = binary.Decode(encoded, binary.BigEndian, marks) // the length fits
	return marks
}

// resetOrigin applies a client's write. That of a mere copy of a value of release 0.1.0 is a legacy edit, like that of the value itself.
func (p *Provenance) resetOrigin() {
	p.Origin = Origin{IsLegacyEdit: p.IsLegacy() && !p.hasWriteID()}
}

func (p Provenance) hasWriteID() bool { return len(p.marks) > 0 || p.DefaultWriteID != 0 }

// ClearStaleOrigin returns plaintext, which has the given version, without its Origin if a client has
// written the record since. The hash of the value cannot show an edit that was retracted.
func ClearStaleOrigin(plaintext envelope.Plaintext, version wire.Version) envelope.Plaintext {
	p := Decode(plaintext)
	switch {
	case p.sequence != 0 && p.sequence != encodeSequence(version) && p.Origin != Origin{}:
		p.resetOrigin()
	case p.MayHideEdit(version):
		p.BackupTime = 0
	default:
		return plaintext
	}
	return p.AttachTo(plaintext)
}

// ClearBackupTime returns plaintext for a write that stores an earlier value again. That write follows the value's backup,
// which ClearStaleOrigin cannot see if a blind write has restarted the sequence.
func ClearBackupTime(plaintext envelope.Plaintext) envelope.Plaintext {
	p := Decode(plaintext)
	if p.BackupTime == 0 {
		return plaintext
	}
	p.BackupTime = 0
	return p.AttachTo(plaintext)
}

// Rebind returns the plaintext of a write with value and nextVersion that is no edit of current, which
// has the given version: its provenance means the same. isFirstFormat means that release 0.1.0 wrote current.
func Rebind(current envelope.Plaintext, version wire.Version, isFirstFormat bool, value []byte, nextVersion wire.Version) envelope.Plaintext {
	p, next := Decode(ClearStaleOrigin(current, version)), current
	if next.Value = value; isFirstFormat {
		p, next.Provenance = DeriveLegacy(version.Counter, version.UnixNano), []byte(envelope.FirstFormatProvenance)
	}
	isVersionBound := p.IsImported || p.BackupTime != 0 || p.hasWriteID()
	if !isVersionBound || Decode(current).MayHideEdit(version) {
		return next
	}
	p.sequence = encodeSequence(nextVersion)
	return p.AttachTo(next)
}

// MayHideEdit reports whether a client may have edited a restored value, which has the given version, and
// retracted the edit. Format 1 shows that a value is as restored only if it is the record's first.
func (p Provenance) MayHideEdit(version wire.Version) bool {
	return p.sequence == 0 && version.Sequence != 1 && p.BackupTime != 0
}

// IsLegacy reports whether release 0.1.0 wrote the value.
func (p Provenance) IsLegacy() bool { return p.IsLegacyEdit || p.IsImported && len(p.marks) == 0 }

// GetSequence returns the sequence of the last version that import, restore or settle wrote, or 0 if that is unknown.
func (p Provenance) GetSequence() uint64 {
	if p.sequence == blindSequence {
		return 0
	}
	return p.sequence
}

// AttachToSuccessor returns plaintext with p as its provenance, for a write that replaces base.
func (p Provenance) AttachToSuccessor(plaintext envelope.Plaintext, base wire.Version) envelope.Plaintext {
	p.sequence = base.NextSlot().Sequence
	return p.AttachTo(plaintext)
}

// AttachTo returns plaintext with p as its provenance.
func (p Provenance) AttachTo(plaintext envelope.Plaintext) envelope.Plaintext {
	header := provenanceHeader{provenanceFormat, HashValue(plaintext), p.Origin, p.DefaultWriteID}
	encoded, _ := binary.Append(nil, binary.BigEndian, header) // both types have a fixed size
	encoded = binary.BigEndian.AppendUint64(encoded, p.sequence)
	plaintext.Provenance, _ = binary.Append(encoded, binary.BigEndian, p.listEncodedMarks())
	return plaintext
}

// GetMark returns 0 if source has no mark.
func (p Provenance) GetMark(source string) (writeID int64) {
	for _, m := range p.marks {
		if m.SourceHash == xxh3.HashString(source) {
			return m.WriteID
		}
	}
	return 0
}

// HasMark reports whether source has a mark, which may be 0.
func (p Provenance) HasMark(source string) bool {
	return slices.ContainsFunc(p.marks, func(m mark) bool { return m.SourceHash == xxh3.HashString(source) })
}

// SetMark records writeID as the last write of source.
func (p *Provenance) SetMark(source string, writeID int64) {
	hash := xxh3.HashString(source)
	p.marks = append(slices.DeleteFunc(slices.Clone(p.marks), func(m mark) bool { return m.SourceHash == hash }), mark{hash, writeID})
	p.limitMarks()
}

func (p *Provenance) limitMarks() {
	otherCount := len(p.incompleteMarks) + len(p.listTypeMarks()) + len(p.listNotationEditMarks())
	// One mark suffices to show coverage, and a subset without its marks counts as unknown.
	for len(p.coverageMarks) > 1 && len(p.marks)+len(p.coverageMarks)+otherCount > MaxMarkCount {
		p.coverageMarks = p.coverageMarks[1:]
	}
	for len(p.marks) > 0 && len(p.marks)+len(p.coverageMarks)+otherCount > MaxMarkCount {
		p.marks, p.DefaultWriteID = p.marks[1:], 0 // the oldest source is left as after a blind write
	}
}

// legacyRestoreBase divides the time field of release 0.1.0's versions with counter 0. An import's
// is below it. That of a restored edit is legacyRestoreBase plus the backup's time in nanoseconds.
const legacyRestoreBase int64 = 1 << 62

// DeriveLegacy returns the provenance of a value that release 0.1.0 wrote with the given version.
func DeriveLegacy(counter uint64, unixNano int64) Provenance {
	switch {
	case counter > 0:
		return Provenance{Origin: Origin{IsLegacyEdit: true}}
	case unixNano >= legacyRestoreBase:
		return Provenance{Origin: Origin{IsLegacyEdit: true, BackupTime: (unixNano - legacyRestoreBase) / 1000}}
	}
	return Provenance{Origin: Origin{IsImported: true}}
}
