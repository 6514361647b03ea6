package plan

import (
	"encoding/binary"
	"strings"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
)

// FormatUnlistedKey returns the key of the list for one resource that has no patient. It holds
// a Medication for later prescriptions, and its ledger remembers a state that an older export must not replace.
func FormatUnlistedKey(source string, name fhir.Name) string {
	return bulk.StatePrefix + source + "/unlisted/" + string(name)
}

// ShardCount is the number of records that hold the ledgers of one source. It is part of the stored format.
const ShardCount = 4096

// GetShard returns the shard that holds the ledger of the list with key.
func GetShard(key string) int { return int(xxh3.HashString(key) % ShardCount) }

// GetPatientShard returns the shard that holds the binding of patient.
func GetPatientShard(patient fhir.SourcePatient) int { return int(patient % ShardCount) }

// ShardSet is a set of shards. The zero ShardSet is empty.
type ShardSet [ShardCount / 8]byte

// AddShard adds shard to s.
func (s *ShardSet) AddShard(shard int) { s[shard/8] |= 1 << (shard % 8) }

// AddShards adds the shards of other to s.
func (s *ShardSet) AddShards(other ShardSet) {
	for index, bits := range other {
		s[index] |= bits
	}
}

// HasShard reports whether shard is in s.
func (s *ShardSet) HasShard(shard int) bool { return s[shard/8]&(1<<(shard%8)) != 0 }

const (
	// sortKeySeparator is below every character of a key or a name.
	sortKeySeparator = "\x00"
	listPrefixBytes  = 3
)

// GetPhase orders the lists. The merge of a patient's list needs the Medications, which are unlisted resources.
// A Patient comes last, because the FHIR API takes an absent list for an empty one once the chart has a Patient.
func GetPhase(key string) byte {
	switch {
	case bulk.IsStateKey(key):
		return 0
	case chart.IsPatientKey(key):
		return 2
	}
	return 1
}

// formatListSortKey orders the lists by phase, and then by shard.
func formatListSortKey(key string, name fhir.Name) string {
	prefix := []byte{GetPhase(key)}
	return string(binary.BigEndian.AppendUint16(prefix, uint16(GetShard(key)))) + key + sortKeySeparator + string(name)
}

func parseListSortKey(sortKey string) (string, fhir.Name) {
	key, name, _ := strings.Cut(sortKey[listPrefixBytes:], sortKeySeparator)
	return key, fhir.Name(name)
}
