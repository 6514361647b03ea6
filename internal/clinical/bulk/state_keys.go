package bulk

import (
	"strings"

	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// StatePrefix begins the key of every record that import keeps for itself.
const StatePrefix = records.ReservedKeyPrefix

// IsStateKey reports whether key begins with StatePrefix.
func IsStateKey(key string) bool { return strings.HasPrefix(key, StatePrefix) }

// SourceStatePath is the path that ParseStateKey returns for the key of a sourceState.
const SourceStatePath = "state"

// ParseStateKey returns the source that key belongs to, and the rest of key. path is empty if there is no such source.
func ParseStateKey(key string) (source, path string) {
	if rest, isStateKey := strings.CutPrefix(key, StatePrefix); isStateKey {
		source, path, _ = strings.Cut(rest, "/")
	}
	return source, path
}

// LegacyMarkerKey is that of a record which exists if a restore may have stored lists of release 0.1.0.
const LegacyMarkerKey = StatePrefix + "legacy"

// ShowsLegacyHistory reports whether the cluster of record may have had lists of release 0.1.0.
func ShowsLegacyHistory(record envelope.Plaintext) bool {
	return record.Key == LegacyMarkerKey || provenance.Decode(record).IsLegacy()
}
