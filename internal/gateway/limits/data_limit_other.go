//go:build !linux

package limits

import "math"

func getDataLimit() uint64 { return math.MaxUint64 }
