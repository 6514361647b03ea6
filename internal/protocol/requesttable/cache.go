package requesttable

import (
	"slices"
	"sync"

	"pickett.example/maskstore/internal/protocol/wire"
)

// maxCachedCount bounds a Cache to that many times wire.MaxTableBytes.
const maxCachedCount = 32

// Cache keeps a client's latest table of each record that has evicted requests. It is safe for concurrent use.
// A nil Cache keeps nothing.
type Cache struct {
	mutex  sync.Mutex
	tables []cachedTable // the latest is last
}

type cachedTable struct {
	record    wire.RecordID
	reference Reference
}

// GetReference returns the zero Reference if c has no table of record.
func (c *Cache) GetReference(record wire.RecordID) Reference {
	if c == nil {
		return Reference{}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cached := range c.tables {
		if cached.record == record {
			return cached.reference
		}
	}
	return Reference{}
}

// AddTable keeps encoded if it has a group. The caller must not modify it afterwards.
func (c *Cache) AddTable(record wire.RecordID, encoded []byte) {
	reference := NewReference(encoded)
	if c == nil || len(reference.GroupHashes) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.tables = slices.DeleteFunc(c.tables, func(cached cachedTable) bool { return cached.record == record })
	if len(c.tables) == maxCachedCount {
		c.tables = slices.Delete(c.tables, 0, 1)
	}
	c.tables = append(c.tables, cachedTable{record, reference})
}
