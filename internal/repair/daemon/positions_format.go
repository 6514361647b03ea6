package daemon

import (
	"encoding/json"
	"fmt"
	"strings"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/positions"
)

// This file defines the stored form of the disk positions. Its JSON keys are frozen.

const (
	positionFormatVersion = 1
	// unreadableKeySuffix follows a server's ID in the key of positions.Entry.Unreadable.
	// Release 0.6.0 also wrote a key with "/" for each replaced directory, which is ignored.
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
	// Release 0.6.0 neither writes nor reads these two.
	DirectoryNumber uint64            `json:"DirectoryNumber,omitzero"`
	Previous        storedLogPosition `json:"Previous,omitzero"`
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

func encodePositions(entries map[string]positions.Entry) ([]byte, error) {
	servers := make(map[string]storedDiskPosition, len(entries))
	for serverID, entry := range entries {
		stored := encodeDiskPosition(entry.DiskPosition)
		stored.DirectoryNumber = entry.DirectoryNumber
		stored.Previous = storedLogPosition(entry.Previous)
		servers[serverID] = stored
		if entry.Unreadable.OpeningID != 0 {
			servers[serverID+unreadableKeySuffix] = encodeDiskPosition(entry.Unreadable)
		}
	}
	return json.Marshal(positionDocument{positionFormatVersion, servers})
}

func decodePositions(data []byte) (map[string]positions.Entry, error) {
	var document positionDocument
	if err := json.Unmarshal(data, &document); err != nil {
		return nil, err
	}
	if document.FormatVersion != positionFormatVersion {
		return nil, fmt.Errorf("format version is %d, expected %d", document.FormatVersion, positionFormatVersion)
	}
	entries := make(map[string]positions.Entry, len(document.Servers))
	for key := range document.Servers {
		serverID, _, _ := strings.Cut(key, "/")
		stored := document.Servers[serverID]
		entries[serverID] = positions.Entry{
			DiskPosition:    decodeDiskPosition(stored),
			Unreadable:      decodeDiskPosition(document.Servers[serverID+unreadableKeySuffix]),
			DirectoryNumber: stored.DirectoryNumber,
			Previous:        wire.LogPosition(stored.Previous),
		}
	}
	return entries, nil
}
