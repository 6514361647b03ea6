package gateway

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"

	"pickett.example/maskstore"
)

const (
	writerHeader     = "Maskstore-Writer"
	allowEmptyHeader = "Maskstore-Allow-Empty"
)

func (h *handler) serveGet(c *call, key string) *problem {
	memory := h.valueBudget.newReservation(c)
	defer memory.release()
	// While memory is plentiful, reserving it in advance saves a large value its first read.
	var reserve func() *problem
	if !memory.tryAcquire(maskstore.MaxValueBytes) {
		reserve = func() *problem { return memory.acquire(maskstore.MaxValueBytes) }
	}
	record, failure := h.readRecord(c, key, reserve)
	memory.shrink(len(record.Value))
	c.chargeBytes(len(record.Value) - memory.byteCount)

	header := c.response.Header()
	switch {
	case failure == nil:
		header.Set("Content-Type", "application/octet-stream")
		header.Set("Content-Length", strconv.Itoa(len(record.Value)))
		header.Set("ETag", formatETag(record.Version))
		header.Set(writerHeader, record.Writer)
		_, _ = c.Write(record.Value)
	case failure.Status == http.StatusNotModified:
		header.Set("ETag", formatETag(record.Version))
		c.response.WriteHeader(http.StatusNotModified)
	case failure.Status == http.StatusNotFound:
		header.Set("ETag", formatAbsenceETag(record.Version))
		writeProblem(c.response, failure)
	default:
		writeProblem(c.response, failure)
	}
	return nil
}

func (h *handler) servePut(c *call, key string) *problem {
	return h.serveBodyWrite(c, write{operation: operationPut, key: key})
}

// serveBodyWrite executes w with the request's body as its value.
func (h *handler) serveBodyWrite(c *call, w write) *problem {
	share, memory := h.uploadBudget.newReservation(c), h.valueBudget.newReservation(c)
	shrinkMemory := func(maxBytes int) {
		memory.shrink(maxBytes)
		share.shrink(maxBytes)
	}
	defer shrinkMemory(0)
	value, refusal := c.readBody(maskstore.MaxValueBytes, problemValueTooLarge, func(byteCount int) *problem {
		if refusal := share.acquire(byteCount); refusal != nil {
			return refusal
		}
		// Thousands of abandoned uploads in the queue would allocate their values faster than the garbage collector frees them.
		return cmp.Or(memory.acquire(byteCount), convertError(c.checkConnection()))
	})
	if refusal != nil {
		return refusal
	}
	// A failed command in a pipeline, or an unset variable, also produces an empty body.
	if len(value) == 0 && w.operation == operationPut && !strings.EqualFold(c.request.Header.Get(allowEmptyHeader), "true") {
		return problemEmptyValue.withDetail("the body is empty; to store an empty value, send the header %s: true", allowEmptyHeader)
	}
	shrinkMemory(len(value))
	w.value = value
	version, failure := h.writeRecord(c, w)
	shrinkMemory(0)
	respondToWrite(c.response, version, failure)
	return nil
}

func (h *handler) serveDelete(c *call, key string) *problem {
	version, failure := h.writeRecord(c, write{operationDelete, key, nil})
	respondToWrite(c.response, version, failure)
	return nil
}

func respondToWrite(response http.ResponseWriter, version maskstore.Version, failure *problem) {
	if failure != nil {
		writeProblem(response, failure)
		return
	}
	eTag := formatETag(version)
	if version.IsZero() {
		eTag = replacedETag
	}
	response.Header().Set("ETag", eTag)
	response.WriteHeader(http.StatusNoContent)
}
