package e2e

import (
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/protocol/replica"
	"pickett.example/maskstore/internal/server"
	"pickett.example/maskstore/internal/storage"
	"pickett.example/maskstore/internal/testutil/clustertest"
	"pickett.example/maskstore/internal/util/threadsleep"
)

// slowDisk stands for data of ten times the page cache, on a disk that runs many reads of 5 ms at once.
type slowDisk struct {
	storage.FS
	missCount *atomic.Int64
}

type slowFile struct {
	storage.File
	missCount *atomic.Int64
}

func (d slowDisk) Open(name string) (storage.File, error) {
	file, err := d.FS.Open(name)
	return slowFile{file, d.missCount}, err
}

func (d slowDisk) Create(name string) (storage.File, error) {
	file, err := d.FS.Create(name)
	return slowFile{file, d.missCount}, err
}

func (f slowFile) ReadCachedAt(buffer []byte, offset int64) bool {
	if isCached := xxh3.HashSeed(nil, uint64(offset))%10 == 0; !isCached {
		return false
	}
	_, err := f.File.ReadAt(buffer, offset)
	return err == nil
}

func (f slowFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.missCount.Add(1)
	new(threadsleep.Sleeper).Sleep(5 * time.Millisecond) // It blocks its thread, as a real read does.
	return f.File.ReadAt(buffer, offset)
}

// BenchmarkReadsFromSlowDisks reads uniformly through one client, from ten servers in this process.
func BenchmarkReadsFromSlowDisks(b *testing.B) {
	const keyCount = 10_000
	c := clustertest.Start(b, devcluster.Options{})
	var missCount atomic.Int64
	for _, process := range c.Servers {
		restartInTestProcess(b, process, server.Options{ConfigureReplica: func(options *replica.Options) {
			options.FS = slowDisk{storage.DirectoryFS(options.Directory), &missCount}
		}})
	}
	requireNoError(b, c.WaitUntilActive(b.Context()))
	configuration, err := maskstore.LoadConfig(c.ClientConfigPath())
	requireNoError(b, err)
	client, err := maskstore.Open(b.Context(), configuration)
	requireNoError(b, err)
	defer client.Close()
	runCalls := func(callerCount, callCount int, call func(key string) error) {
		var callers errgroup.Group
		callers.SetLimit(callerCount)
		for index := range callCount {
			callers.Go(func() error { return call(strconv.Itoa(index % keyCount)) })
		}
		requireNoError(b, callers.Wait())
	}
	runCalls(64, keyCount, func(key string) error {
		_, err := client.Put(b.Context(), key, make([]byte, 2048))
		return err
	})
	for _, callerCount := range []int{1, 16, 64, 256} {
		b.Run(fmt.Sprint(callerCount, " callers"), func(b *testing.B) {
			missCount.Store(0)
			runCalls(callerCount, b.N, func(key string) error {
				_, err := client.Get(b.Context(), key)
				return err
			})
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "reads/s")
			b.ReportMetric(float64(missCount.Load())/float64(b.N), "disk-reads/op")
		})
	}
}
