package merge

import (
	"maps"
	"math"
	"slices"

	"pickett.example/maskstore/internal/admin/bulk/fhir"
)

// Ledger is what one source has merged into one list. It is stored outside the list's record,
// so that it survives every write of a client. The zero Ledger is empty.
type Ledger struct {
	Rows        map[fhir.Name]Row
	LastWriteID int64    // of the last write of the record that is known to have taken effect, or 0
	Intents     []Intent // the later writes, which may have taken effect; oldest first
}

// Row is one resource of a Ledger.
type Row struct {
	State   SourceState
	History []Revision // of the base; oldest first
}

// Revision is a resource's base from one write of the record on.
type Revision struct {
	WriteID int64
	Base    fhir.Digest
}

// Intent announces a write of the record.
type Intent struct {
	WriteID int64  // Unix microseconds, and above every earlier WriteID of the Ledger
	Slot    Slot   // of the write's first attempt; a later attempt has the same Counter
	Bases   []Base // those that differ from the last revisions
}

// Slot is the version that a conditional write creates, without its digest.
type Slot struct {
	Counter, Origin, Sequence uint64
	UnixNano                  int64
}

// Base is a resource's base after the write of an Intent.
type Base struct {
	Name      fhir.Name
	Digest    fhir.Digest
	IsWritten bool // the write puts this resource into the list
}

// maxRevisionCount bounds a Row. Earlier revisions matter only after a restore.
const maxRevisionCount = 8

// unknownBase differs from the digest of every resource and from absence. So a list that
// does not already agree with the source is in conflict with it.
var unknownBase = fhir.Digest{Meta: [4]byte{1}}

// getBases returns the bases that were in effect after the write with writeID.
func (l Ledger) getBases(writeID int64) map[fhir.Name]fhir.Digest {
	bases := make(map[fhir.Name]fhir.Digest, len(l.Rows))
	for name, row := range l.Rows {
		for _, revision := range row.History {
			if revision.WriteID <= writeID {
				bases[name] = revision.Base
			}
		}
	}
	return bases
}

func (l Ledger) getLastBases() map[fhir.Name]fhir.Digest { return l.getBases(math.MaxInt64) }

func (l Ledger) getIntendedBases(intent Intent) map[fhir.Name]fhir.Digest {
	bases := l.getLastBases()
	for _, base := range intent.Bases {
		bases[base.Name] = base.Digest
	}
	return bases
}

// CommitIntent returns the Ledger after the write of its last Intent has succeeded. That write
// replaced the version that the earlier intents expected, so none of them can still take effect.
func (l Ledger) CommitIntent() Ledger {
	intent := l.Intents[len(l.Intents)-1]
	committed := Ledger{Rows: maps.Clone(l.Rows), LastWriteID: intent.WriteID}
	for _, base := range intent.Bases {
		row := committed.Rows[base.Name]
		row.History = append(slices.Clone(row.History), Revision{intent.WriteID, base.Digest})
		if len(row.History) > maxRevisionCount {
			row.History[0].Base = unknownBase
			row.History = slices.Delete(row.History, 1, 2)
		}
		committed.Rows[base.Name] = row
	}
	return committed
}
