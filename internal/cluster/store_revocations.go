package cluster

import "crypto/ed25519"

// PublishRevocations signs and durably installs the list as one document, with the given entries added.
// Its version exceeds that of every list with fewer entries.
func (s *Store) PublishRevocations(serials []string, sites []SiteRevocation, key ed25519.PrivateKey) (*Revocations, error) {
	return s.updateRevocations(serials, sites, key, true)
}

// StageRevocations is like PublishRevocations, but exceeds the last published version only by 1, as any later list does.
// It is for a store that may lack some of
// the servers' entries, because a host of release 0.3.0 replaces its list with any that has a higher version.
func (s *Store) StageRevocations(serials []string, sites []SiteRevocation, key ed25519.PrivateKey) error {
	_, err := s.updateRevocations(serials, sites, key, false)
	return err
}

func (s *Store) updateRevocations(serials []string, sites []SiteRevocation, key ed25519.PrivateKey, raisesVersion bool) (next *Revocations, err error) {
	if !s.publicKey.Equal(key.Public()) {
		return nil, ErrSignature
	}
	err = s.updateState(true, func(state *storeState) error {
		next, err = state.revocations.signUnion(serials, sites, key, raisesVersion)
		state.revocations = next
		return err
	})
	return next, err
}
