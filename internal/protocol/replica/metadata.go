package replica

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

const metadataFormatVersion = 1

// metadata is the durable state besides the records. The log replaces it atomically.
type metadata struct {
	FormatVersion     int
	ServerID          string
	SignedMap         []byte
	SignedRevocations []byte `json:",omitempty"`
	// Complete has one bit for each partition, set unless it is incomplete.
	Complete  []byte
	Undecided []undecidedRecord `json:",omitempty"`
	// DeletedAt holds the epoch in which a partition was last deleted. Its entries from earlier epochs are void.
	DeletedAt map[uint32]uint64 `json:",omitempty"`
}

type undecidedRecord struct {
	Record []byte
	State  wire.State
}

func (m *metadata) isComplete(index int) bool {
	return index/8 < len(m.Complete) && m.Complete[index/8]&(1<<(index%8)) != 0
}

func decodeMetadata(encoded []byte, serverID string) (metadata, error) {
	var decoded metadata
	if err := json.Unmarshal(encoded, &decoded); err != nil {
		return decoded, fmt.Errorf("decode metadata: %w", err)
	}
	if decoded.FormatVersion != metadataFormatVersion {
		return decoded, fmt.Errorf("metadata format version is %d, expected %d", decoded.FormatVersion, metadataFormatVersion)
	}
	if decoded.ServerID != serverID {
		return decoded, fmt.Errorf("the data belongs to server %q, expected %q", decoded.ServerID, serverID)
	}
	return decoded, nil
}

// encodeMetadata takes the map and the revocations as parameters, because
// a new one must be durable before it is visible. The caller holds controlMutex.
func (r *Replica) encodeMetadata(clusterMap *cluster.Map, revocations *cluster.Revocations) []byte {
	state := metadata{
		FormatVersion:     metadataFormatVersion,
		ServerID:          r.options.ServerID,
		SignedMap:         clusterMap.Signed(),
		SignedRevocations: revocations.Signed(),
		Complete:          make([]byte, (len(r.partitions)+7)/8),
		DeletedAt:         r.deletedAt,
	}
	for index := range r.partitions {
		p := &r.partitions[index]
		if p.state == wire.StateIncomplete {
			continue
		}
		state.Complete[index/8] |= 1 << (index % 8)
		if len(p.undecided) > 0 {
			for _, record := range slices.SortedFunc(maps.Keys(p.undecided), wire.RecordID.Compare) {
				state.Undecided = append(state.Undecided, undecidedRecord{record[:], p.undecided[record]})
			}
		}
	}
	encoded, err := json.Marshal(state)
	if err != nil {
		panic(err) // every field type is encodable
	}
	return encoded
}

func (r *Replica) saveMetadata(clusterMap *cluster.Map, revocations *cluster.Revocations) error {
	if err := r.Err(); err != nil {
		return err
	}
	return r.recordFailure(r.log.SaveMetadata(r.encodeMetadata(clusterMap, revocations)))
}
