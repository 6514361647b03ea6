package wire

import "math/bits"

// BucketCount is the number of buckets in a partition. Repair agents compare the
// summaries of the buckets, and then list only those that differ.
const BucketCount = 64

// GetBucket returns the record's bucket. It ignores the last byte, so a record shares the bucket with its auxiliary registers.
func (r RecordID) GetBucket() (bucket int) {
	for _, value := range r[:len(r)-1] {
		bucket += int(value)
	}
	return bucket % BucketCount
}

// BucketSet is a set of buckets.
type BucketSet uint64

// Add inserts bucket.
func (s *BucketSet) Add(bucket int) { *s |= 1 << bucket }

// ContainsRecord reports whether the bucket of record is in the set.
func (s BucketSet) ContainsRecord(record RecordID) bool {
	return s != 0 && s&(1<<record.GetBucket()) != 0
}

// Len returns the number of buckets.
func (s BucketSet) Len() int { return bits.OnesCount64(uint64(s)) }
