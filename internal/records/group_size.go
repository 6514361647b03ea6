package records

// GetGroupSize returns the number of servers that hold each record.
func (s *Store) GetGroupSize() int { return s.coordinator.Map().GroupSize }
