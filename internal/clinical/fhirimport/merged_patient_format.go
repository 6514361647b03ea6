package fhirimport

import (
	"slices"

	"pickett.example/maskstore/internal/records/stateformat"
)

// SelectFormat keeps release 0.6.0 from a shard that tracks marks without a gap, such as those of a patient merge.
// That release would clear them. It would also misread the gap of a join, and the omission of a duplicate.
func (s *ledgerShard) SelectFormat() byte {
	for _, binding := range s.Bindings {
		hasLastingMarks := len(binding.MarkedKeys) > 0 && !slices.Equal(binding.MarkedKeys, binding.ListIncompleteKeys())
		if hasLastingMarks || binding.HasMembershipGap() {
			return stateformat.LastingMarks
		}
	}
	return stateformat.Current
}
