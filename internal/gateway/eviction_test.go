package gateway

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"

	"pickett.example/maskstore/internal/gateway/limits"
)

// blockedCloseConnection is a connection whose Close has no effect yet, as while TLS writes its alert.
type blockedCloseConnection struct{ net.Conn }

func (blockedCloseConnection) Close() error { return nil }

func TestHeadersWaitUntilEvictedOnesAreReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipes := &pipeListener{t: t, connections: make(chan net.Conn, 1)}
		listener := meteredListener{Listener: pipes, limit: newConnectionLimit()}
		// startReader reads headers that are charged at least chargedBytes, and then waits for more.
		startReader := func(chargedBytes int) (net.Conn, chan error) {
			headers := strings.Repeat("x:\r\n", chargedBytes/headerLineBytes)
			pipes.openConnection(headers)
			pipes.connections <- blockedCloseConnection{<-pipes.connections}
			connection, err := listener.Accept()
			requireNoError(t, err)
			listener.recordState(connection, http.StateNew)
			results := make(chan error, 2)
			go func() {
				for range cap(results) {
					_, err := connection.Read(make([]byte, len(headers)))
					results <- err
				}
			}()
			synctest.Wait()
			return connection, results
		}
		evicted, evictedResults := startReader(maxConnectionBytes)
		if len(evictedResults) != cap(evictedResults) {
			t.Error("an evicted connection still waits for input")
		}
		if err := <-evictedResults; !errors.Is(err, net.ErrClosed) {
			t.Errorf("the read that exceeded maxConnectionBytes returned %v, expected net.ErrClosed", err)
		}
		_, results := startReader(headerLineBytes)
		if len(results) > 0 {
			t.Error("headers were read while an evicted connection held maxConnectionBytes")
		}
		listener.recordState(evicted, http.StateClosed)
		requireNoError(t, <-results)
	})
}

func TestEvictedRequestsStopWaiting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, listener := newFixture(t), &pipeListener{t: t, connections: make(chan net.Conn)}
		defer f.exhaustMemory(limits.Batch).Release()
		defer f.exhaustMemory(limits.SmallOperation).Release()
		f.startServer(listener)
		listener.openConnection(formatBatchRequest("key", 1))
		listener.openConnection(formatRequest("GET", conditionalPath, 0, ""))
		synctest.Wait()
		for range maxConnectionCount {
			listener.openConnection("G")
		}
		synctest.Wait()
		if _, waiterCount := f.handler.memory.GetUsage(limits.Batch); waiterCount != 0 {
			t.Errorf("%d evicted batches wait for memory, expected 0", waiterCount)
		}
		if _, waiterCount := f.handler.memory.GetUsage(limits.SmallOperation); waiterCount != 0 {
			t.Error("the evicted read still waits for admission")
		}
	})
}

func TestWaitingBatchesHoldNoParsedKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchCount = 500
		f := newFixture(t)
		defer synctest.Wait()
		defer f.exhaustMemory(limits.Batch).Release()
		body := `{"keys":["a"` + strings.Repeat(`,"a"`, maxBatchKeyCount-1) + `]}`
		initialBytes := measureLiveBytes()
		for range batchCount {
			go func() {
				c := &call{request: &http.Request{URL: &url.URL{Path: batchReadPath}, ContentLength: int64(len(body)), Body: io.NopCloser(strings.NewReader(body))}}
				memory := f.handler.memory.NewRequest("pharmacy").NewReservation()
				defer memory.Release()
				if keys, refusal := readBatchKeys(c, memory); len(keys) != maxBatchKeyCount {
					t.Errorf("readBatchKeys returned %d keys and %v, expected %d keys", len(keys), refusal, maxBatchKeyCount)
				}
			}()
		}
		synctest.Wait()
		if heldBytes := (measureLiveBytes() - initialBytes) / batchCount; heldBytes > 3*len(body) {
			t.Errorf("a waiting batch holds %d bytes, expected at most 3 times its body of %d", heldBytes, len(body))
		}
	})
}

func measureLiveBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // A sync.Pool survives one collection.
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestNewUploadDisplacesAStalledOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := startPipeServer(t)
		for range maxConnectionBytes / maxSmallBytes {
			listener.openConnection(formatRequest("PUT", conditionalPath, maxSmallBytes, ""))
		}
		synctest.Wait()
		longPath := recordsPrefix + strings.Repeat("x", 500)
		requireResponse(t, listener.openConnection(formatRequest("PUT", longPath, len(mediumValue), mediumValue)), http.StatusNoContent)
	})
}
