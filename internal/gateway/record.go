package gateway

import (
	"net/http"
	"strconv"
	"strings"

	"pickett.example/maskstore"
)

const (
	writerHeader     = "Maskstore-Writer"
	allowEmptyHeader = "Maskstore-Allow-Empty"
	correctionHeader = "Maskstore-Correction"

	allowIncompleteHeader = "Maskstore-Allow-Incomplete"
	incompleteHeader      = "Maskstore-Incomplete"
)

func (h *handler) serveGet(c *call, key string) *problem {
	h.serveRead(c, read{operation: operationGet, key: key, omitsValue: c.request.Method == http.MethodHead}, estimateRead)
	return nil
}

func (h *handler) serveRead(c *call, r read, estimate memoryEstimate) {
	memory := c.newOperationMemory(estimate)
	defer memory.reservation.Release()
	record, failure := h.runRead(c, r, memory)
	if memory.reservation.Amount().Bytes == 0 {
		c.chargeBytes(len(record.Value))
	}

	header := c.response.Header()
	if record.isIncomplete {
		header.Set(incompleteHeader, "true")
	}
	switch {
	case failure == nil:
		header.Set("Content-Type", "application/octet-stream")
		header.Set("Content-Length", strconv.Itoa(record.valueBytes))
		if r.operation == operationLastKnown {
			setFreshnessHeaders(header, record.freshness)
		} else {
			header.Set("ETag", record.formatETag())
		}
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
}

func (h *handler) servePut(c *call, key string) *problem {
	return h.serveBodyWrite(c, write{operation: operationPut, key: key})
}

// serveBodyWrite executes w with the request's body as its value.
func (h *handler) serveBodyWrite(c *call, w write) *problem {
	upload := c.memory.NewReservation()
	defer upload.Release()
	value, refusal := c.readUpload(maskstore.MaxValueBytes, upload)
	if refusal == nil {
		refusal = c.refuseSingleResource(value)
	}
	if refusal != nil {
		return refusal
	}
	// A failed command in a pipeline, or an unset variable, also produces an empty body.
	if len(value) == 0 && w.operation == operationPut && !strings.EqualFold(c.request.Header.Get(allowEmptyHeader), "true") {
		return problemEmptyValue.withDetail("the body is empty; to store an empty value, send the header %s: true", allowEmptyHeader)
	}
	w.value = value
	version, failure := h.writeRecord(c, w)
	upload.Release()
	respondToWrite(c.response, version, failure)
	return nil
}

func (h *handler) serveDelete(c *call, key string) *problem {
	version, failure := h.writeRecord(c, write{operation: operationDelete, key: key})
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
