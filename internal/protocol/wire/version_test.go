package wire

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"

	"pgregory.net/rapid"
)

// drawBoundaryVersion draws each field from a few extreme values, so that fields often tie and wrap.
func drawBoundaryVersion(t *rapid.T) Version {
	drawField := func() uint64 { return rapid.SampledFrom([]uint64{0, 1, math.MaxUint64}).Draw(t, "field") }
	fill := func(array []byte) {
		for offset := 0; offset < len(array); offset += 8 {
			binary.BigEndian.PutUint64(array[offset:], drawField())
		}
	}
	version := Version{Counter: drawField(), UnixNano: int64(drawField()), Sequence: drawField()}
	if fill(version.Digest[:]); version.Sequence > 0 {
		version.Origin = drawField()
		fill(version.Ballot[:])
	}
	if rapid.Bool().Draw(t, "has a record ballot") {
		version.RecordBallot = RecordBallot{drawField(), drawField(), drawField()}
	}
	if !version.RecordBallot.IsZero() {
		fill(version.TableDigest[:])
	}
	return version
}

func TestNoVersionLiesBetweenAVersionAndItsPredecessor(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		version := drawBoundaryVersion(t)
		predecessor := version.GetPredecessor()
		if !version.IsZero() && !predecessor.Less(version) {
			t.Fatalf("predecessor %#v is not below %#v", predecessor, version)
		}
		for range 100 {
			if other := drawBoundaryVersion(t); predecessor.Less(other) && other.Less(version) || MaxVersion.Less(other) {
				t.Fatalf("%#v is above the predecessor of %#v", other, version)
			}
		}
	})
}

func TestEveryFormOfVersionIsDecodedUnchanged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawn := drawBoundaryVersion(t)
		for _, version := range []Version{drawn, drawn.GetPredecessor()} {
			var decoded Request
			frame := AppendRequest(nil, &Request{Kind: KindCommit, Version: version})
			if err := DecodeRequest(frame[HeaderBytes:], &decoded); err != nil || decoded.Version != version {
				t.Fatalf("decoded %#v with error %v, expected %#v", decoded.Version, err, version)
			}
		}
	})
}

func TestBlindWritesAreOrderedByDigest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := Version{Digest: drawBoundaryVersion(t).Digest}, Version{Digest: drawBoundaryVersion(t).Digest}
		if actual, expected := a.Compare(b), bytes.Compare(a.Digest[:], b.Digest[:]); actual != expected {
			t.Fatalf("Compare returned %d, expected %d", actual, expected)
		}
	})
}
