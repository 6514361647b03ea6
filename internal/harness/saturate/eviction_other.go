//go:build !linux

package saturate

import "os"

// evictPages does nothing, because servers run only on Linux.
func evictPages(*os.File, int64) {}
