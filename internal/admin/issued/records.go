package issued

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"strings"

	"github.com/zeebo/xxh3"
)

// bbolt has no checksums in its data pages. So each stored value starts with a checksum of its record and of the
// following key, and a search that finds nothing has verified the two records between which the key would be.
// Like bbolt, the functions in this file panic if the index is damaged.

const (
	checksumBytes = 8
	// firstKey precedes every other key.
	firstKey = "\x00"
)

type record struct{ key, value string }

// encodeValue returns the stored value of r. nextKey is empty for the last record.
func (r record) encodeValue(nextKey string) []byte {
	checksum := xxh3.HashStringSeed(nextKey, xxh3.HashStringSeed(r.value, xxh3.HashString(r.key)))
	return append(binary.BigEndian.AppendUint64(nil, checksum), r.value...)
}

// iterateRecords yields the last record below start and all later ones, each with the following key.
func (x *Index) iterateRecords(start string) iter.Seq2[record, string] {
	return func(yield func(record, string) bool) {
		cursor := x.bucket.Cursor()
		var key, stored []byte
		if found, _ := cursor.Seek([]byte(start)); found == nil {
			key, stored = cursor.Last()
		} else {
			key, stored = cursor.Prev()
		}
		if key == nil || string(key) >= start {
			panic(fmt.Sprintf("no record precedes the key %q", start))
		}
		for key != nil {
			current := record{string(key), string(stored[checksumBytes:])}
			nextKey, nextStored := cursor.Next()
			isOrdered := nextKey == nil || string(nextKey) >= start
			if !isOrdered || !bytes.Equal(stored, current.encodeValue(string(nextKey))) {
				panic(fmt.Sprintf("the record %q has a wrong checksum or position", current.key))
			}
			if !yield(current, string(nextKey)) {
				return
			}
			key, stored = nextKey, nextStored
		}
	}
}

// findRecord returns the first record at or above key. Its key is empty if there is none.
func (x *Index) findRecord(key string) record {
	for found := range x.iterateRecords(key) {
		if found.key >= key {
			return found
		}
	}
	return record{}
}

// getValue returns "" if key has no record.
func (x *Index) getValue(key string) string {
	if found := x.findRecord(key); found.key == key {
		return found.value
	}
	return ""
}

// listSuffixes returns, in ascending order, the rest of each key that starts with prefix.
func (x *Index) listSuffixes(prefix string) (suffixes []string) {
	for _, nextKey := range x.iterateRecords(prefix) {
		suffix, hasPrefix := strings.CutPrefix(nextKey, prefix)
		if !hasPrefix {
			break
		}
		suffixes = append(suffixes, suffix)
	}
	return suffixes
}

// findNeighbors returns the last record below key, and the first key above it.
func (x *Index) findNeighbors(key string) (previous record, followingKey string) {
	for current, nextKey := range x.iterateRecords(key) {
		if current.key < key {
			previous = current
		}
		if nextKey != key {
			return previous, nextKey
		}
	}
	return previous, ""
}

func (x *Index) writeRecord(written record, nextKey string) error {
	return x.directory.wrapDamage(x.bucket.Put([]byte(written.key), written.encodeValue(nextKey)))
}

func (x *Index) putRecord(added record) error {
	previous, followingKey := x.findNeighbors(added.key)
	if err := x.writeRecord(previous, added.key); err != nil {
		return err
	}
	return x.writeRecord(added, followingKey)
}

func (x *Index) deleteRecord(key string) error {
	if err := x.writeRecord(x.findNeighbors(key)); err != nil {
		return err
	}
	return x.directory.wrapDamage(x.bucket.Delete([]byte(key)))
}
