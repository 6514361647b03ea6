package simulation

import (
	"bytes"
	"crypto/sha256"
	"errors"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/positions"
)

// positionTable is a positions.Store that outlives its agents.
type positionTable map[string]positions.Entry

func (t positionTable) GetEntry(serverID string) positions.Entry { return t[serverID] }

func (t positionTable) SetEntry(serverID string, entry positions.Entry) { t[serverID] = entry }

func (positionTable) ListsAsReplaced(string, uint64) bool { return false }

// positionSigner is a positions.Signer whose signature is a hash, which no simulated liar computes.
type positionSigner struct{}

func (positionSigner) Sign(statement []byte) (certificate, signature []byte) {
	digest := sha256.Sum256(statement)
	return nil, digest[:]
}

func (s positionSigner) Verify(statement, _, signature []byte) error {
	if _, expected := s.Sign(statement); !bytes.Equal(signature, expected) {
		return errors.New("the signature does not match the statement")
	}
	return nil
}

// replayPositions returns any table that an agent has sent to a liar, and may give it a later stamp.
func (a *adversary) replayPositions(received wire.PositionTable) *wire.PositionTable {
	a.positionTables = append(a.positionTables, received)
	replayed := drawElement(a.random, a.positionTables...)
	replayed.Stamp.Sequence += drawElement[uint64](a.random, 0, 0, 1<<40)
	return &replayed
}
