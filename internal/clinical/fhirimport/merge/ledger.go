package merge

import (
	"maps"
	"math"
	"reflect"
	"slices"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/listcoverage"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
)

// Ledger is what one source has said about one list, and what import has merged into it. It is stored
// outside the list's record, so that it survives every write of a client. The zero Ledger is empty.
type Ledger struct {
	Rows        map[fhir.Name]Row
	LastWriteID int64      // of the last write of the record that is known to have taken effect, or 0
	Intents     []Intent   // the later writes, which may have taken effect; oldest first
	Conflicts   []Conflict // that the last merge left open
	Accepted    []Conflict // that still apply, and that an operator has resolved with KeepStored
	// AcceptingRuns has the number of the run that resolved each of Accepted, if that is known.
	AcceptingRuns map[Conflict]int64
	// Truncated is the last export whose new resources a list could not take, and Rows had no room for.
	Truncated order.Export
	Closed    []Conflict           // that the writes of Intents close
	Coverage  listcoverage.Verdict // that the record has once the Intents are written
}

// Row is one resource of a Ledger. While its base differs from State.Digest, it has an open conflict.
type Row struct {
	Statement             // the source's newest known state; it has a Text only until it is merged
	Unordered []Statement // other states that may be newer; oldest first
	RunNumber int64       // of the last run whose export stated the resource
	History   []Revision  // of the base, with the versions of interrupted writes; oldest first
	// ChangeRunNumber is that of the last run that changed the row without stating the resource, as a resolution does.
	ChangeRunNumber int64
	// Edit is the digest of a client's version that the last merge kept, or nil. It is zero after a deletion.
	Edit   *fhir.Digest
	Status RowStatus
}

// RowStatus says what is known about a row's entry beyond its base. Its values are stored.
type RowStatus uint8

// The values of RowStatus. A row starts as one of the first three. It becomes Retracted or KeptAfterMove when the
// source removes the resource from the list, and Tracked again when import next writes or removes the entry.
const (
	Tracked RowStatus = iota // the base is all that a merge needs
	Found                    // the row was made from an entry in an edited list, which may be a client's version
	Legacy                   // the list had an entry with this name which release 0.1.0 may have imported from the source
	// Retracted means that the source has removed the resource, but import has not removed its entry. So if the list
	// lacks the entry, a client has deleted it, and the resource's return is a conflict.
	Retracted
	// KeptAfterMove is Retracted for an entry that an operator has kept although the resource belongs to another
	// patient. If the source then deletes the resource, that is a new conflict.
	KeptAfterMove
)

func (s RowStatus) isRetracted() bool { return s == Retracted || s == KeptAfterMove }

// setRetracted changes Status only if it disagrees with isRetracted.
func (r *Row) setRetracted(isRetracted bool) {
	switch {
	case isRetracted == r.Status.isRetracted():
	case isRetracted:
		r.Status = Retracted
	default:
		r.Status = Tracked
	}
}

// Statement is a state of a resource, with what is needed to merge it without its export.
type Statement struct {
	State order.SourceState
	Text  []byte // may be nil also for a present resource
	// IsContradicted means that an export which arrived after this unordered statement had the row's state again.
	IsContradicted bool
	// IsKept means that this state may not belong to the source's current Medications: an operator has preferred it
	// to an unordered one, or an undo has pinned its entry or has reverted the state alone.
	IsKept   bool
	Evidence identity.Evidence // no merge uses it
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

const (
	// maxRevisionCount bounds a Row. Earlier revisions matter only after a restore or a blind write.
	maxRevisionCount = 8
	// MaxUnmergedRowCount bounds the rows of the resources that a list could not take. A record holds about 70,000 rows.
	MaxUnmergedRowCount = 5000
	// maxUnorderedCount bounds Row.Unordered. The conflicts of the later statements keep the resource under review.
	maxUnorderedCount = 8
)

// unknownBase differs from the digest of every resource and from absence. So a list that
// does not already agree with the source is in conflict with it.
var unknownBase = fhir.Digest{Meta: [4]byte{1}}

// GetBase returns the digest of the source's version that was last merged into the list.
func (r Row) GetBase() fhir.Digest {
	if len(r.History) == 0 {
		return fhir.Digest{}
	}
	return r.History[len(r.History)-1].Base
}

// NeedsVisit reports whether every import must merge the list, whatever its export has.
func (l Ledger) NeedsVisit() bool {
	for name, row := range l.Rows {
		if !name.IsMedication() && !row.GetBase().IsSameVersion(row.State.Digest) {
			return true
		}
	}
	return len(l.Intents)+len(l.Conflicts) > 0
}

// IsRemovedAtSource reports whether the source has deleted or omitted the resource, as opposed to moving it.
func (r Row) IsRemovedAtSource() bool {
	return r.State.Presence == order.Deleted || r.State.Presence == order.Omitted
}

// HasSameIntent reports whether other differs at most in the clients' versions, which every merge finds again.
func (l Ledger) HasSameIntent(other Ledger) bool {
	return reflect.DeepEqual(l.Intents, other.Intents) && maps.EqualFunc(l.Rows, other.Rows, func(a, b Row) bool {
		a.Edit, b.Edit = nil, nil
		return reflect.DeepEqual(a, b)
	})
}

// LimitTexts returns the Ledger without the texts that exceed *remainingBytes, from which it subtracts the others.
func (l Ledger) LimitTexts(remainingBytes *int) Ledger {
	limitText := func(statement *Statement) {
		if len(statement.Text) > *remainingBytes {
			statement.Text = nil
		}
		*remainingBytes -= len(statement.Text)
	}
	if len(l.Conflicts)+len(l.Accepted) == 0 {
		return l
	}
	l.Rows = maps.Clone(l.Rows)
	for _, name := range slices.Sorted(maps.Keys(l.Rows)) {
		row := l.Rows[name]
		limitText(&row.Statement)
		row.Unordered = slices.Clone(row.Unordered)
		for index := range row.Unordered {
			limitText(&row.Unordered[index])
		}
		l.Rows[name] = row
	}
	return l
}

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

// appendVersion appends digest if it is that of a resource.
func appendVersion(versions []fhir.Digest, digest fhir.Digest) []fhir.Digest {
	if digest.IsZero() || digest == unknownBase {
		return versions
	}
	return append(versions, digest)
}

// listVersions returns the versions of a resource that import may have written to the list, newest first.
func (l Ledger) listVersions(name fhir.Name) (versions []fhir.Digest) {
	for _, intent := range slices.Backward(l.Intents) {
		if index := findBase(intent.Bases, name); index >= 0 {
			versions = appendVersion(versions, intent.Bases[index].Digest)
		}
	}
	for _, revision := range slices.Backward(l.Rows[name].History) {
		versions = appendVersion(versions, revision.Base)
	}
	return versions
}

func (l Ledger) findIntent(writeID int64) int {
	return slices.IndexFunc(l.Intents, func(intent Intent) bool { return intent.WriteID == writeID })
}

func findBase(bases []Base, name fhir.Name) int {
	return slices.IndexFunc(bases, func(base Base) bool { return base.Name == name })
}

// CommitIntent returns the Ledger after the write of its last Intent has succeeded. That write
// replaced the version that the earlier intents expected, so none of them can still take effect.
// But one may have taken effect before, so History keeps the versions that they wrote, which a client may still have.
func (l Ledger) CommitIntent() Ledger {
	last := l.Intents[len(l.Intents)-1]
	committed := l
	committed.Rows, committed.LastWriteID, committed.Intents = maps.Clone(l.Rows), last.WriteID, nil
	committed.Closed = nil
	for _, intent := range l.Intents {
		for _, base := range intent.Bases {
			if base.IsWritten {
				committed.Rows[base.Name] = committed.Rows[base.Name].addRevision(Revision{last.WriteID, base.Digest})
			}
		}
	}
	bases := l.getIntendedBases(last)
	for name, row := range committed.Rows {
		row = row.addRevision(Revision{last.WriteID, bases[name]})
		if bases[name] == row.State.Digest {
			row.Text = nil
		}
		committed.Rows[name] = row
	}
	return committed
}

// addRevision returns r with revision at the end of its History, unless r has that base already.
func (r Row) addRevision(revision Revision) Row {
	if revision.Base == r.GetBase() {
		return r
	}
	r.History = append(slices.Clone(r.History), revision)
	if len(r.History) > maxRevisionCount {
		r.History[0].Base = unknownBase
		r.History = slices.Delete(r.History, 1, 2)
	}
	return r
}
