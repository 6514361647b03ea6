package limits

import (
	"math"
	"syscall"
)

// getDataLimit returns the process's RLIMIT_DATA in bytes.
func getDataLimit() uint64 {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_DATA, &limit) != nil {
		return math.MaxUint64
	}
	return limit.Cur
}
