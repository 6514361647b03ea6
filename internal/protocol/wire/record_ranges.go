package wire

// RecordRangeCount is the number of ranges into which archives divide the record IDs.
const RecordRangeCount = 256

// GetRange returns the index of the range that contains id. A range consists of consecutive partitions.
func (id RecordID) GetRange() int { return int(id[0]) }

// RecordRanges is a set of range indexes. Archives store its JSON form.
type RecordRanges [RecordRangeCount / 64]uint64

// AllRecordRanges contains every record.
var AllRecordRanges = RecordRanges{}.Invert()

// Contains reports whether the range with index is in r.
func (r RecordRanges) Contains(index int) bool { return r[index/64]>>(index%64)&1 == 1 }

// Add adds the range with index.
func (r *RecordRanges) Add(index int) { r[index/64] |= 1 << (index % 64) }

// IsEmpty reports whether r contains no range.
func (r RecordRanges) IsEmpty() bool { return r == RecordRanges{} }

// Invert returns the ranges that r lacks.
func (r RecordRanges) Invert() RecordRanges {
	for index := range r {
		r[index] = ^r[index]
	}
	return r
}

// Intersect returns the ranges that are in both r and other.
func (r RecordRanges) Intersect(other RecordRanges) RecordRanges {
	for index := range r {
		r[index] &= other[index]
	}
	return r
}

// Subtract returns the ranges of r that other lacks.
func (r RecordRanges) Subtract(other RecordRanges) RecordRanges { return r.Intersect(other.Invert()) }

// ListIndexes returns the ascending indexes of the ranges in r.
func (r RecordRanges) ListIndexes() (indexes []int) {
	for index := range RecordRangeCount {
		if r.Contains(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
