package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/protocol/wire"
)

const writerHeader = "Maskstore-Writer"

func (h *handler) serveGet(c call, key string) *problem {
	ctx, cancel := context.WithTimeout(c.request.Context(), h.timeout)
	defer cancel()
	record, failure := h.readRecord(ctx, c, key)
	if failure != nil {
		writeProblem(c.response, failure)
		return nil
	}
	header := c.response.Header()
	header.Set("Content-Type", "application/octet-stream")
	header.Set("Content-Length", strconv.Itoa(len(record.Value)))
	header.Set("ETag", formatETag(record.Version))
	header.Set(writerHeader, record.Writer)
	_, _ = c.response.Write(record.Value) // fails only if the caller has disconnected
	return nil
}

func (h *handler) servePut(c call, key string) *problem {
	if refusal := checkWriteHeaders(c.request.Header); refusal != nil {
		return refusal
	}
	value, err := readBody(c, wire.MaxValueBytes)
	if errors.As(err, new(*http.MaxBytesError)) {
		return problemValueTooLarge.withDetail("the body exceeds the limit of %d bytes", wire.MaxValueBytes)
	} else if err != nil {
		return problemInvalidRequest.withDetail("read the body: %v", err)
	}
	h.serveWrite(c, operationPut, key, func(ctx context.Context) (maskstore.Version, error) {
		return h.store.Put(ctx, key, value)
	})
	return nil
}

func (h *handler) serveDelete(c call, key string) *problem {
	if refusal := checkWriteHeaders(c.request.Header); refusal != nil {
		return refusal
	}
	h.serveWrite(c, operationDelete, key, func(ctx context.Context) (maskstore.Version, error) {
		return h.store.Delete(ctx, key)
	})
	return nil
}

func (h *handler) serveWrite(c call, operation, key string, write func(context.Context) (maskstore.Version, error)) {
	ctx, cancel := context.WithTimeout(c.request.Context(), h.timeout)
	defer cancel()
	version, failure := h.writeRecord(ctx, c, operation, key, write)
	if failure != nil {
		writeProblem(c.response, failure)
		return
	}
	c.response.Header().Set("ETag", formatETag(version))
	c.response.WriteHeader(http.StatusNoContent)
}

// checkWriteHeaders refuses a write whose headers ask for something that would be silently ignored.
func checkWriteHeaders(header http.Header) *problem {
	for _, name := range []string{"If-Match", "If-None-Match", "If-Unmodified-Since"} {
		if _, ok := header[name]; ok {
			return problemConditionalWrite.withDetail("%s is not supported: a record has no compare-and-swap, and the last writer wins", name)
		}
	}
	for _, name := range []string{"Content-Range", "Content-Encoding"} {
		if value := header.Get(name); value != "" && value != "identity" {
			return problemInvalidRequest.withDetail("%s is %q, but the body must be the whole value, not encoded", name, value)
		}
	}
	return nil
}

// readBody returns the request body, or an *http.MaxBytesError. A declared
// length above maxBytes is refused before any byte is read.
func readBody(c call, maxBytes int64) ([]byte, error) {
	if c.request.ContentLength > maxBytes {
		return nil, &http.MaxBytesError{Limit: maxBytes}
	}
	if c.request.ContentLength < 0 {
		return io.ReadAll(http.MaxBytesReader(c.response, c.request.Body, maxBytes))
	}
	body := make([]byte, c.request.ContentLength)
	_, err := io.ReadFull(c.request.Body, body)
	return body, err
}

func formatETag(version maskstore.Version) string { return `"` + version.String() + `"` }
