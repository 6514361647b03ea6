package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/gateway/limits"
)

// call is an authenticated request. Its Read and Write transfer the bodies.
type call struct {
	response   http.ResponseWriter
	request    *http.Request
	client     string // the name of the caller's token
	conditions conditions
	requestID  string // of a write

	memory        *limits.Request
	isBatch       bool          // its reads run concurrently
	queueDuration time.Duration // of its waits for memory so far
}

// getCaller identifies the user behind c as far as the gateway can: overloaded servers shed the calls of one
// caller together. A token alone would not do, because one program may serve thousands of users.
func (c *call) getCaller() uint64 {
	return xxh3.HashString(c.client) ^ xxh3.HashString(c.request.RemoteAddr)
}

// Read fills up to one chunk from the request's body.
func (c *call) Read(buffer []byte) (byteCount int, err error) {
	defer c.watchTransfer(false)()
	for chunk := buffer[:min(len(buffer), limits.ChunkBytes)]; byteCount < len(chunk) && err == nil; {
		var readBytes int
		readBytes, err = c.request.Body.Read(chunk[byteCount:])
		byteCount += readBytes
	}
	return byteCount, err
}

// Write appends to the response's body. It fails only if the caller has disconnected or stalled.
func (c *call) Write(data []byte) (byteCount int, err error) {
	for chunk := range slices.Chunk(data, limits.ChunkBytes) {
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
	return c.memory.WatchTransfer(func() {
		controller := http.NewResponseController(c.response)
		_ = controller.SetReadDeadline(time.Now()) // The first write also reads the rest of the request.
		if isWrite {
			_ = controller.SetWriteDeadline(time.Now())
		}
	})
}

// readUpload returns the body of a write. If that is large, upload has its memory afterwards.
func (c *call) readUpload(maxBytes int, upload *limits.Reservation) ([]byte, *problem) {
	body, refusal := c.readBody(maxBytes, problemValueTooLarge, func(byteCount int) *problem {
		refusal := c.reserveMemory(upload, limits.Amount{Class: limits.Upload, Bytes: byteCount})
		// Thousands of abandoned uploads in the queue would allocate their values faster than the garbage collector frees them.
		return cmp.Or(refusal, convertError(c.checkConnection()))
	})
	upload.Shrink(len(body))
	return body, refusal
}

// readBody returns the request's whole body, or tooLarge if that exceeds maxBytes. It calls reserve only
// after maxSmallBytes have arrived, so a caller that merely declares a large body costs nothing.
func (c *call) readBody(maxBytes int, tooLarge problem, reserve func(byteCount int) *problem) ([]byte, *problem) {
	if refusal := c.checkContentHeaders(); refusal != nil {
		return nil, refusal
	}
	declaredBytes := c.request.ContentLength
	if declaredBytes > int64(maxBytes) {
		return nil, tooLarge.withDetail("Content-Length is %d, expected at most %d", declaredBytes, maxBytes)
	}
	body, err := c.transferBody(maxBytes, reserve)
	if refusal, isRefusal := errors.AsType[*problem](err); isRefusal {
		return nil, refusal
	}
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		return nil, problemRequestTimeout.withDetail("the body arrived too slowly, expected %d bytes every %v", limits.ChunkBytes, limits.TransferTimeout)
	case err != nil:
		return nil, problemInvalidRequest.withDetail("read the body: %v", err)
	case len(body) > maxBytes:
		return nil, tooLarge.withDetail("the body exceeds the limit of %d bytes", maxBytes)
	}
	return body, nil
}

// transferBody returns up to maxBytes+1 bytes of the body. It allocates a body of declared length once, because
// the garbage of a growing buffer would be several times the size for which the connection is charged.
func (c *call) transferBody(maxBytes int, reserve func(byteCount int) *problem) ([]byte, error) {
	declaredBytes := int(c.request.ContentLength)
	if declaredBytes < 0 {
		c.chargeBytes(maxSmallBytes)
		prefix, err := io.ReadAll(io.LimitReader(c, maxSmallBytes+1))
		if err != nil || len(prefix) <= maxSmallBytes {
			return prefix, err
		}
		if refusal := reserve(maxBytes); refusal != nil {
			return nil, refusal
		}
		return io.ReadAll(io.LimitReader(io.MultiReader(bytes.NewReader(prefix), c), int64(maxBytes)+1))
	}
	prefix := make([]byte, min(declaredBytes, maxSmallBytes))
	c.chargeBytes(len(prefix))
	if _, err := io.ReadFull(c, prefix); err != nil || len(prefix) == declaredBytes {
		return prefix, err
	}
	if refusal := reserve(declaredBytes); refusal != nil {
		return nil, refusal
	}
	body := make([]byte, declaredBytes)
	_, err := io.ReadFull(c, body[copy(body, prefix):])
	return body, err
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
