package conditional

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// The schedules of competing proposers are tested in internal/harness/simulation.

// drawRecordVersion draws from few values, so that versions often differ in only one field.
func drawRecordVersion(t *rapid.T) wire.Version {
	small := rapid.ByteRange(0, 2)
	version := wire.Version{Counter: uint64(small.Draw(t, "counter")), UnixNano: int64(1 + small.Draw(t, "time"))}
	version.Digest[7] = small.Draw(t, "origin")
	for range small.Draw(t, "sequence") {
		version = GetSuccessor(version)
	}
	return version
}

func TestOnlyImportsLieBetweenAVersionAndItsSuccessor(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		base, other := drawRecordVersion(t), drawRecordVersion(t)
		successor := GetSuccessor(base)
		if !base.Less(successor) || other.Counter > 0 && base.Less(other) && other.Less(successor) {
			t.Fatalf("the successor of %v is %v, and another version is %v", base, successor, other)
		}
	})
}

func TestAuxiliaryRegistersRevealTheirRecord(t *testing.T) {
	record := wire.RecordID{0: 0xab, 15: 0x5c}
	related := ListRelatedIDs(record)
	for index, id := range related {
		version, relatedToID := NewFence(record, id, 2).Version, ListRelatedIDs(id)
		if !IsAuxiliary(version) || GetRecordID(id, version) != record || !slices.Contains(relatedToID[:], record) {
			t.Errorf("register %s at version %v does not lead to record %s", id, version, record)
		}
		if id == record || slices.Index(related[:], id) != index || !bytes.Equal(id[:15], record[:15]) {
			t.Errorf("register %d of record %s is %s, expected a distinct ID in the same partition", index, record, id)
		}
	}
}

func TestErrorHasOnlyTheOutcomeOfTheCall(t *testing.T) {
	err := outcomeError{register.ErrOutcomeUnknown, fmt.Errorf("%w: %w", register.ErrUnavailable, context.Canceled)}
	if !errors.Is(err, register.ErrOutcomeUnknown) || !errors.Is(err, context.Canceled) || errors.Is(err, register.ErrUnavailable) ||
		err.Error() != "outcome unknown: context canceled" {
		t.Errorf("error is %q, expected an unknown outcome that the cancellation caused", err)
	}
}

// Stored logs must stay readable in every release.
func TestWinnerLogFormatIsStable(t *testing.T) {
	write := register.WriteOptions{Version: wire.Version{Counter: 1, UnixNano: 2, Origin: 3, Sequence: 4, Digest: [32]byte{7}}, Value: []byte{8}}
	const expected = "0101" + "0000000000000001" + "0000000000000002" + "0000000000000003" + "0000000000000004" +
		"0000000000000005" + "0000000000000006" + "0700000000000000" + "08"
	log := winnerLog{fenceCounter: 5, droppedCount: 6, slot: wire.Version{Counter: 1, UnixNano: 2, Origin: 3, Sequence: 3}}
	if actual := fmt.Sprintf("%x", log.extend(proposalID{}, write).encode()); actual != expected {
		t.Errorf("encoding is %s, expected %s", actual, expected)
	}
}

func FuzzDecodeWinnerLog(f *testing.F) {
	valid := winnerLog{}.extend(proposalID{}, newWrite(GetSuccessor(wire.Version{}), []byte("value"))).encode()
	for length := range len(valid) + 1 {
		f.Add(valid[:length])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if log, err := decodeWinnerLog(encoded); err == nil && !bytes.Equal(log.encode(), encoded) {
			t.Fatalf("%x decodes to %+v, which encodes differently", encoded, log)
		}
	})
}
