package wire

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
)

// RecordBallot orders the attempts to write one record (docs/protocol.md).
// Only versions from before the activation of ballots have the zero RecordBallot.
type RecordBallot struct {
	Term  uint64 // rises when an agent fences the promises that a restarted server has lost
	Round uint64
	// Nonce is 0 in a shared ballot, which all plain writes may use. Otherwise one Prepare has drawn it.
	Nonce uint64
}

// Compare orders ballots by Term, Round and Nonce.
func (b RecordBallot) Compare(other RecordBallot) int {
	switch {
	case b.Term != other.Term:
		return cmp.Compare(b.Term, other.Term)
	case b.Round != other.Round:
		return cmp.Compare(b.Round, other.Round)
	}
	return cmp.Compare(b.Nonce, other.Nonce)
}

// Less reports whether b is below other.
func (b RecordBallot) Less(other RecordBallot) bool { return b.Compare(other) < 0 }

// IsZero reports whether b is the zero RecordBallot.
func (b RecordBallot) IsZero() bool { return b.Term|b.Round|b.Nonce == 0 }

// IsExclusive reports whether b belongs to one writer, which sends a version in it only once the last one is chosen.
func (b RecordBallot) IsExclusive() bool { return b.Nonce != 0 }

func (b RecordBallot) String() string { return fmt.Sprintf("%d.%d.%x", b.Term, b.Round, b.Nonce) }

// SelectHigherBallot returns the higher of a and b.
func SelectHigherBallot(a, b RecordBallot) RecordBallot {
	if a.Less(b) {
		return b
	}
	return a
}

// getPredecessor returns the highest ballot below b. The zero RecordBallot wraps to the highest one.
func (b RecordBallot) getPredecessor() RecordBallot {
	for _, field := range []*uint64{&b.Nonce, &b.Round, &b.Term} {
		*field--
		if *field != math.MaxUint64 {
			break
		}
	}
	return b
}

// Sizes of an encoded request table. Package requesttable defines the encoding.
const (
	MaxTableBytes      = 1152 << 10
	MaxSmallTableBytes = 256 // see TableSmall
)

// MaxKnownGroupCount bounds Request.KnownGroups.
const MaxKnownGroupCount = 64

// TableDigest is the start of the SHA-256 of an encoded request table. The empty table has the zero TableDigest.
// Only trusted clients write tables, so a server would need a second preimage to replace one.
type TableDigest [16]byte

// ComputeTableDigest returns the digest of an encoded request table.
func ComputeTableDigest(table []byte) TableDigest {
	if len(table) == 0 {
		return TableDigest{}
	}
	digest := sha256.Sum256(table)
	return TableDigest(digest[:])
}

// TableChoice says whether a reply carries a request table. The table belongs to the version that
// Request.ValueChoice selects, whether or not its value is sent. ValueNone selects like ValueHighest.
type TableChoice uint8

// A client identifies the table of a reply by its digest.
const (
	TableNone  TableChoice = iota
	TableSmall             // only a table of at most MaxSmallTableBytes
	TableAny
)

// GetTableLimit returns the size of the largest table that the reply to r may carry.
func (r *Request) GetTableLimit() int {
	switch r.TableChoice {
	case TableSmall:
		return MaxSmallTableBytes
	case TableAny:
		return MaxTableBytes
	default:
		return 0
	}
}
