// Package survivors keeps the ballots in which the survivors of lost disks were written. Recover and settle store
// such a version in a new ballot, but only the former one shows whether it is a failed write that a backup's value follows.
package survivors

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/atomicfile"
)

const (
	fileName = "survivor-ballots"
	// fileHeader precedes the entries, whose integers are big-endian.
	fileHeader = "maskstore-survivor-ballots/1\n"
)

type entryKey struct {
	Record wire.RecordID
	Digest [32]byte
}

type entry struct {
	Key    entryKey
	Ballot wire.RecordBallot
}

// Ballots is safe for concurrent use. Only the holder of the administrator's lock may call Save. A nil *Ballots is empty.
type Ballots struct {
	path    string
	mutex   sync.Mutex
	encoded []byte
	lowest  map[entryKey]wire.RecordBallot
}

// Load reads the file in the administrator's stateDirectory, if it exists.
func Load(stateDirectory string) (*Ballots, error) {
	b := &Ballots{path: filepath.Join(stateDirectory, fileName), encoded: []byte(fileHeader), lowest: map[entryKey]wire.RecordBallot{}}
	encoded, err := os.ReadFile(b.path)
	if errors.Is(err, fs.ErrNotExist) {
		return b, nil
	} else if err != nil {
		return nil, err
	}
	body, hasHeader := bytes.CutPrefix(encoded, []byte(fileHeader))
	entries := make([]entry, len(body)/binary.Size(entry{}))
	if count, err := binary.Decode(body, binary.BigEndian, entries); err != nil || !hasHeader || count != len(body) {
		return nil, fmt.Errorf("%s is damaged, or has another format than %q; without it, restore compares times", b.path, fileHeader)
	}
	for _, e := range entries {
		b.lowest[e.Key] = e.Ballot
	}
	b.encoded = encoded
	return b, nil
}

// Save makes the ballot of version durable. A lower one of the same value stays, because a repeated command finds its own ballot.
func (b *Ballots) Save(record wire.RecordID, version wire.Version) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	key := entryKey{record, version.Digest}
	if saved, isSaved := b.lowest[key]; isSaved && !version.RecordBallot.Less(saved) {
		return nil
	}
	encoded, _ := binary.Append(b.encoded, binary.BigEndian, entry{key, version.RecordBallot}) // Its size is fixed.
	if err := atomicfile.Write(b.path, encoded, 0o600); err != nil {
		return err
	}
	b.encoded, b.lowest[key] = encoded, version.RecordBallot
	return nil
}

// Find returns the lowest saved ballot of the value that etag names.
func (b *Ballots) Find(record wire.RecordID, etag wire.Version) (ballot wire.RecordBallot, isFound bool) {
	if b == nil {
		return ballot, false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	ballot, isFound = b.lowest[entryKey{record, etag.Digest}]
	return ballot, isFound
}
