//go:build amd64 || arm64

package prefetch

// loadLines prefetches the cache lines at start and every cacheLineBytes after it, up to end.
func loadLines(start, end uintptr)
