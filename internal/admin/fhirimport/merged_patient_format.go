package fhirimport

import (
	"slices"

	"pickett.example/maskstore/internal/stateformat"
)

// SelectFormat keeps release 0.6.0 from a shard that tracks marks without a gap, such as those of a patient merge.
// That release would clear them.
func (s *ledgerShard) SelectFormat() byte {
	for _, binding := range s.Bindings {
		if len(binding.MarkedKeys) > 0 && !slices.Equal(binding.MarkedKeys, binding.ListIncompleteKeys()) {
			return stateformat.LastingMarks
		}
	}
	return stateformat.Current
}
