package daemon

import (
	"encoding/json"
	"fmt"

	"pickett.example/maskstore/internal/protocol/wire"
)

// This file defines the stored form of the disk positions. Its JSON keys are frozen.

const positionFormatVersion = 1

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
}

type storedLogPosition struct {
	DirectoryID uint64 `json:"DirectoryID"`
	Generation  uint64 `json:"Generation"`
	Segment     uint32 `json:"Segment"`
	Length      uint32 `json:"Length"`
}

func encodePositions(positions map[string]wire.DiskPosition) ([]byte, error) {
	servers := make(map[string]storedDiskPosition, len(positions))
	for serverID, position := range positions {
		servers[serverID] = storedDiskPosition{
			OpeningID:         position.OpeningID,
			AtOpening:         storedLogPosition(position.AtOpening),
			Current:           storedLogPosition(position.Current),
			BeforeRepair:      storedLogPosition(position.BeforeRepair),
			HasUnreadableData: position.HasUnreadableData,
		}
	}
	return json.Marshal(positionDocument{positionFormatVersion, servers})
}

func decodePositions(data []byte) (map[string]wire.DiskPosition, error) {
	var document positionDocument
	if err := json.Unmarshal(data, &document); err != nil {
		return nil, err
	}
	if document.FormatVersion != positionFormatVersion {
		return nil, fmt.Errorf("format version is %d, expected %d", document.FormatVersion, positionFormatVersion)
	}
	positions := make(map[string]wire.DiskPosition, len(document.Servers))
	for serverID, stored := range document.Servers {
		positions[serverID] = wire.DiskPosition{
			OpeningID:         stored.OpeningID,
			AtOpening:         wire.LogPosition(stored.AtOpening),
			Current:           wire.LogPosition(stored.Current),
			BeforeRepair:      wire.LogPosition(stored.BeforeRepair),
			HasUnreadableData: stored.HasUnreadableData,
		}
	}
	return positions, nil
}
