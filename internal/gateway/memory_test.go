package gateway

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/gateway/limits"
	"pickett.example/maskstore/internal/testutil/knownbug"
	"pickett.example/maskstore/internal/util/connectionlimit"
)

var largeValue = strings.Repeat("x", maskstore.MaxValueBytes)

// pipeListener accepts unbuffered connections in memory, on which a synctest clock can advance.
type pipeListener struct {
	net.Listener
	t           *testing.T
	connections chan net.Conn
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error { close(l.connections); return nil }

// startServer serves listener until the test ends.
func (f *fixture) startServer(listener net.Listener) {
	served := make(chan error)
	go func() { served <- serveHTTP(f.t.Context(), listener, f.handler) }()
	f.t.Cleanup(func() { requireNoError(f.t, <-served) })
}

// startPipeServer returns a gateway with the records "small" and "large".
func startPipeServer(t *testing.T) *pipeListener {
	f, listener := newFixture(t), &pipeListener{t: t, connections: make(chan net.Conn)}
	f.putRecord("small", largeValue[:maxSmallBytes/2])
	f.putRecord("large", largeValue)
	f.startServer(listener)
	return listener
}

// openConnection sends text in the background.
func (l *pipeListener) openConnection(text string) net.Conn {
	caller, server := net.Pipe()
	l.t.Cleanup(func() { caller.Close() })
	l.connections <- server
	go func() { _, _ = io.WriteString(caller, text) }()
	return caller
}

func formatRequest(method, path string, contentLength int, body string) string {
	return fmt.Sprintf("%s %s HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nIdempotency-Key: 1\r\nContent-Length: %d\r\n\r\n%s",
		method, path, testToken, contentLength, body)
}

func formatBatchRequest(key string, keyCount int) string {
	body := `{"keys":["` + strings.Join(slices.Repeat([]string{key}, keyCount), `","`) + `"]}`
	return formatRequest(http.MethodPost, batchReadPath, len(body), body)
}

func requireResponse(t *testing.T, connection io.Reader, expectedStatus int) {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	requireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	if hasProblem := strings.Contains(string(body), `"code"`); response.StatusCode != expectedStatus || hasProblem != (expectedStatus >= 400) {
		t.Fatalf("status %d with the body %.200q, expected %d", response.StatusCode, body, expectedStatus)
	}
}

func TestStalledCallersDoNotBlockOthers(t *testing.T) {
	const largePath = recordsPrefix + "large"
	for _, test := range []struct {
		name, request string
		callerCount   int
		maxLargeDelay time.Duration
	}{
		{"headers", "GET / HTTP/1.1\r\n", maxConnectionCount + 10, 0},
		{"start of an upload", formatRequest("PUT", largePath, len(largeValue), "x"), 600, 0},
		{"middle of an upload", formatRequest("PUT", largePath, len(largeValue), largeValue[:2*maxSmallBytes]), 600, limits.TransferTimeout},
		{"download", formatRequest("GET", largePath, 0, ""), 600, limits.TransferTimeout},
		{"body of a GET", formatRequest("GET", largePath, 10, ""), 600, limits.TransferTimeout},
		{"16 batches of small values", formatBatchRequest("small", 1000), 16, 0},
		{"100 batches of small values", formatBatchRequest("small", 1000), 100, limits.TransferTimeout},
		{"batches of large values", formatBatchRequest("large", 1000), 16, limits.TransferTimeout},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				listener := startPipeServer(t)
				for range test.callerCount {
					listener.openConnection(test.request)
				}
				requireService := func(request string, expectedStatus int, maxDelay time.Duration) {
					t.Helper()
					synctest.Wait()
					startedAt := time.Now()
					requireResponse(t, listener.openConnection(request), expectedStatus)
					if delay := time.Since(startedAt); delay > maxDelay {
						t.Errorf("%.24q waited for %v, expected at most %v", request, delay, maxDelay)
					}
				}
				requireService(formatRequest("GET", recordsPrefix+"small", 0, ""), 200, 0)
				requireService(formatRequest("PUT", recordsPrefix+"other", 1, "x"), 204, 0)
				requireService(formatBatchRequest("large", 1), 200, test.maxLargeDelay)
				requireService(formatRequest("GET", largePath, 0, ""), 200, test.maxLargeDelay)
				requireService(formatRequest("PUT", largePath, len(largeValue), largeValue), 204, test.maxLargeDelay)
			})
		})
	}
}

func TestSlowCallerThatBlocksNobodyIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connection := startPipeServer(t).openConnection(formatRequest("PUT", recordsPrefix+"key", len(largeValue), largeValue[1:]))
		time.Sleep(requestTimeout / 2)
		_, err := io.WriteString(connection, "x")
		requireNoError(t, err)
		requireResponse(t, connection, http.StatusNoContent)
	})
}

func TestStalledUploadThatBlocksAnotherGets408(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener, request := startPipeServer(t), formatRequest("PUT", recordsPrefix+"key", len(largeValue), largeValue[:2*maxSmallBytes])
		first := listener.openConnection(request)
		time.Sleep(limits.TransferTimeout)
		for range countFittingUploads() {
			listener.openConnection(request)
		}
		requireResponse(t, first, http.StatusRequestTimeout)
	})
}

func TestOldestConnectionMakesRoom(t *testing.T) {
	limit := &connectionlimit.Limit{MaxCount: 2}
	active, _ := net.Pipe()
	stalled, stalledCaller := net.Pipe()
	newest, _ := net.Pipe()
	limit.RecordState(active, http.StateNew)
	limit.RecordState(stalled, http.StateNew)
	limit.RecordState(active, http.StateActive)
	limit.RecordState(newest, http.StateNew)
	_ = stalledCaller.SetReadDeadline(time.Now().Add(time.Minute)) // fails if the pipe is closed already
	_, err := io.ReadAll(stalledCaller)
	requireNoError(t, err)
}

func TestLargeRequestsQueueAndSucceed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.putRecord("read", largeValue[:maxSmallReadBytes+1])
		const maxWritingBytes = 197 << 20 // not MaxBytes, so that a higher limit fails
		var writingCount atomic.Int64
		f.store.intercept = func(_ context.Context, key string) error {
			if key == "written" {
				defer writingCount.Add(-1)
				if count := writingCount.Add(1); count*writeCopyCount*maskstore.MaxValueBytes > maxWritingBytes {
					t.Errorf("%d large writes are in progress, which exceeds their memory", count)
				}
			}
			time.Sleep(time.Second / 4)
			return nil
		}
		var sending sync.WaitGroup
		for range 32 {
			sending.Go(func() { f.putRecord("written", largeValue) })
			sending.Go(func() {
				for _, result := range f.readBatch(slices.Repeat([]string{"read"}, batchWindow+1)) {
					if len(result.Value) != maxSmallReadBytes+1 {
						t.Errorf("a batch result has status %d and %d bytes", result.Status, len(result.Value))
					}
				}
			})
		}
		sending.Wait()
	})
}

func TestHalfClosedConnectionIsAnswered(t *testing.T) {
	f := newFixture(t)
	f.putRecord("key", "value")
	var closing sync.RWMutex
	f.store.intercept = func(ctx context.Context, _ string) error {
		closing.RLock()
		defer closing.RUnlock()
		time.Sleep(20 * time.Millisecond) // for net/http to notice the end of the input
		return ctx.Err()
	}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	f.startServer(listener)
	for _, test := range []struct {
		request        string
		expectedStatus int
	}{
		{formatRequest("PUT", recordsPrefix+"key", 5, "other"), 400},
		{formatRequest("DELETE", recordsPrefix+"key", 0, ""), 400},
		{formatRequest("PUT", recordsPrefix+"key", 5, "cut"), 400},
		{formatRequest("PUT", recordsPrefix+"key", len(largeValue), largeValue[1:]), 400},
		{formatRequest("GET", recordsPrefix+"key", 0, ""), 200},
		{formatBatchRequest("key", 2), 200},
		{formatRequest("HEAD", openAPIPath, 0, ""), 200},
	} {
		connection, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		requireNoError(t, err)
		closing.Lock()
		_, err = io.WriteString(connection, test.request)
		requireNoError(t, err)
		requireNoError(t, connection.CloseWrite())
		closing.Unlock()
		requireResponse(t, connection, test.expectedStatus)
		requireNoError(t, connection.Close())
	}
	if value := f.send(http.MethodGet, recordsPrefix+"key", nil).Body.String(); value != "value" {
		t.Errorf("after truncated bodies the value is %.20q, expected it unchanged", value)
	}
}

func TestShutdownWaitsForARunningUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, listener := newFixture(t), &pipeListener{t: t, connections: make(chan net.Conn)}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		served := make(chan error, 1)
		go func() { served <- serveHTTP(ctx, listener, f.handler) }()
		connection := listener.openConnection(formatRequest("PUT", recordsPrefix+"key", 2, "x"))
		time.Sleep(requestTimeout / 2)
		_, err := io.WriteString(connection, "x")
		requireNoError(t, err)
		requireResponse(t, connection, http.StatusNoContent)
		requireNoError(t, <-served)
	})
}

// requireNoDelayBySlowUploads sends request during uploadCount uploads at nearly the minimum rate.
func requireNoDelayBySlowUploads(t *testing.T, uploadCount int, request string, expectedStatus int) {
	synctest.Test(t, func(t *testing.T) {
		listener := startPipeServer(t)
		var uploads sync.WaitGroup
		defer uploads.Wait()
		for range uploadCount {
			connection := listener.openConnection(formatRequest("PUT", conditionalPath, len(largeValue), ""))
			synctest.Wait()
			uploads.Go(func() {
				for range len(largeValue) / limits.ChunkBytes {
					_, _ = connection.Write(make([]byte, limits.ChunkBytes)) // The gateway may cut the upload off.
					time.Sleep(limits.TransferTimeout * 9 / 10)
				}
			})
		}
		synctest.Wait()
		startedAt := time.Now()
		requireResponse(t, listener.openConnection(request), expectedStatus)
		if delay := time.Since(startedAt); delay > 5*limits.TransferTimeout {
			t.Errorf("the request waited for %v, expected at most %v", delay, 5*limits.TransferTimeout)
		}
	})
}

// countFittingUploads returns the number of uploads of largeValue for which a gateway has memory.
func countFittingUploads() int {
	return limits.NewMemory(limits.ComputeTotalBytes(limits.DefaultHeapBytes), nil).MaxBytes(limits.Upload) / len(largeValue)
}

func TestSlowUploadsDoNotDelayALargeWrite(t *testing.T) {
	requireNoDelayBySlowUploads(t, 24, formatRequest("PUT", recordsPrefix+"large", len(largeValue), largeValue), http.StatusNoContent)
}

func TestSlowUploadsDoNotDelayALargeWriteWithAnotherToken(t *testing.T) {
	request := strings.Replace(formatRequest("PUT", recordsPrefix+"large", len(largeValue), largeValue), testToken, otherToken, 1)
	requireNoDelayBySlowUploads(t, countFittingUploads()+4, request, http.StatusNoContent)
}

func TestSlowUploadsDoNotDelayALargeRead(t *testing.T) {
	requireNoDelayBySlowUploads(t, countFittingUploads()+4, formatRequest("GET", recordsPrefix+"large", 0, ""), http.StatusOK)
}

func TestEntityTagsCountTowardTheConnectionLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tagCount, uploadCount = 7500, 1900 // Uploads fill most of the limit, because parsing the lists is slow.
		const parsedTagBytes = 16                // not stringHeaderBytes, so that a lower charge fails
		upload := formatRequest("PUT", conditionalPath, maxSmallBytes, "")
		uploadHeaders := strings.TrimSpace(upload)
		uploadBytes := maxSmallBytes + len(uploadHeaders) + headerLineBytes*strings.Count(uploadHeaders, "\n")
		maxOpenCount := (maxConnectionBytes - uploadCount*uploadBytes) / (tagCount * (len(`"1",`) + parsedTagBytes))
		listener := startPipeServer(t)
		for range uploadCount {
			listener.openConnection(upload)
		}
		synctest.Wait()
		request := strings.Replace(formatRequest("PUT", conditionalPath, 1, ""), "\r\n", "\r\nIf-Match: "+strings.Repeat(`"1",`, tagCount)+"\r\n", 1)
		var closedCount atomic.Int64
		for range maxOpenCount + 1 {
			connection := listener.openConnection(request)
			go func() { _, _ = io.Copy(io.Discard, connection); closedCount.Add(1) }()
			synctest.Wait()
		}
		if closedCount.Load() == 0 {
			t.Errorf("%d connections with %d ETags each are open, expected at most %d", maxOpenCount+1, tagCount, maxOpenCount)
		}
	})
}

// The heap would otherwise include what the earlier tests have left.
func TestFullConnectionsAndLargeWritesFitInTheHeapLimit(t *testing.T) {
	knownbug.RunInChildProcess(t, checkFullConnectionsAndLargeWrites)
}

func checkFullConnectionsAndLargeWrites(t *testing.T) {
	heapBytes := limits.ComputeHeapLimit(512 << 20)
	synctest.Test(t, func(t *testing.T) {
		f, listener := newFixtureWithHeap(t, heapBytes), &pipeListener{t: t, connections: make(chan net.Conn)}
		var clientBytes atomic.Uint64 // The store of this fixture makes no copies.
		f.store.intercept = func(context.Context, string) error {
			clientBytes.Add(writeCopyCount * maskstore.MaxValueBytes)
			<-t.Context().Done()
			return nil
		}
		f.startServer(listener)
		stalled := formatRequest("PUT", conditionalPath, maxSmallBytes, largeValue[:maxSmallBytes-1])
		large := formatRequest("PUT", conditionalPath, len(largeValue), largeValue)
		for _, request := range append(slices.Repeat([]string{stalled}, 2700), slices.Repeat([]string{large}, 20)...) {
			connection := listener.openConnection(request)
			go func() { _, _ = io.Copy(io.Discard, connection) }()
		}
		synctest.Wait()
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		if neededBytes := statistics.HeapAlloc + clientBytes.Load(); int64(neededBytes) > heapBytes {
			t.Errorf("the admitted requests need %d MiB, expected at most %d", neededBytes>>20, heapBytes>>20)
		}
	})
}

func TestOpenConnectionsReduceTheSharedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, listener := newFixture(t), &pipeListener{t: t, connections: make(chan net.Conn)}
		f.startServer(listener)
		for range maxConnectionCount {
			listener.openConnection("G")
		}
		synctest.Wait()
		var reservations []*limits.Reservation
		for isReserved := true; isReserved; {
			reservation := f.handler.memory.NewRequest("pharmacy").NewReservation()
			reservations = append(reservations, reservation)
			isReserved = reservation.TryReserve(limits.Amount{Class: limits.Upload, Bytes: 1 << 20})
		}
		maxBytes := f.handler.memory.MaxBytes(limits.Upload) - 100<<20
		if reservedBytes := f.getReservedBytes(limits.Upload); reservedBytes > maxBytes {
			t.Errorf("uploads get %d bytes while all connections are open, expected at most %d", reservedBytes, maxBytes)
		}
		for _, reservation := range reservations {
			reservation.Release()
		}
	})
}
