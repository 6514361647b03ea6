package gateway

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/gateway/limits"
)

const (
	maxBatchKeyCount  = 1000
	maxBatchBodyBytes = 4 << 20 // fits maxBatchKeyCount keys in which every byte is a \u escape
	batchWindow       = 32      // reads of one batch that are in flight or not yet sent to the caller
	minBatchWindow    = 4       // the same while memory is scarce

	// batchBufferBytes is the size of a batch's output buffer.
	batchBufferBytes = 32 << 10
	// keyChunkBytes is how much of a key is encoded at once. An escape takes up to 6 times its text.
	keyChunkBytes = 4 << 10

	byteOrderMark = "\uFEFF"
)

// batchResult is the result for one key. It has either Value, Version and Writer, or Code and Detail.
// An absent record has a Version too, which is the ETag of its 404 without the quotes.
type batchResult struct {
	Key     string `json:"key,omitempty"`
	Status  int    `json:"status"`
	Version string `json:"version,omitempty"`
	Writer  string `json:"writer,omitempty"`
	Code    string `json:"code,omitempty"`
	Detail  string `json:"detail,omitempty"`
	Value   []byte `json:"value,omitzero"`

	IsIncomplete bool `json:"incomplete,omitempty"` // replaces incompleteHeader
}

// batch is the state of the concurrent reads of one request.
type batch struct {
	handler         *handler
	call            *call
	operation       string // operationList omits the values
	maxWindowLength int

	deadline time.Time
	// failure, once set, is the result of the keys whose reads have not started.
	failure atomic.Pointer[problem]
}

// batchRead is the read of one key, and its operationMemory.
type batchRead struct {
	estimatedMemory
	batch           *batch
	earlierReserved <-chan struct{} // closed once no earlier read of the batch will wait for memory
	markReserved    func()          // closes the next read's earlierReserved

	key     string
	done    chan struct{} // closed once record and failure are set
	record  readResult
	failure *problem
}

// tryReserve refuses every large value, so that reserve can keep the order of the keys.
func (*batchRead) tryReserve(int) bool { return false }

// reserve takes the memory for a large value only after the earlier keys have. Otherwise later results, which cannot be sent yet,
// could hold all the memory that an earlier one waits for. It therefore cannot ask again, and allows for a value of any size.
func (r *batchRead) reserve(currentBytes int) (int, *problem) {
	if currentBytes <= maxSmallReadBytes {
		return r.estimatedMemory.reserve(currentBytes)
	}
	defer r.markReserved()
	r.reservation.Release()
	<-r.earlierReserved
	if failure := r.batch.failure.Load(); failure != nil {
		return 0, failure
	}
	valueBytes, refusal := r.estimatedMemory.reserve(maskstore.MaxValueBytes)
	return valueBytes, cmp.Or(refusal, r.batch.failure.Load())
}

// serveBatchRead streams the results in the order of the keys, so that it holds at most batchWindow values.
func (h *handler) serveBatchRead(c *call) *problem {
	memory := c.memory.NewReservation()
	defer memory.Release()
	keys, refusal := readBatchKeys(c, memory)
	if refusal != nil {
		return refusal
	}
	c.response.Header().Set("Content-Type", "application/json")
	output := bufio.NewWriterSize(c, batchBufferBytes)
	prefix := `{"records":[`
	b := &batch{handler: h, call: c, operation: operationGet, maxWindowLength: batchWindow}
	b.readKeys(keys, func(key string, record readResult, failure *problem) error {
		_, _ = output.WriteString(prefix)
		prefix = ","
		return writeBatchResult(output, newBatchResult(key, record, failure))
	})
	_, _ = output.WriteString("]}\n")
	_ = output.Flush()
	return nil
}

// readKeys passes the results to deliver in the order of keys. The caller has reserved estimateBatch.
func (b *batch) readKeys(keys []string, deliver func(key string, record readResult, failure *problem) error) {
	b.call.isBatch = true
	b.deadline = time.Now().Add(b.handler.timeout)
	windowMemory := b.call.memory.NewReservation()
	defer windowMemory.Release()
	// The loop below waits on one more read than the channel holds.
	window := make(chan *batchRead, extendWindow(windowMemory, min(len(keys), b.maxWindowLength))-1)
	go b.startReads(keys, window)
	for read := range window {
		<-read.done
		if deliver(read.key, read.record, read.failure) != nil {
			b.failure.Store(problemRequestTimeout.withDetail("the caller has disconnected"))
		}
		read.record = readResult{} // The read's goroutine may outlive its reservation.
		read.reservation.Release()
	}
}

func (b *batch) startReads(keys []string, window chan<- *batchRead) {
	defer close(window)
	earlierReserved := make(chan struct{})
	close(earlierReserved)
	for _, key := range keys {
		read := &batchRead{
			estimatedMemory: b.call.newOperationMemory(estimateRead),
			batch:           b, earlierReserved: earlierReserved, key: key, done: make(chan struct{}),
		}
		reserved := make(chan struct{})
		read.markReserved = sync.OnceFunc(func() {
			<-read.earlierReserved
			close(reserved)
		})
		window <- read
		go b.readKey(read)
		earlierReserved = reserved
	}
}

func (b *batch) readKey(r *batchRead) {
	defer r.markReserved()
	defer close(r.done)
	if r.failure = b.failure.Load(); r.failure != nil {
		return
	}
	r.record, r.failure = b.handler.runRead(b.call, read{operation: b.operation, key: r.key, omitsValue: b.operation == operationList}, r)
	// A batch of large values may outlast the timeout, but an outage must not cost one timeout for each window.
	if r.failure != nil && r.failure.Status == http.StatusServiceUnavailable && !time.Now().Before(b.deadline) {
		b.failure.Store(r.failure)
	}
}

func newBatchResult(key string, record readResult, failure *problem) batchResult {
	if failure == nil {
		return batchResult{
			Key: key, Status: http.StatusOK, Value: record.Value, Version: strings.Trim(record.formatETag(), `"`), Writer: record.Writer,
			IsIncomplete: record.isIncomplete,
		}
	}
	result := batchResult{Key: key, Status: failure.Status, Code: failure.Code, Detail: failure.Detail}
	if failure.Status == http.StatusNotFound {
		result.Version = AbsencePrefix + record.Version.String()
	}
	return result
}

// writeBatchResult encodes the key and the value separately, because encoding/json would buffer all of each.
// A bufio.Writer keeps its first error, so the last write reports any.
func writeBatchResult(output *bufio.Writer, result batchResult) error {
	key, value := result.Key, result.Value
	result.Key, result.Value = "", nil
	object, err := json.Marshal(result)
	if err != nil {
		return err
	}
	_, _ = output.WriteString(`{"key":"`)
	writeEscapedKey(output, key)
	_, _ = output.WriteString(`",`)
	_, _ = output.Write(object[1 : len(object)-1])
	if result.Status == http.StatusOK {
		_, _ = output.WriteString(`,"value":"`)
		encoder := base64.NewEncoder(base64.StdEncoding, output)
		_, _ = encoder.Write(value)
		_ = encoder.Close()
		_ = output.WriteByte('"')
	}
	_, err = output.WriteString("}\n")
	return err
}

// writeEscapedKey writes key as a JSON string without the quotes. An invalid key may be as long as the request's body.
func writeEscapedKey(output *bufio.Writer, key string) {
	for key != "" {
		endIndex := min(len(key), keyChunkBytes)
		for endIndex < len(key) && !utf8.RuneStart(key[endIndex]) {
			endIndex++
		}
		quoted, _ := json.Marshal(key[:endIndex]) // It never fails for a string.
		_, _ = output.Write(quoted[1 : len(quoted)-1])
		key = key[endIndex:]
	}
}

// estimateBatch returns the memory without which a batch cannot start.
func estimateBatch(bodyBytes, keyCount int) limits.Amount {
	return limits.Amount{Class: limits.Batch, Bytes: bodyBytes + min(keyCount, minBatchWindow)*maxSmallReadBytes + batchBufferBytes}
}

// extendWindow returns how many reads a batch may run at a time. It tries to fill memory for those beyond minBatchWindow.
func extendWindow(memory *limits.Reservation, maxWindowLength int) int {
	addedCount := maxWindowLength - minBatchWindow
	if addedCount > 0 && memory.TryReserve(limits.Amount{Class: limits.BatchWindow, Bytes: addedCount * maxSmallReadBytes}) {
		return minBatchWindow + addedCount
	}
	return minBatchWindow
}

// readBatchKeys reads the request, and fills memory with what its keys and their small results need.
func readBatchKeys(c *call, memory *limits.Reservation) ([]string, *problem) {
	body, refusal := c.readBody(maxBatchBodyBytes, problemInvalidRequest, func(bodyBytes int) *problem {
		return c.reserveMemory(memory, estimateBatch(bodyBytes, maxBatchKeyCount))
	})
	if refusal != nil {
		return nil, refusal
	}
	keys, refusal := parseBatchKeys(body)
	amount := estimateBatch(len(body), len(keys))
	if refusal == nil && len(body) <= maxSmallBytes && !memory.TryReserve(amount) {
		if refusal := c.reserveMemory(memory, amount); refusal != nil {
			return nil, refusal
		}
		keys, refusal = parseBatchKeys(body) // Only the body is charged, so the keys must not stay live during the wait.
	}
	memory.Shrink(amount.Bytes)
	return keys, refusal
}

// skippedValue is a JSON value that takes no memory.
type skippedValue struct{}

func (*skippedValue) UnmarshalJSON([]byte) error { return nil }

// keyList counts its elements first, because a body of tiny keys would decode to many times its reservation.
type keyList []string

func (l *keyList) UnmarshalJSON(text []byte) error {
	var elements []skippedValue
	if json.Unmarshal(text, &elements) == nil && len(elements) > maxBatchKeyCount {
		return fmt.Errorf("keys has %d elements, expected 1 to %d", len(elements), maxBatchKeyCount)
	}
	return json.Unmarshal(text, (*[]string)(l))
}

func parseBatchKeys(body []byte) ([]string, *problem) {
	body = bytes.TrimPrefix(body, []byte(byteOrderMark))
	if !utf8.Valid(body) && json.Valid(body) { // Decoding such a string allocates over 10 times its text.
		return nil, problemInvalidKey.withDetail("the body contains invalid UTF-8")
	}
	var request struct {
		Keys keyList `json:"keys"`
	}
	if err := json.Unmarshal(body, &request); err != nil {
		return nil, problemInvalidRequest.withDetail(`expected a JSON body {"keys": ["KEY", ...]}: %v`, err)
	}
	if len(request.Keys) == 0 {
		return nil, problemInvalidRequest.withDetail("keys has 0 elements, expected 1 to %d", maxBatchKeyCount)
	}
	for index, key := range request.Keys {
		// encoding/json replaces invalid text with U+FFFD, which would name another record and yield "not found".
		if strings.ContainsRune(key, utf8.RuneError) {
			return nil, problemInvalidKey.withDetail("keys[%d] contains invalid UTF-8 or U+FFFD", index)
		}
	}
	return request.Keys, nil
}
