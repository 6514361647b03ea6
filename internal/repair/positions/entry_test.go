package positions

import (
	"bytes"
	"encoding/hex"
	"errors"
	"math"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

func newPosition(directoryID, openingID uint64, lengthAtOpening, length uint32) wire.DiskPosition {
	return wire.DiskPosition{
		OpeningID: openingID,
		AtOpening: wire.LogPosition{DirectoryID: directoryID, Length: lengthAtOpening},
		Current:   wire.LogPosition{DirectoryID: directoryID, Length: length},
	}
}

func TestMergeKeepsTheLaterEntry(t *testing.T) {
	earlier := Entry{DiskPosition: newPosition(1, 1, 0, 5), DirectoryNumber: math.MaxUint64}
	for name, reported := range map[string]wire.DiskPosition{
		"the same opening":  newPosition(1, 1, 0, 6),
		"a later opening":   newPosition(1, 2, 5, 5),
		"another directory": newPosition(2, 2, 0, 1),
	} {
		later := earlier.Advance(reported)
		for _, merged := range []Entry{Merge(earlier, later), Merge(later, earlier), Merge(Entry{}, later), Merge(later, Entry{})} {
			if merged != later {
				t.Errorf("%s: the merged entry is %+v, expected %+v", name, merged, later)
			}
		}
	}
}

func TestMergeOfForkedEntriesAcceptsNeitherDisk(t *testing.T) {
	saved := Entry{DiskPosition: newPosition(1, 1, 0, 5), DirectoryNumber: 1}
	for name, forked := range map[string]Entry{
		"an old disk that has grown":          {DiskPosition: newPosition(1, 2, 3, 9), DirectoryNumber: 1},
		"another directory with equal number": {DiskPosition: newPosition(2, 2, 0, 9), DirectoryNumber: 1},
	} {
		merged := Merge(saved, forked)
		if Merge(forked, saved) != merged || Merge(saved, merged) != merged || Merge(forked, merged) != merged {
			t.Errorf("%s: the merge depends on the order", name)
		}
		for _, entry := range []Entry{saved, forked} {
			restarted := newPosition(entry.Current.DirectoryID, 3, entry.Current.Length, entry.Current.Length)
			if !merged.IsAheadOf(restarted) && !merged.IsOtherDirectory(restarted) {
				t.Errorf("%s: %+v accepts %+v", name, merged, restarted)
			}
		}
		if next := merged.Advance(newPosition(3, 3, 0, 1)); Merge(merged, next) != next {
			t.Errorf("%s: a new directory does not end the fork", name)
		}
	}
}

// recordingSigner accepts only the last statement that it has signed.
type recordingSigner struct{ statement []byte }

func (s *recordingSigner) Sign(statement []byte) (certificate, signature []byte) {
	s.statement = statement
	return []byte{0xce}, []byte{0x51}
}

func (s *recordingSigner) Verify(statement, _, _ []byte) error {
	if !bytes.Equal(statement, s.statement) {
		return errors.New("the signature does not match the statement")
	}
	return nil
}

func TestSignedTableKeepsItsFormatAndCoversItsStamp(t *testing.T) {
	const body = "0000000000000009027331000000000000000500000000000000060000000000000007000000080000000000000000" +
		"0000000201000000000000000100000000000000000000000000000003000000000000000100000000000000000000000000000004" +
		"0000000000000000000000000000000000000000000000000000000000000000"
	const signature = "0001ce000151"
	const stored = "02000098" + body + "0000000c000000000000000d000000000000000e" + signature
	entry := Entry{DiskPosition: newPosition(1, 2, 3, 4), DirectoryNumber: 5, Previous: wire.LogPosition{DirectoryID: 6, Generation: 7, Segment: 8}}
	entry.HasUnreadableData = true
	firstFormat, _ := hex.DecodeString("01000084" + body + signature)
	bodyBytes, _ := hex.DecodeString(body)
	firstSigner := &recordingSigner{append([]byte("disk positions, format 1, table 0 of 0: "), bodyBytes...)}
	if actual, err := verifyTable(firstSigner, wire.PositionTable{Signed: firstFormat}); err != nil || actual.entries[0].Entry != entry {
		t.Errorf("decoded %+v from format 1 with error %v, expected %+v", actual, err, entry)
	}
	entry.Term = wire.PartitionTerm{Partition: 12, Term: 13}
	entry.OwnNumber = 14
	expected, signer := table{epoch: 9, entries: []serverEntry{{"s1", entry}}}, &recordingSigner{}
	signed := signTable(signer, wire.TableStamp{WriterID: 10, Sequence: 11}, expected)
	if actual := hex.EncodeToString(signed.Signed); actual != stored {
		t.Errorf("the table is %s, expected %s", actual, stored)
	}
	if actual, err := verifyTable(signer, signed); err != nil || actual.epoch != expected.epoch || !slices.Equal(actual.entries, expected.entries) {
		t.Errorf("decoded %+v with error %v, expected %+v", actual, err, expected)
	}
	signed.Stamp.Sequence++
	if _, err := verifyTable(signer, signed); err == nil {
		t.Error("a table with another stamp is valid")
	}
}

// An agent with a file of release 0.6.0, or one that ignores a revoked agent's tables, counts from 0 (s1disk-1).
func TestMergeOfOneDirectoryKeepsTheLaterPositionWhateverItsNumber(t *testing.T) {
	earlier := Entry{DiskPosition: newPosition(2, 1, 10, 20), DirectoryNumber: 1}
	later := Entry{DiskPosition: newPosition(2, 1, 10, 30)}
	expected := Entry{DiskPosition: later.DiskPosition, DirectoryNumber: 1}
	for _, merged := range []Entry{Merge(earlier, later), Merge(later, earlier)} {
		if merged != expected {
			t.Errorf("the merged entry is %+v, expected %+v", merged, expected)
		}
	}
}

// s1disk-2
func TestUnnumberedEntryNeitherForksNorOutranksAnotherDirectory(t *testing.T) {
	first, second := Entry{DiskPosition: newPosition(1, 1, 0, 5)}, Entry{DiskPosition: newPosition(2, 2, 0, 5)}
	if merged := Merge(first, second); merged != first {
		t.Errorf("the merge of two unnumbered entries is %+v, expected %+v", merged, first)
	}
	for _, second.DirectoryNumber = range []uint64{1, math.MaxUint64} {
		if Merge(first, second) != second || Merge(second, first) != second {
			t.Errorf("an unnumbered entry has changed one with number %d", second.DirectoryNumber)
		}
	}
}

func TestHigherNumberEndsAForkOfTwoDirectories(t *testing.T) {
	first, second := Entry{DiskPosition: newPosition(1, 1, 0, 5), DirectoryNumber: 1}, Entry{DiskPosition: newPosition(2, 2, 0, 5), DirectoryNumber: 1}
	forked := Merge(first, second)
	for _, later := range []Entry{first, second} {
		later.DirectoryNumber = 2
		if Merge(forked, later) != later || Merge(later, forked) != later {
			t.Errorf("the fork outranks directory %d with a higher number", later.Current.DirectoryID)
		}
	}
}

// An agent that has missed a directory takes the one before it for the replaced one.
func TestMergeKeepsAReplacedDirectoryUnlessAnEntryContradictsIt(t *testing.T) {
	unaware := Entry{DiskPosition: newPosition(3, 1, 0, 5), DirectoryNumber: 9}
	informed, stale := unaware, unaware
	informed.Previous.DirectoryID = 2
	stale.Previous.DirectoryID = 1
	stale.DirectoryNumber++
	if Merge(unaware, informed) != informed || Merge(informed, unaware) != informed {
		t.Error("an entry without a replaced directory has removed that of another entry")
	}
	if previous := Merge(stale, Merge(stale, informed)).Previous; previous.DirectoryID != noDirectoryID {
		t.Errorf("the replaced directory is %+v, expected none", previous)
	}
}
