package daemon

import (
	"encoding/json"
	"fmt"
	"maps"
	"strings"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/positions"
)

// This file defines the stored form of the disk positions. Its JSON keys are frozen.

const (
	positionFormatVersion = 1
	// unreadableKeySuffix follows a server's ID in the key of positions.Entry.Unreadable.
	// Release 0.6.0 also wrote a key with "/" and the ID of each replaced directory. Those keys are kept, and none is added.
	unreadableKeySuffix = "/unreadable"
)

type positionDocument struct {
	FormatVersion int                           `json:"FormatVersion"`
	Servers       map[string]storedDiskPosition `json:"Servers"`
}

type storedDiskPosition struct {
	OpeningID         uint64            `json:"OpeningID"`
	AtOpening         storedLogPosition `json:"AtOpening"`
	Current           storedLogPosition `json:"Current"`
	BeforeRepair      storedLogPosition `json:"BeforeRepair"`
	HasUnreadableData bool              `json:"HasUnreadableData"`
	// Release 0.6.0 neither writes nor reads the remaining keys.
	DirectoryNumber uint64            `json:"DirectoryNumber,omitzero"`
	OwnNumber       uint64            `json:"OwnNumber,omitzero"`
	Previous        storedLogPosition `json:"Previous,omitzero"`
	TermPartition   uint32            `json:"TermPartition,omitzero"`
	Term            uint64            `json:"Term,omitzero"`
}

type storedLogPosition struct {
	DirectoryID uint64 `json:"DirectoryID"`
	Generation  uint64 `json:"Generation"`
	Segment     uint32 `json:"Segment"`
	Length      uint32 `json:"Length"`
}

func encodeDiskPosition(position wire.DiskPosition) storedDiskPosition {
	return storedDiskPosition{
		OpeningID:         position.OpeningID,
		AtOpening:         storedLogPosition(position.AtOpening),
		Current:           storedLogPosition(position.Current),
		BeforeRepair:      storedLogPosition(position.BeforeRepair),
		HasUnreadableData: position.HasUnreadableData,
	}
}

func decodeDiskPosition(stored storedDiskPosition) wire.DiskPosition {
	return wire.DiskPosition{
		OpeningID:         stored.OpeningID,
		AtOpening:         wire.LogPosition(stored.AtOpening),
		Current:           wire.LogPosition(stored.Current),
		BeforeRepair:      wire.LogPosition(stored.BeforeRepair),
		HasUnreadableData: stored.HasUnreadableData,
	}
}

// replacedDirectories has the keys that formatReplacedKey returns.
type replacedDirectories map[string]storedDiskPosition

func formatReplacedKey(serverID string, directoryID uint64) string {
	return fmt.Sprintf("%s/%x", serverID, directoryID)
}

func encodePositions(entries map[string]positions.Entry, replaced replacedDirectories) ([]byte, error) {
	servers := make(map[string]storedDiskPosition, len(entries))
	maps.Copy(servers, replaced)
	for serverID, entry := range entries {
		stored := encodeDiskPosition(entry.DiskPosition)
		stored.DirectoryNumber = entry.DirectoryNumber
		stored.OwnNumber = entry.OwnNumber
		stored.Previous = storedLogPosition(entry.Previous)
		stored.TermPartition = entry.Term.Partition
		stored.Term = entry.Term.Term
		servers[serverID] = stored
		if entry.Unreadable.OpeningID != 0 {
			servers[serverID+unreadableKeySuffix] = encodeDiskPosition(entry.Unreadable)
		}
	}
	return json.Marshal(positionDocument{positionFormatVersion, servers})
}

func decodePositions(data []byte) (map[string]positions.Entry, replacedDirectories, error) {
	var document positionDocument
	if err := json.Unmarshal(data, &document); err != nil {
		return nil, nil, err
	}
	if document.FormatVersion != positionFormatVersion {
		return nil, nil, fmt.Errorf("format version is %d, expected %d", document.FormatVersion, positionFormatVersion)
	}
	entries := make(map[string]positions.Entry, len(document.Servers))
	replaced := replacedDirectories{}
	for key, position := range document.Servers {
		serverID, _, _ := strings.Cut(key, "/")
		if key == formatReplacedKey(serverID, position.Current.DirectoryID) {
			replaced[key] = position
		}
		stored := document.Servers[serverID]
		entries[serverID] = positions.Entry{
			DiskPosition:    decodeDiskPosition(stored),
			Unreadable:      decodeDiskPosition(document.Servers[serverID+unreadableKeySuffix]),
			DirectoryNumber: stored.DirectoryNumber,
			OwnNumber:       stored.OwnNumber,
			Previous:        wire.LogPosition(stored.Previous),
			Term:            wire.PartitionTerm{Partition: stored.TermPartition, Term: stored.Term},
		}
	}
	return entries, replaced, nil
}
