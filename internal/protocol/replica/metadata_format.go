package replica

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"pickett.example/maskstore/internal/protocol/replica/lifecycle"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
)

// This file defines the stored form of the metadata. Its JSON keys are frozen, and its structs contain no working
// struct, so that a change elsewhere cannot alter the format. A new key needs a new metadataFormatVersion.

const (
	metadataFormatVersion = 3
	// formatWithoutBallots is written until a map activates ballots, so that a server can return to the previous release.
	formatWithoutBallots = 2
)

// metadata is the durable state besides the records. The log replaces it atomically.
type metadata struct {
	FormatVersion     int    `json:"FormatVersion"`
	ServerID          string `json:"ServerID"`
	SignedMap         []byte `json:"SignedMap"`
	SignedRevocations []byte `json:"SignedRevocations,omitempty"`
	// RevocationsUnion holds further signed lists, which are merged with SignedRevocations.
	RevocationsUnion []byte `json:"RevocationsUnion,omitempty"`
	// Complete has one bit for each partition, set unless it is incomplete.
	Complete  bitSet            `json:"Complete"`
	Undecided []undecidedRecord `json:"Undecided,omitempty"`
	// DeletedAt holds the epoch in which a partition was last deleted. Its entries from earlier epochs are void.
	DeletedAt map[uint32]uint64 `json:"DeletedAt,omitempty"`
	// Unreadable lists, in ascending order, the partitions that are complete if all of their data can be read.
	Unreadable []uint32 `json:"Unreadable,omitempty"`
	// Returned lists, in ascending order, the partitions with lifecycle.State.IsReturned.
	Returned []uint32 `json:"Returned,omitempty"`
	// ReadPartitions has one bit for each partition with lifecycle.CopiesRead, or is empty.
	ReadPartitions bitSet `json:"ReadPartitions,omitempty"`
	// Discarded lists the versions without which a partition was activated, until compaction has deleted their entries.
	// A log entry could not say this, because compaction reorders entries.
	Discarded      []storedDiscard `json:"Discarded,omitempty"`
	DiscardedTails []storedTail    `json:"DiscardedTails,omitempty"`
	// BeforeRepair is wire.DiskPosition.BeforeRepair for the next opening.
	BeforeRepair storedPosition `json:"BeforeRepair,omitzero"`
	// RecoveryBoundary is zero until the directory has installed the map of a recovery.
	RecoveryBoundary storedBoundary `json:"RecoveryBoundary,omitzero"`
	// Terms is in format 3, which a directory has from its first map with ballots on.
	Terms storedTerms `json:"Terms,omitzero"`
}

func decodeMetadata(encoded []byte, serverID string) (metadata, error) {
	var decoded metadata
	if err := json.Unmarshal(encoded, &decoded); err != nil {
		return decoded, fmt.Errorf("decode metadata: %w", err)
	}
	if decoded.FormatVersion < 1 || decoded.FormatVersion > metadataFormatVersion {
		return decoded, fmt.Errorf("metadata format version is %d, expected 1 to %d",
			decoded.FormatVersion, metadataFormatVersion)
	}
	if decoded.ServerID != serverID {
		return decoded, fmt.Errorf("the data belongs to server %q, expected %q", decoded.ServerID, serverID)
	}
	return decoded, nil
}

// decodeLifecycle returns the state with which a partition starts, which is never active.
func (m *metadata) decodeLifecycle(index uint32, isMember bool) (state lifecycle.State) {
	if m.ReadPartitions.contains(int(index)) {
		state.Copies = lifecycle.CopiesRead
	}
	switch isReturned := containsPartition(m.Returned, index); {
	case !isMember && isReturned:
		state.Phase = lifecycle.OutsideReturned
	case !isMember:
		state.Phase = lifecycle.Outside
	case isReturned:
		state.Phase = lifecycle.Returned
	case containsPartition(m.Unreadable, index):
		state.Phase = lifecycle.Unreadable
	case m.Complete.contains(int(index)):
		state.Phase = lifecycle.Recovering
	default:
		state.Phase = lifecycle.Incomplete
	}
	return state
}

type undecidedRecord struct {
	Record []byte     `json:"Record"`
	State  wire.State `json:"State"`
}

// storedLocation is a point in the log.
type storedLocation struct {
	Segment    uint32 `json:"Segment"`
	Offset     uint32 `json:"Offset"`
	ValueBytes uint32 `json:"ValueBytes"`
}

func encodeLocation(l storage.Location) storedLocation {
	return storedLocation{l.Segment, l.Offset, l.ValueBytes}
}

func decodeLocation(l storedLocation) storage.Location {
	return storage.Location{Segment: l.Segment, Offset: l.Offset, ValueBytes: l.ValueBytes}
}

// storedPosition converts to and from wire.LogPosition.
type storedPosition struct {
	DirectoryID uint64 `json:"DirectoryID"`
	Generation  uint64 `json:"Generation"`
	Segment     uint32 `json:"Segment"`
	Length      uint32 `json:"Length"`
}

// metadataVersion is the stored form of a wire.Version.
type metadataVersion struct {
	Counter  uint64      `json:"Counter"`
	UnixNano int64       `json:"UnixNano"`
	Sequence uint64      `json:"Sequence"`
	Digest   [32]byte    `json:"Digest"`
	Origin   uint64      `json:"Origin"`
	Ballot   wire.Ballot `json:"Ballot"`

	// Format 3 adds the remaining fields.
	Term        uint64   `json:"Term,omitempty"`
	Round       uint64   `json:"Round,omitempty"`
	Nonce       uint64   `json:"Nonce,omitempty"`
	TableDigest [16]byte `json:"TableDigest,omitzero"`
}

func encodeVersion(v wire.Version) metadataVersion {
	return metadataVersion{
		Counter: v.Counter, UnixNano: v.UnixNano, Sequence: v.Sequence, Digest: v.Digest, Origin: v.Origin, Ballot: v.Ballot,
		Term: v.RecordBallot.Term, Round: v.RecordBallot.Round, Nonce: v.RecordBallot.Nonce, TableDigest: v.TableDigest,
	}
}

func decodeVersion(v metadataVersion) wire.Version {
	return wire.Version{
		Counter: v.Counter, UnixNano: v.UnixNano, Sequence: v.Sequence, Digest: v.Digest, Origin: v.Origin, Ballot: v.Ballot,
		RecordBallot: wire.RecordBallot{Term: v.Term, Round: v.Round, Nonce: v.Nonce}, TableDigest: v.TableDigest,
	}
}

type storedDiscard struct {
	Record       wire.RecordID   `json:"Record"`
	Version      metadataVersion `json:"Version"`
	WasCommitted bool            `json:"WasCommitted"`
	End          storedLocation  `json:"End"`
}

func encodeDiscard(d discardedVersion) storedDiscard {
	return storedDiscard{d.Record, encodeVersion(d.Version), d.WasCommitted, encodeLocation(d.End)}
}

func decodeDiscard(d storedDiscard) discardedVersion {
	return discardedVersion{d.Record, decodeVersion(d.Version), d.WasCommitted, decodeLocation(d.End)}
}

type storedTail struct {
	Start      storedLocation  `json:"Start"`
	Partitions bitSet          `json:"Partitions"`
	Exempt     []wire.RecordID `json:"Exempt,omitempty"`
}

func encodeTail(t discardedTail) storedTail {
	return storedTail{encodeLocation(t.Start), t.Partitions, t.Exempt}
}

func decodeTail(t storedTail) discardedTail {
	return discardedTail{decodeLocation(t.Start), t.Partitions, t.Exempt}
}

type storedBoundary struct {
	Epoch        uint64            `json:"Epoch"`
	End          storedLocation    `json:"End"`
	Fingerprints map[uint32]uint64 `json:"Fingerprints,omitempty"`
}

func encodeBoundary(b recoveryBoundary) storedBoundary {
	return storedBoundary{b.Epoch, encodeLocation(b.End), b.Fingerprints}
}

func decodeBoundary(b storedBoundary) recoveryBoundary {
	return recoveryBoundary{b.Epoch, decodeLocation(b.End), b.Fingerprints}
}

type storedTerms struct {
	// Runs covers all partitions in order. Each run is two unsigned varints: a partition count and their term.
	Runs []byte `json:"Runs"`
	// Kept has one bit for each partition, set unless its state is wire.TermLost.
	Kept bitSet `json:"Kept"`
}

func encodeTerms(reports []wire.TermReport) storedTerms {
	stored := storedTerms{Kept: newBitSet(len(reports))}
	runLength := uint64(0)
	for index, report := range reports {
		if report.State != wire.TermLost {
			stored.Kept.add(index)
		}
		runLength++
		if index == len(reports)-1 || reports[index+1].Term != report.Term {
			stored.Runs = binary.AppendUvarint(binary.AppendUvarint(stored.Runs, runLength), report.Term)
			runLength = 0
		}
	}
	return stored
}

// decodeTerms returns the term of each partition, or 0 if s has none.
func (s storedTerms) decodeTerms(partitionCount int) ([]uint64, error) {
	terms := make([]uint64, 0, partitionCount)
	for reader := bytes.NewReader(s.Runs); reader.Len() > 0; {
		runLength, lengthErr := binary.ReadUvarint(reader)
		term, termErr := binary.ReadUvarint(reader)
		if lengthErr != nil || termErr != nil || runLength > uint64(partitionCount-len(terms)) {
			return nil, fmt.Errorf("decode metadata: the run of terms at partition %d is invalid", len(terms))
		}
		terms = append(terms, slices.Repeat([]uint64{term}, int(runLength))...)
	}
	return terms[:partitionCount], nil
}

func convertSlice[From, To any](elements []From, convert func(From) To) (converted []To) {
	for _, element := range elements {
		converted = append(converted, convert(element))
	}
	return converted
}
