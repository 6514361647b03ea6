package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"unicode/utf8"
)

const (
	maxBatchKeyCount  = 1000
	maxBatchBodyBytes = 4 << 20 // fits maxBatchKeyCount keys in which every byte is a \u escape
	batchWindow       = 32      // reads of one batch that are in flight or not yet sent to the caller
)

// batchResult is the result for one key. It has either Value, Version and Writer, or Code and Detail.
type batchResult struct {
	Key     string `json:"key"`
	Status  int    `json:"status"`
	Value   []byte `json:"value,omitzero"` // non-nil for an empty value
	Version string `json:"version,omitempty"`
	Writer  string `json:"writer,omitempty"`
	Code    string `json:"code,omitempty"`
	Detail  string `json:"detail,omitempty"`
}

// serveBatchRead streams the results in the order of the keys, so that it holds at most batchWindow values.
func (h *handler) serveBatchRead(c call) *problem {
	if refusal := h.admit(c, batchWindow); refusal != nil {
		return refusal
	}
	defer h.operations.Release(batchWindow)
	keys, refusal := parseBatchRequest(c)
	if refusal != nil {
		return refusal
	}
	ctx, cancel := context.WithTimeout(c.request.Context(), h.timeout)
	defer cancel()

	// The loop below waits on one more read than the channel holds.
	window := make(chan chan batchResult, batchWindow-1)
	go func() {
		defer close(window)
		for _, key := range keys {
			result := make(chan batchResult, 1)
			window <- result
			go func() { result <- h.readBatchKey(ctx, c, key) }()
		}
	}()

	c.response.Header().Set("Content-Type", "application/json")
	encoder := json.NewEncoder(c.response)
	prefix := `{"records":[`
	for result := range window {
		_, _ = io.WriteString(c.response, prefix)
		if encoder.Encode(<-result) != nil {
			cancel() // the caller has disconnected
		}
		prefix = ","
	}
	_, _ = io.WriteString(c.response, "]}\n")
	return nil
}

func parseBatchRequest(c call) ([]string, *problem) {
	body, err := readBody(c, maxBatchBodyBytes)
	if err != nil {
		return nil, problemInvalidRequest.withDetail("read the body, of at most %d bytes: %v", maxBatchBodyBytes, err)
	}
	var request struct {
		Keys []string `json:"keys"`
	}
	if err := json.Unmarshal(bytes.TrimPrefix(body, []byte(byteOrderMark)), &request); err != nil {
		return nil, problemInvalidRequest.withDetail(`expected a JSON body {"keys": ["KEY", ...]}: %v`, err)
	}
	if len(request.Keys) == 0 || len(request.Keys) > maxBatchKeyCount {
		return nil, problemInvalidRequest.withDetail("keys has %d elements, expected 1 to %d", len(request.Keys), maxBatchKeyCount)
	}
	for index, key := range request.Keys {
		// encoding/json replaces invalid text with U+FFFD, which would name another record and yield "not found".
		if strings.ContainsRune(key, utf8.RuneError) {
			return nil, problemInvalidKey.withDetail("keys[%d] contains invalid UTF-8 or U+FFFD", index)
		}
	}
	return request.Keys, nil
}

func (h *handler) readBatchKey(ctx context.Context, c call, key string) batchResult {
	record, failure := h.readRecord(ctx, c, key)
	if failure != nil {
		return batchResult{Key: key, Status: failure.Status, Code: failure.Code, Detail: failure.Detail}
	}
	if record.Value == nil {
		record.Value = []byte{}
	}
	return batchResult{Key: key, Status: http.StatusOK, Value: record.Value, Version: record.Version.String(), Writer: record.Writer}
}
