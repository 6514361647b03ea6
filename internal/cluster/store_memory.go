package cluster

// UpdateInMemory runs update on a copy of the store that persists nothing, and takes over the result, even after an error.
// It leaves the disk to a later Save. A client that loses a map in a crash is merely behind. A server must not use it.
func (s *Store) UpdateInMemory(update func(*Store) error) (hasChanged bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clone := s.CloneInMemory()
	err = update(clone)
	hasChanged = s.state.Swap(clone.state.Load()) != clone.state.Load()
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
