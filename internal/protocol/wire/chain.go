package wire

import "cmp"

// A chain is an unconditional write and the conditional writes that follow it. A slot is an ETag without its digest.

// Position orders the values that a record has had. It never falls from one chosen version to the next.
type Position struct{ Counter, Sequence uint64 }

// Compare orders positions by Counter and Sequence.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Counter, other.Counter), cmp.Compare(p.Sequence, other.Sequence))
}

// Less reports whether p is below other.
func (p Position) Less(other Position) bool { return p.Compare(other) < 0 }

// Position returns the counter and the sequence of v.
func (v Version) Position() Position { return Position{v.Counter, v.Sequence} }

// NextSlot returns the slot of a conditional write that replaces v. Absence and all versions with
// counter 0, which release 0.1.0 imported, share one such slot. It is above all of them, so that
// an import that is still pending on some server cannot replace an edit.
func (v Version) NextSlot() Version {
	if v.Counter == 0 {
		return Version{Counter: 1, Sequence: 1}
	}
	return Version{Counter: v.Counter, UnixNano: v.UnixNano, Origin: v.GetOrigin(), Sequence: v.Sequence + 1}
}
