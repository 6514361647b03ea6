package provenance

import "slices"

// HasSameImports reports whether both values reflect the same write of each source.
func (p Provenance) HasSameImports(other Provenance) bool { return slices.Equal(p.marks, other.marks) }
