package provenance

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/records/envelope"
)

// The sources whose resources a list lacks are encoded as marks, which every release preserves. Each has the bytes of
// envelope.IncompleteTag as its SourceHash, so that a reader finds it without decoding, and the source's hash as its WriteID.
var incompleteSourceHash = binary.BigEndian.Uint64([]byte(envelope.IncompleteTag))

// RestoreOwner is no valid name of a source. It owns the mark of a list whose person a restore could not prove,
// if no import can complete that list.
const RestoreOwner = "\xferestore"

func newIncompleteMark(source string) mark {
	return mark{SourceHash: incompleteSourceHash, WriteID: int64(xxh3.HashString(source))}
}

// IsIncomplete reports whether the list lacks resources of source.
func (p Provenance) IsIncomplete(source string) bool {
	return slices.Contains(p.incompleteMarks, newIncompleteMark(source))
}

// OwnerHash identifies the owner of an incomplete mark.
type OwnerHash int64

// HashOwner returns the element of ListIncompleteOwners for owner.
func HashOwner(owner string) OwnerHash { return OwnerHash(newIncompleteMark(owner).WriteID) }

// ListIncompleteOwners returns the owner of each incomplete mark.
func (p Provenance) ListIncompleteOwners() (owners []OwnerHash) {
	for _, next := range p.incompleteMarks {
		owners = append(owners, OwnerHash(next.WriteID))
	}
	return owners
}

// SetIncomplete records whether the list lacks resources of source.
func (p *Provenance) SetIncomplete(source string, isIncomplete bool) {
	own := newIncompleteMark(source)
	p.incompleteMarks = slices.DeleteFunc(slices.Clone(p.incompleteMarks), func(other mark) bool { return other == own })
	if isIncomplete {
		p.incompleteMarks = append(p.incompleteMarks, own)
		p.limitMarks()
	}
}

// AddIncompleteMarks adds the incomplete marks of other that p lacks, and reports whether there were any.
func (p *Provenance) AddIncompleteMarks(other Provenance) (isChanged bool) {
	for _, next := range other.incompleteMarks {
		if !slices.Contains(p.incompleteMarks, next) {
			p.incompleteMarks = append(slices.Clip(p.incompleteMarks), next)
			p.limitMarks()
			isChanged = true
		}
	}
	return isChanged
}

// InheritMarks returns earlier, which replaces a later version with the provenance base, with the incomplete marks
// and the ListTypes of base. Only import may remove those.
func InheritMarks(earlier envelope.Plaintext, base Provenance) envelope.Plaintext {
	p := Decode(earlier)
	lacksTypes := p.ListTypes.Merge(base.ListTypes) != p.ListTypes
	if lacksMarks := p.AddIncompleteMarks(base); !lacksMarks && !lacksTypes {
		return earlier
	}
	p.AddListTypes(base.ListTypes)
	next := p.AttachTo(earlier)
	if len(earlier.Provenance) == 0 || envelope.IsErased(earlier.Provenance) {
		next.Provenance = envelope.EraseProvenance(next.Provenance)
	}
	return next
}

// extractLastingMarks moves the decoded marks that outlast a blind write to p.incompleteMarks and p.coverageMarks.
func (p *Provenance) extractLastingMarks() {
	p.marks = slices.DeleteFunc(p.marks, func(m mark) bool {
		switch m.SourceHash {
		case incompleteSourceHash:
			p.incompleteMarks = append(p.incompleteMarks, m)
		case coverageSourceHash:
			p.coverageMarks = append(p.coverageMarks, m)
		default:
			return false
		}
		return true
	})
}
