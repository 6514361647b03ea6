package cluster

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/cluster/signing"
	"pickett.example/maskstore/internal/pki"
)

var (
	// ErrNotPersisted means that a change is in effect in this process but is not on disk.
	ErrNotPersisted = errors.New("cluster state was not persisted")
	// ErrConflict means that the store already has a different document of the same or a later version.
	ErrConflict = errors.New("conflicting document")
)

// Store holds a host's current map and revocation list, and never goes back to an older one.
// It is safe for concurrent use, and several processes may share its directory.
//
// If the directory is not writable, the store works in memory and starts with a zero ConfirmedAt.
// Every new process then confirms its map with the cluster, instead of trusting an outdated file.
type Store struct {
	publicKey ed25519.PublicKey
	directory string // empty for a store in memory

	diskMutex sync.Mutex // serializes updateState, and is locked before mutex
	mutex     sync.Mutex // serializes changes to state
	state     atomic.Pointer[storeState]
	isUnsaved bool // see Save
}

// storeState is immutable once it is published.
type storeState struct {
	clusterMap  *Map
	revocations *revocation.List
	confirmedAt time.Time
	isDamaged   bool // only in the result of mergeDirectory
}

// NewMemoryStore returns a store that starts with m and persists nothing.
func NewMemoryStore(m *Map) *Store {
	store := &Store{publicKey: m.publicKey}
	store.state.Store(&storeState{clusterMap: m})
	return store
}

// CloneInMemory returns an independent store that starts with the same state and persists nothing.
func (s *Store) CloneInMemory() *Store {
	clone := &Store{publicKey: s.publicKey}
	clone.state.Store(s.state.Load())
	return clone
}

// Map returns the current map.
func (s *Store) Map() *Map { return s.state.Load().clusterMap }

// Revocations returns the current list, which may be nil.
func (s *Store) Revocations() *revocation.List { return s.state.Load().revocations }

// IsRevoked reports whether the current list revokes the certificate.
func (s *Store) IsRevoked(identity pki.Identity) bool { return s.Revocations().IsRevoked(identity) }

// PublicKey returns the key that verifies both documents.
func (s *Store) PublicKey() ed25519.PublicKey { return s.publicKey }

// ConfirmedAt returns the last time at which the map was known to be current.
func (s *Store) ConfirmedAt() time.Time { return s.state.Load().confirmedAt }

// MarkConfirmed records that the map was current at confirmedAt. It can fail only with ErrNotPersisted.
func (s *Store) MarkConfirmed(confirmedAt time.Time) error {
	return s.updateState(false, func(state *storeState) error {
		state.confirmedAt = confirmedAt.Round(0) // The monotonic clock stops during suspend.
		return nil
	})
}

// InstallMap verifies signed and makes it current if its epoch is later. It reports whether Map
// changed, which it may have done even if the error is ErrNotPersisted.
func (s *Store) InstallMap(signed []byte) (changed bool, err error) {
	next, err := ParseMap(signed, s.publicKey)
	if err != nil {
		return false, err
	}
	previous := s.Map()
	if next.Epoch < previous.Epoch || next.ID() == previous.ID() {
		return false, nil
	}
	err = s.updateState(false, func(state *storeState) error { return state.mergeMap(next) })
	return s.Map().ID() != previous.ID(), err
}

// InstallRevocations is like InstallMap, but adds the entries of a revocation list of any version.
func (s *Store) InstallRevocations(signed []byte) (changed bool, err error) {
	next, err := revocation.ParseList(signed, s.publicKey)
	if err != nil {
		return false, err
	}
	previous := s.Revocations()
	if previous.Merge(next) == previous {
		return false, nil
	}
	err = s.updateState(false, func(state *storeState) error {
		state.mergeRevocations(next)
		return nil
	})
	return s.Revocations() != previous, err
}

// PublishMap installs a map that this process signed. It fails with ErrConflict unless next is
// the current map or its direct successor, and changes nothing unless next is durable. So no
// epoch has two maps, provided that a map is sent only after PublishMap succeeded.
func (s *Store) PublishMap(next *Map) error {
	if !next.publicKey.Equal(s.publicKey) {
		return signing.ErrSignature
	}
	return s.updateState(true, func(state *storeState) error {
		if current := state.clusterMap; next.ID() != current.ID() && next.Epoch != current.Epoch+1 {
			return fmt.Errorf("%w: map has epoch %d, expected %d", ErrConflict, next.Epoch, current.Epoch+1)
		}
		return state.mergeMap(next)
	})
}

// updateState applies change to the newest of the states in memory and on disk, persists the
// result and publishes it. If requireDurable is false, it publishes the result even if the disk fails,
// and UpdateInMemory does not wait for its disk I/O.
func (s *Store) updateState(requireDurable bool, change func(*storeState) error) error {
	s.diskMutex.Lock()
	defer s.diskMutex.Unlock()
	if requireDurable { // The state that change has checked must stay current.
		s.mutex.Lock()
		defer s.mutex.Unlock()
	}
	initial := s.state.Load()
	next := *initial
	var persisted storeState
	var diskErr error
	if s.directory != "" {
		var lock io.Closer
		if lock, diskErr = s.lockDirectory(); diskErr == nil {
			defer lock.Close()
			persisted, diskErr = s.mergeDirectory(&next)
		}
	}
	if err := change(&next); err != nil {
		return err
	}
	if s.directory != "" && diskErr == nil {
		diskErr = s.writeDirectory(persisted, next)
	}
	if diskErr != nil && requireDurable {
		return fmt.Errorf("state directory %s: %w", s.directory, diskErr)
	}
	if !requireDurable {
		s.mutex.Lock()
		defer s.mutex.Unlock()
	}
	current := s.state.Load()
	if current != initial { // UpdateInMemory ran during the disk I/O.
		merged := *current
		merged.mergeRevocations(next.revocations)
		if err := merged.mergeMap(next.clusterMap); err != nil {
			diskErr = errors.Join(diskErr, err)
		} else {
			merged.confirmedAt = next.confirmedAt
		}
		next = merged
	}
	s.state.Store(&next)
	s.isUnsaved = diskErr != nil || current != initial
	if diskErr != nil {
		return fmt.Errorf("%w in %s (set state_directory to a writable directory): %w", ErrNotPersisted, s.directory, diskErr)
	}
	return nil
}

func (s *storeState) mergeMap(next *Map) error {
	current := s.clusterMap
	if err := current.CheckSuccessor(next); err != nil {
		return err
	}
	if next.Epoch == current.Epoch && !bytes.Equal(signing.RemoveSignature(next.signed), signing.RemoveSignature(current.signed)) {
		return fmt.Errorf("%w: two maps have epoch %d", ErrConflict, next.Epoch)
	}
	if next.Epoch > current.Epoch {
		s.clusterMap = next
	}
	return nil
}

func (s *storeState) mergeRevocations(next *revocation.List) {
	s.revocations = s.revocations.Merge(next)
}
