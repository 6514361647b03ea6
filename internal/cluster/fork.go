package cluster

import (
	"errors"

	"pickett.example/maskstore/internal/protocol/wire"
)

// ErrFork means that two signed maps have one epoch.
var ErrFork = errors.New(`two copies of the administrator's directory have signed the same epoch; stop using one of them, and run "maskstore cluster reconcile" in the other`)

// FindFork returns the map in an Exchange reply if it is validly signed, has m's epoch and is not m.
// Otherwise it returns nil. reply may be nil.
func (m *Map) FindFork(reply *wire.Reply) *Map {
	if reply == nil || reply.Control == nil {
		return nil
	}
	other, err := ParseMap(reply.Control.SignedMap, m.publicKey)
	if err != nil || other.Epoch != m.Epoch || other.id == m.id || m.CheckSuccessor(other) != nil {
		return nil
	}
	return other
}

// NewRevertingSuccessor returns an unsigned map that skips an epoch, and whose groups are those of the epoch before m.
func (m *Map) NewRevertingSuccessor() Map {
	next := m.NewSuccessor(m.Servers, m.PreviousServers)
	if m.HasChangedServersSince(m.Epoch - 1) {
		next = m.NewSuccessor(m.PreviousServers, nil)
	}
	next.Epoch++
	next.History = append(next.History, Change{Epoch: next.Epoch})
	return next
}
