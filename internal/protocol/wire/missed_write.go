package wire

import (
	"cmp"
	"time"
)

const (
	// MaxMissedWriteCount bounds the missed writes that a server keeps.
	MaxMissedWriteCount = 4096
	// MaxRefutedWriteCount bounds those in the reply to a RefuteMissedWrites.
	MaxRefutedWriteCount = 64
	// MinRefutedWriteAge is the least age of a trace that such a request lists or ends. A younger one's write may be in progress.
	MinRefutedWriteAge = 5 * time.Second
)

// MissedWrite is a lower bound of a version that a server lacks, and whose Commit or Prepare it has received.
// It has the fields that order versions, except for the digests.
type MissedWrite struct {
	Record   RecordID
	Ballot   RecordBallot
	Counter  uint64
	UnixNano uint64
}

// NewMissedWrite describes version of record.
func NewMissedWrite(record RecordID, version Version) MissedWrite {
	return MissedWrite{Record: record, Ballot: version.RecordBallot, Counter: version.Counter, UnixNano: uint64(version.UnixNano)}
}

// Compare orders two writes of one record.
func (w MissedWrite) Compare(other MissedWrite) int {
	return cmp.Or(w.Ballot.Compare(other.Ballot), cmp.Compare(w.Counter, other.Counter), cmp.Compare(w.UnixNano, other.UnixNano))
}

// IsAbove reports whether w is a higher version than version.
func (w MissedWrite) IsAbove(version Version) bool {
	return w.Compare(NewMissedWrite(w.Record, version)) > 0
}

func (c *codec) codeMissedWrites(writes *[]MissedWrite) {
	const writeBytes = len(RecordID{}) + 5*8
	codeLength(c, writes, writeBytes, MaxMissedWriteCount)
	for index := range *writes {
		write := &(*writes)[index]
		c.codeArray(write.Record[:])
		for _, number := range []*uint64{&write.Ballot.Term, &write.Ballot.Round, &write.Ballot.Nonce, &write.Counter, &write.UnixNano} {
			c.codeUint64(number)
		}
	}
}
