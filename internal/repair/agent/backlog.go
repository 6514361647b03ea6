package agent

// backlogEstimate extrapolates, from the partitions that a repair has finished, how many records its server lacks.
// Record IDs are hashes, so an outage leaves about equally many in each partition.
type backlogEstimate struct {
	partitionCount         int
	finishedPartitionCount int
	finishedRecordCount    int // copied in the finished partitions
	foundRecordCount       int // in all partitions, like CopiedRecordCount
	copiedRecordCount      int
}

func (e backlogEstimate) countRemainingRecords() int {
	expectedCount := e.finishedRecordCount * e.partitionCount / max(e.finishedPartitionCount, 1)
	return max(expectedCount, e.foundRecordCount) - e.copiedRecordCount
}
