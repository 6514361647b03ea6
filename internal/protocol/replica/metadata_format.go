package replica

import (
	"encoding/json"
	"fmt"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/storage"
)

// This file defines the stored form of the metadata. Its JSON keys are frozen, and its structs contain no working
// struct, so that a change elsewhere cannot alter the format. A new key needs a new metadataFormatVersion.

const metadataFormatVersion = 2

// metadata is the durable state besides the records. The log replaces it atomically.
type metadata struct {
	FormatVersion     int    `json:"FormatVersion"`
	ServerID          string `json:"ServerID"`
	SignedMap         []byte `json:"SignedMap"`
	SignedRevocations []byte `json:"SignedRevocations,omitempty"`
	// RevocationsUnion holds further signed lists, which are merged with SignedRevocations.
	RevocationsUnion []byte `json:"RevocationsUnion,omitempty"`
	// Complete has one bit for each partition, set unless it is incomplete.
	Complete  partitionSet      `json:"Complete"`
	Undecided []undecidedRecord `json:"Undecided,omitempty"`
	// DeletedAt holds the epoch in which a partition was last deleted. Its entries from earlier epochs are void.
	DeletedAt map[uint32]uint64 `json:"DeletedAt,omitempty"`
	// Unreadable lists, in ascending order, the partitions that are complete if all of their data can be read.
	Unreadable []uint32 `json:"Unreadable,omitempty"`
	// Returned lists, in ascending order, the partitions with isReturned.
	Returned []uint32 `json:"Returned,omitempty"`
	// ReadPartitions has one bit for each partition with wasRead, or is empty.
	ReadPartitions partitionSet `json:"ReadPartitions,omitempty"`
	// Discarded lists the versions without which a partition was activated, until compaction has deleted their entries.
	// A log entry could not say this, because compaction reorders entries.
	Discarded      []storedDiscard `json:"Discarded,omitempty"`
	DiscardedTails []storedTail    `json:"DiscardedTails,omitempty"`
	// BeforeRepair is wire.DiskPosition.BeforeRepair for the next opening.
	BeforeRepair storedPosition `json:"BeforeRepair,omitzero"`
	// RecoveryBoundary is zero until the directory has installed the map of a recovery.
	RecoveryBoundary storedBoundary `json:"RecoveryBoundary,omitzero"`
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

type undecidedRecord struct {
	Record []byte     `json:"Record"`
	State  wire.State `json:"State"`
}

// storedLocation converts to and from storage.Location.
type storedLocation struct {
	Segment    uint32 `json:"Segment"`
	Offset     uint32 `json:"Offset"`
	ValueBytes uint32 `json:"ValueBytes"`
}

// storedPosition converts to and from wire.LogPosition.
type storedPosition struct {
	DirectoryID uint64 `json:"DirectoryID"`
	Generation  uint64 `json:"Generation"`
	Segment     uint32 `json:"Segment"`
	Length      uint32 `json:"Length"`
}

// metadataVersion converts to and from wire.Version.
type metadataVersion struct {
	Counter  uint64      `json:"Counter"`
	UnixNano int64       `json:"UnixNano"`
	Sequence uint64      `json:"Sequence"`
	Digest   [32]byte    `json:"Digest"`
	Origin   uint64      `json:"Origin"`
	Ballot   wire.Ballot `json:"Ballot"`
}

type storedDiscard struct {
	Record       wire.RecordID   `json:"Record"`
	Version      metadataVersion `json:"Version"`
	WasCommitted bool            `json:"WasCommitted"`
	End          storedLocation  `json:"End"`
}

func encodeDiscard(d discardedVersion) storedDiscard {
	return storedDiscard{d.Record, metadataVersion(d.Version), d.WasCommitted, storedLocation(d.End)}
}

func decodeDiscard(d storedDiscard) discardedVersion {
	return discardedVersion{d.Record, wire.Version(d.Version), d.WasCommitted, storage.Location(d.End)}
}

type storedTail struct {
	Start      storedLocation  `json:"Start"`
	Partitions partitionSet    `json:"Partitions"`
	Exempt     []wire.RecordID `json:"Exempt,omitempty"`
}

func encodeTail(t discardedTail) storedTail {
	return storedTail{storedLocation(t.Start), t.Partitions, t.Exempt}
}

func decodeTail(t storedTail) discardedTail {
	return discardedTail{storage.Location(t.Start), t.Partitions, t.Exempt}
}

type storedBoundary struct {
	Epoch        uint64            `json:"Epoch"`
	End          storedLocation    `json:"End"`
	Fingerprints map[uint32]uint64 `json:"Fingerprints,omitempty"`
}

func encodeBoundary(b recoveryBoundary) storedBoundary {
	return storedBoundary{b.Epoch, storedLocation(b.End), b.Fingerprints}
}

func decodeBoundary(b storedBoundary) recoveryBoundary {
	return recoveryBoundary{b.Epoch, storage.Location(b.End), b.Fingerprints}
}

func convertSlice[From, To any](elements []From, convert func(From) To) (converted []To) {
	for _, element := range elements {
		converted = append(converted, convert(element))
	}
	return converted
}
