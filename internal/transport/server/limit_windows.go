package server

import "math"

// getDescriptorLimit returns a count that is never reached, because Windows has no such limit on sockets.
func getDescriptorLimit() int { return math.MaxInt32 }
