package saturate

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"time"

	"pickett.example/maskstore/internal/util/clock"
)

const evictionInterval = 100 * time.Millisecond

// startEviction keeps all but cachedShare of each file in directory out of the page cache, until stop is called.
// That imitates data which exceeds the memory, and needs neither as much data nor a privilege.
func startEviction(ctx context.Context, directory string, cachedShare float64) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var goroutine sync.WaitGroup
	goroutine.Go(func() {
		for isRunning := true; isRunning; isRunning = clock.Sleep(ctx, evictionInterval) {
			entries, _ := os.ReadDir(directory)
			for _, entry := range entries {
				// Compaction may have removed the file.
				if file, err := os.Open(filepath.Join(directory, entry.Name())); err == nil {
					if info, err := file.Stat(); err == nil {
						evictPages(file, int64(cachedShare*float64(info.Size())))
					}
					_ = file.Close()
				}
			}
		}
	})
	return func() {
		cancel()
		goroutine.Wait()
	}
}
