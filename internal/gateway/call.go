package gateway

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// While another caller waits for its memory, a caller must transfer chunkBytes within stallTimeout.
const (
	chunkBytes   = 128 << 10
	stallTimeout = 2 * time.Second
)

// call is an authenticated request. Its Read and Write transfer the bodies.
type call struct {
	response   http.ResponseWriter
	request    *http.Request
	client     string // the name of the caller's token
	conditions conditions
	requestID  string // of a write

	isBlockingOthers func(*call) bool
	isStalled        atomic.Bool
	queueDuration    time.Duration // of its waits for memory so far
}

// Read fills up to one chunk from the request's body.
func (c *call) Read(buffer []byte) (byteCount int, err error) {
	defer c.watchTransfer(false)()
	for chunk := buffer[:min(len(buffer), chunkBytes)]; byteCount < len(chunk) && err == nil; {
		var readBytes int
		readBytes, err = c.request.Body.Read(chunk[byteCount:])
		byteCount += readBytes
	}
	return byteCount, err
}

// Write appends to the response's body. It fails only if the caller has disconnected or stalled.
func (c *call) Write(data []byte) (byteCount int, err error) {
	for chunk := range slices.Chunk(data, chunkBytes) {
		stopWatching := c.watchTransfer(true)
		writtenBytes, err := c.response.Write(chunk)
		stopWatching()
		if byteCount += writtenBytes; err != nil {
			return byteCount, err
		}
	}
	return byteCount, nil
}

// watchTransfer interrupts the transfer of one chunk once that is overdue and blocks other callers.
// A deadline set in advance would not do, because a connection cannot be used after one has expired.
func (c *call) watchTransfer(isWrite bool) (stop func()) {
	var mutex sync.Mutex
	var timer *time.Timer // nil after stop
	mutex.Lock()
	defer mutex.Unlock()
	timer = time.AfterFunc(stallTimeout, func() {
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case timer == nil:
		case c.isBlockingOthers(c):
			c.isStalled.Store(true)
			controller := http.NewResponseController(c.response)
			_ = controller.SetReadDeadline(time.Now()) // The first write also reads the rest of the request.
			if isWrite {
				_ = controller.SetWriteDeadline(time.Now())
			}
		default:
			timer.Reset(stallTimeout / 8)
		}
	})
	return func() {
		mutex.Lock()
		defer mutex.Unlock()
		timer.Stop()
		timer = nil
	}
}

// readBody returns the request's whole body, or tooLarge if that exceeds maxBytes. It calls reserve only
// after more than maxSmallBytes have arrived, so a caller that merely declares a large body costs nothing.
func (c *call) readBody(maxBytes int, tooLarge problem, reserve func(byteCount int) *problem) ([]byte, *problem) {
	if refusal := c.checkContentHeaders(); refusal != nil {
		return nil, refusal
	}
	declaredBytes := c.request.ContentLength
	if declaredBytes > int64(maxBytes) {
		return nil, tooLarge.withDetail("Content-Length is %d, expected at most %d", declaredBytes, maxBytes)
	}
	if declaredBytes < 0 || declaredBytes > maxSmallBytes {
		c.chargeBytes(maxSmallBytes)
	} else {
		c.chargeBytes(int(declaredBytes))
	}
	rest := &io.LimitedReader{R: c, N: int64(maxBytes) + 1}
	body, err := io.ReadAll(io.LimitReader(rest, maxSmallBytes+1))
	switch {
	case err != nil || len(body) <= maxSmallBytes:
	case declaredBytes < 0:
		if refusal := reserve(maxBytes); refusal != nil {
			return nil, refusal
		}
		body, err = io.ReadAll(io.MultiReader(bytes.NewReader(body), rest))
	default:
		if refusal := reserve(int(declaredBytes)); refusal != nil {
			return nil, refusal
		}
		prefix := body
		body = make([]byte, declaredBytes)
		_, err = io.ReadFull(rest, body[copy(body, prefix):])
	}
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, problemRequestTimeout.withDetail("the body arrived too slowly, expected %d bytes every %v", chunkBytes, stallTimeout)
	case err != nil:
		return nil, problemInvalidRequest.withDetail("read the body: %v", err)
	case len(body) > maxBytes:
		return nil, tooLarge.withDetail("the body exceeds the limit of %d bytes", maxBytes)
	}
	return body, nil
}

// checkContentHeaders refuses a body that is encoded or partial, which would otherwise be used as it is.
func (c *call) checkContentHeaders() *problem {
	for coding := range strings.SplitSeq(strings.Join(c.request.Header.Values("Content-Encoding"), ","), ",") {
		if coding = strings.TrimSpace(coding); coding != "" && !strings.EqualFold(coding, "identity") {
			c.response.Header().Set("Accept-Encoding", "identity")
			return problemUnsupportedEncoding.withDetail("Content-Encoding is %q, expected none", coding)
		}
	}
	if ranges := c.request.Header.Values("Content-Range"); len(ranges) > 0 {
		return problemInvalidRequest.withDetail("Content-Range is %q, expected none: the body must be whole", ranges[0])
	}
	return nil
}
