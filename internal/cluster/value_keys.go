package cluster

import (
	"bytes"
	"slices"
)

const valueKeyIDBytes = 4

// ListValueKeyIDs returns the IDs of all keys with which records may be encrypted, the active one last.
func (m *Map) ListValueKeyIDs() [][]byte {
	return append(slices.Clone(m.ReplacedValueKeyIDs), m.ValueKeyID)
}

// IsValueKeyReplaced reports whether ReplacedValueKeyIDs contains keyID.
func (m *Map) IsValueKeyReplaced(keyID []byte) bool {
	return slices.ContainsFunc(m.ReplacedValueKeyIDs, func(replacedID []byte) bool { return bytes.Equal(replacedID, keyID) })
}

// SetValueKey makes keyID the active key of an unsigned map. It records the previous key and earlierIDs as replaced.
func (m *Map) SetValueKey(keyID []byte, earlierIDs ...[]byte) {
	knownIDs := slices.Concat(earlierIDs, m.ListValueKeyIDs())
	m.ValueKeyID, m.ReplacedValueKeyIDs = keyID, nil
	for _, id := range knownIDs {
		if len(id) > 0 && !bytes.Equal(id, keyID) && !m.IsValueKeyReplaced(id) {
			m.ReplacedValueKeyIDs = append(m.ReplacedValueKeyIDs, id)
		}
	}
}

// encodeValueKeyIDs appends the replaced IDs to ValueKeyID, which is their only field in the signed format.
func (m *Map) encodeValueKeyIDs() {
	m.ValueKeyID, m.ReplacedValueKeyIDs = slices.Concat(m.ValueKeyID, slices.Concat(m.ReplacedValueKeyIDs...)), nil
}

// decodeValueKeyIDs is the inverse of encodeValueKeyIDs.
func (m *Map) decodeValueKeyIDs() {
	if ids := slices.Collect(slices.Chunk(m.ValueKeyID, valueKeyIDBytes)); len(ids) > 1 {
		m.ValueKeyID, m.ReplacedValueKeyIDs = ids[0], ids[1:]
	}
}
