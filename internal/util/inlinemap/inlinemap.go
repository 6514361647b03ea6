// Package inlinemap has a map for the many owners that mostly hold no entry or one.
package inlinemap

// Map keeps one entry in the struct itself, where it costs no allocation and no further cache miss.
// The zero value is empty. Unlike a Go map, it frees its memory once it is empty.
type Map[K comparable, V any] struct {
	hasFirst   bool
	firstKey   K
	firstValue V
	others     map[K]V // nil unless it has an entry
}

// Len returns the number of entries.
func (m *Map[K, V]) Len() int {
	if m.hasFirst {
		return len(m.others) + 1
	}
	return len(m.others)
}

// Find returns the value of key, or the zero value.
func (m *Map[K, V]) Find(key K) (value V, isFound bool) {
	if m.hasFirst && m.firstKey == key {
		return m.firstValue, true
	}
	if m.others != nil {
		value, isFound = m.others[key]
	}
	return value, isFound
}

// Get is Find for a caller that takes the zero value for an absent key.
func (m *Map[K, V]) Get(key K) V {
	value, _ := m.Find(key)
	return value
}

// Set adds key, or replaces its value.
func (m *Map[K, V]) Set(key K, value V) {
	if !m.hasFirst {
		if _, isOther := m.Find(key); !isOther {
			m.hasFirst = true
			m.firstKey = key
		}
	}
	if m.hasFirst && m.firstKey == key {
		m.firstValue = value
		return
	}
	if m.others == nil {
		m.others = map[K]V{}
	}
	m.others[key] = value
}

// Delete removes key, if m has it.
func (m *Map[K, V]) Delete(key K) {
	if m.hasFirst && m.firstKey == key {
		*m = Map[K, V]{others: m.others}
		return
	}
	if delete(m.others, key); len(m.others) == 0 {
		m.others = nil
	}
}

// All iterates in no fixed order. The loop may replace or delete the current entry.
func (m *Map[K, V]) All(yield func(K, V) bool) {
	if m.hasFirst && !yield(m.firstKey, m.firstValue) {
		return
	}
	for key, value := range m.others {
		if !yield(key, value) {
			return
		}
	}
}
