package provenance

import (
	"slices"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/records/envelope"
)

// missingEntriesSource is no valid name of a source. Every release preserves its mark, and a blind write erases it.
const missingEntriesSource = "\xfemissing-entries"

// HasMissingEntries reports whether import has replaced a missing list with one that lacks resources of a source.
func (p Provenance) HasMissingEntries() bool { return p.HasMark(missingEntriesSource) }

// SetMissingEntries sets the result of HasMissingEntries.
func (p *Provenance) SetMissingEntries(isMissing bool) {
	if isMissing {
		p.SetMark(missingEntriesSource, 0)
		return
	}
	isFlag := func(m mark) bool { return m.SourceHash == xxh3.HashString(missingEntriesSource) }
	p.marks = slices.DeleteFunc(slices.Clone(p.marks), isFlag)
}

// HasImportedWrite reports whether the value descends from a merge of a source.
func (p Provenance) HasImportedWrite() bool {
	return slices.ContainsFunc(p.marks, func(m mark) bool { return m.WriteID != 0 && m.SourceHash != xxh3.HashString(envelope.ErasedProvenance) })
}
