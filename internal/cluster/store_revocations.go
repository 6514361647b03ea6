package cluster

import (
	"crypto/ed25519"

	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/cluster/signing"
)

// PublishRevocations signs and durably installs the list as one document, with the given entries added.
// Its version exceeds that of every list with fewer entries.
func (s *Store) PublishRevocations(serials []string, sites []revocation.Site, key ed25519.PrivateKey) (next *revocation.List, err error) {
	if !s.publicKey.Equal(key.Public()) {
		return nil, signing.ErrSignature
	}
	err = s.updateState(true, func(state *storeState) error {
		next, err = state.revocations.SignUnion(serials, sites, key)
		state.revocations = next
		return err
	})
	return next, err
}
