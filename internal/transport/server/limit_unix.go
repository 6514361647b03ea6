//go:build unix

package server

import (
	"math"

	"golang.org/x/sys/unix"
)

// getDescriptorLimit returns the soft limit, which the Go runtime has raised to the hard limit.
func getDescriptorLimit() int {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &limit); err != nil {
		return math.MaxInt32 // accept then reports EMFILE, which also evicts
	}
	return int(min(limit.Cur, math.MaxInt32))
}
