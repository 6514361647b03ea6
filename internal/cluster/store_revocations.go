package cluster

import "crypto/ed25519"

// PublishRevocations signs and durably installs the list as one document, with the given entries added.
// Its version exceeds that of every list with fewer entries.
func (s *Store) PublishRevocations(serials []string, sites []SiteRevocation, key ed25519.PrivateKey) (next *Revocations, err error) {
	if !s.publicKey.Equal(key.Public()) {
		return nil, ErrSignature
	}
	err = s.updateState(true, func(state *storeState) error {
		next, err = state.revocations.signUnion(serials, sites, key)
		state.revocations = next
		return err
	})
	return next, err
}
