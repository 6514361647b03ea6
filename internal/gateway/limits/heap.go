package limits

// DefaultHeapBytes is the memory limit of the Go runtime with which the process stays within 512 MiB.
const DefaultHeapBytes = 352 << 20

// GetHeapLimit returns the default memory limit for the Go runtime, in bytes.
func GetHeapLimit() int64 { return ComputeHeapLimit(getDataLimit()) }

// ComputeHeapLimit leaves half of dataLimitBytes for pages that the runtime has released but not unmapped, which
// RLIMIT_DATA counts too. Small objects fragment the heap, so that large values need new mappings.
func ComputeHeapLimit(dataLimitBytes uint64) int64 {
	return int64(min(DefaultHeapBytes, dataLimitBytes/2))
}

// ComputeTotalBytes returns the size of the Memory under a runtime limit of heapBytes. The rest is for garbage and for the client.
func ComputeTotalBytes(heapBytes int64) int {
	const maxTotalBytes = 1<<31 - 1 // GOMEMLIMIT=off is the largest int64.
	return int(min(heapBytes/5*4, maxTotalBytes))
}
