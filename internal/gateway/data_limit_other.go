//go:build !linux

package gateway

import "math"

func getDataLimit() uint64 { return math.MaxUint64 }
