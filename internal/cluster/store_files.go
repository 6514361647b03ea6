package cluster

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/cluster/signing"
	"pickett.example/maskstore/internal/util/atomicfile"
)

// The files in a store's directory. Each is replaced atomically, so only writers take the lock.
const (
	mapFileName         = "cluster.map"
	RevocationsFileName = "revocations.list"
	unionFileName       = "revocations.union" // only read: more documents of the list
	confirmedFileName   = "confirmed-at"
	lockFileName        = "state.lock"

	lockTimeout       = 10 * time.Second
	lockRetryInterval = 2 * time.Millisecond
)

// OpenStore returns a store that starts with the newer of the map in mapFile and the map in
// directory. Likewise it reads a RevocationsFileName beside mapFile, if there is one.
// It writes neither. If directory is empty, the store persists nothing.
func OpenStore(mapFile, directory string, key ed25519.PublicKey) (*Store, error) {
	return openStore(mapFile, directory, key, isWritableDirectory)
}

func openStore(mapFile, directory string, key ed25519.PublicKey, isWritable func(directory string) bool) (*Store, error) {
	initial, err := loadDocument(mapFile, key, ParseMap)
	if err != nil {
		return nil, err
	}
	revocations, err := loadDocument(filepath.Join(filepath.Dir(mapFile), RevocationsFileName), key, revocation.ParseList)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	store := NewMemoryStore(initial)
	store.state.Load().revocations = revocations // No other goroutine has the store yet.
	if directory == "" {
		return store, nil
	}
	store.directory = directory
	state := *store.state.Load()
	persisted, err := store.mergeDirectory(&state)
	if err != nil {
		return nil, err
	}
	if persisted.isDamaged || !isWritable(directory) {
		state.confirmedAt = time.Time{}
	}
	store.state.Store(&state)
	return store, nil
}

// Reload installs the documents that other processes have persisted in the store's directory.
func (s *Store) Reload() error {
	return s.updateState(true, func(*storeState) error { return nil })
}

func isWritableDirectory(directory string) bool {
	if atomicfile.CreateDirectory(directory, 0o755) != nil {
		return false
	}
	file, err := os.CreateTemp(directory, ".probe.*")
	return err == nil && errors.Join(file.Close(), os.Remove(file.Name())) == nil
}

func (s *Store) lockDirectory() (io.Closer, error) {
	if err := atomicfile.CreateDirectory(s.directory, 0o755); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), lockTimeout)
	defer cancel()
	lock := flock.New(filepath.Join(s.directory, lockFileName), flock.SetPermissions(0o644))
	if _, err := lock.TryLockContext(ctx, lockRetryInterval); err != nil {
		return nil, fmt.Errorf("lock %s: %w", lock.Path(), err)
	}
	return lock, nil
}

// mergeDirectory merges the persisted state into state, and returns the former. A damaged document counts as missing,
// and voids the confirmation, so a client learns the current documents before its first operation.
func (s *Store) mergeDirectory(state *storeState) (persisted storeState, err error) {
	// The time is read first and written last, so it never vouches for a map older than the one that was confirmed.
	persisted.confirmedAt = s.readConfirmation()
	persisted.clusterMap, err = loadDocument(filepath.Join(s.directory, mapFileName), s.publicKey, ParseMap)
	if err == nil {
		err = state.mergeMap(persisted.clusterMap)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		if persisted.isDamaged = s.isDamagedFile(mapFileName); !persisted.isDamaged {
			return persisted, err
		}
	}
	if persisted.clusterMap != nil && persisted.confirmedAt.After(state.confirmedAt) {
		state.confirmedAt = persisted.confirmedAt
	}
	for _, name := range []string{unionFileName, RevocationsFileName} { // A writer removes the first after it has replaced the second.
		list, err := loadDocument(filepath.Join(s.directory, name), s.publicKey, revocation.ParseList)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			if persisted.isDamaged = s.isDamagedFile(name); !persisted.isDamaged {
				return persisted, err
			}
		}
		persisted.mergeRevocations(list)
	}
	state.mergeRevocations(persisted.revocations)
	return persisted, nil
}

// CheckFiles returns an error if the store's directory has a damaged document, which OpenStore treats as missing.
func (s *Store) CheckFiles() error {
	for _, name := range []string{mapFileName, RevocationsFileName, unionFileName} {
		if s.directory != "" && s.isDamagedFile(name) {
			return fmt.Errorf("%s is damaged", filepath.Join(s.directory, name))
		}
	}
	return nil
}

// isDamagedFile reports whether a readable file has no valid signature, and is not another cluster's map either.
func (s *Store) isDamagedFile(name string) bool {
	signed, err := os.ReadFile(filepath.Join(s.directory, name))
	if err != nil {
		return false
	}
	if _, err := parseAmendedMap(signed, s.publicKey); err == nil || s.hasValidSignature(signed) {
		return false // A map with an extension has more than signing.LineCount lines.
	}
	for lines := range slices.Chunk(slices.Collect(bytes.Lines(signed)), signing.LineCount) {
		if len(lines) < signing.LineCount {
			return true
		}
		if !s.hasValidSignature(slices.Concat(lines...)) {
			var other Map
			isForeign := json.Unmarshal(lines[1], &other) == nil && other.ClusterID != "" &&
				other.ClusterID != s.Map().ClusterID && !bytes.Equal(other.RecordIDCheck, s.Map().RecordIDCheck)
			return !isForeign
		}
	}
	return len(signed) == 0
}

// hasValidSignature reports whether signed is one document, of any type, from this cluster's authority.
func (s *Store) hasValidSignature(signed []byte) bool {
	header, _, _ := bytes.Cut(signed, []byte("\n"))
	format := signing.Format{Header: string(header), MaxBytes: revocation.MaxListBytes}
	return format.Parse(signed, s.publicKey, new(json.RawMessage)) == nil
}

// writeDirectory writes the parts of next that differ from persisted.
func (s *Store) writeDirectory(persisted, next storeState) error {
	if persisted.isDamaged { // The time must not vouch for the replacement, which may be older.
		if err := s.writeFile(confirmedFileName, nil); err != nil {
			return err
		}
		persisted.confirmedAt = time.Time{}
	}
	if persisted.clusterMap == nil || persisted.clusterMap.Epoch < next.clusterMap.Epoch {
		if err := s.writeFile(mapFileName, next.clusterMap.signed); err != nil {
			return err
		}
	}
	if merged := persisted.revocations.Merge(next.revocations); merged != persisted.revocations || merged != nil && persisted.isDamaged {
		if err := s.writeRevocations(merged); err != nil {
			return err
		}
	}
	if persisted.confirmedAt.Equal(next.confirmedAt) {
		return nil
	}
	return s.writeFile(confirmedFileName, formatConfirmation(next.confirmedAt))
}

func (s *Store) writeRevocations(list *revocation.List) error {
	if err := s.writeFile(RevocationsFileName, list.Signed()); err != nil {
		return err
	}
	return os.RemoveAll(filepath.Join(s.directory, unionFileName))
}

// writeFile requires the directory's lock.
func (s *Store) writeFile(name string, data []byte) error {
	path := filepath.Join(s.directory, name)
	atomicfile.RemoveTemporaryFiles(path, 0)
	return atomicfile.Write(path, data, 0o644)
}

func loadDocument[T any](path string, key ed25519.PublicKey, parse func([]byte, ed25519.PublicKey) (*T, error)) (*T, error) {
	signed, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	document, err := parse(signed, key)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return document, nil
}
