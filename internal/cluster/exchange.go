package cluster

import (
	"errors"
	"fmt"

	"pickett.example/maskstore/internal/protocol/wire"
)

// ErrInvalidUpdate means that a server sent a map or a revocation list that did not verify.
var ErrInvalidUpdate = errors.New("server sent an unusable map or revocation list")

// NewExchangeRequest returns an Exchange with the documents that the sender of lastReply lacks.
// lastReply answers an Exchange or a Status, or is nil.
func (s *Store) NewExchangeRequest(lastReply *wire.Reply) (request *wire.Request, hasUpdates bool) {
	clusterMap, revocations := s.Map(), s.Revocations()
	control := &wire.ControlRequest{RevocationVersion: revocations.GetVersion()}
	if lastReply != nil && lastReply.Map.Epoch < clusterMap.Epoch {
		control.SignedMap = clusterMap.Signed()
	}
	if lastReply != nil && lastReply.Control.RevocationVersion < control.RevocationVersion {
		control.SignedRevocations = revocations.Signed()
	}
	return &wire.Request{Kind: wire.KindExchange, Map: clusterMap.ID(), Control: control}, control.SignedMap != nil || control.SignedRevocations != nil
}

// InstallUpdates verifies and installs the documents in the reply to an Exchange.
// Its error wraps ErrInvalidUpdate or, if the documents are in effect, only ErrNotPersisted.
func (s *Store) InstallUpdates(reply *wire.Reply) error {
	var mapErr, revocationsErr error
	if signed := reply.Control.SignedMap; len(signed) > 0 {
		_, mapErr = s.InstallMap(signed)
	}
	if signed := reply.Control.SignedRevocations; len(signed) > 0 {
		_, revocationsErr = s.InstallRevocations(signed)
	}
	for _, err := range []error{mapErr, revocationsErr} {
		if err != nil && !errors.Is(err, ErrNotPersisted) {
			return fmt.Errorf("%w: %w", ErrInvalidUpdate, err)
		}
	}
	return errors.Join(mapErr, revocationsErr)
}

// InstallUpdatesInMemory is like InstallUpdates, but leaves the disk to a later Save, and reports whether anything
// has changed. A client that loses a map in a crash is merely behind. A server must not use it.
func (s *Store) InstallUpdatesInMemory(reply *wire.Reply) (hasChanged bool, err error) {
	if len(reply.Control.SignedMap)+len(reply.Control.SignedRevocations) == 0 {
		return false, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	staged := s.CloneInMemory()
	err = staged.InstallUpdates(reply)
	hasChanged = s.state.Swap(staged.state.Load()) != staged.state.Load()
	s.isUnsaved = s.isUnsaved || hasChanged
	return hasChanged, err
}

// Save persists what is only in memory. It fails with ErrNotPersisted, or if the directory has a fork.
func (s *Store) Save() error {
	s.mutex.Lock()
	isUnsaved := s.isUnsaved
	s.mutex.Unlock()
	if !isUnsaved {
		return nil
	}
	return s.updateState(false, func(*storeState) error { return nil })
}
