package wire

// BucketCount is the number of buckets in a partition. Agents of release 0.5.0 compare the
// summaries of the buckets, and then list only those that differ. Later ones compare a Sketch.
const BucketCount = 64

// GetBucket returns the record's bucket.
func (r RecordID) GetBucket() (bucket int) {
	for _, value := range r[:len(r)-1] {
		bucket += int(value)
	}
	return bucket % BucketCount
}

// BucketSet has one bit for each bucket.
type BucketSet uint64

// ContainsRecord reports whether the bucket of record is in the set.
func (s BucketSet) ContainsRecord(record RecordID) bool {
	return s != 0 && s&(1<<record.GetBucket()) != 0
}
