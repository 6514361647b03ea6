package gateway

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore"
)

func (f *fixture) readBatch(keys []string) []batchResult {
	f.t.Helper()
	body, err := json.Marshal(map[string]any{"keys": keys})
	requireNoError(f.t, err)
	var response struct{ Records []batchResult }
	requireNoError(f.t, json.Unmarshal(f.send(http.MethodPost, batchReadPath, strings.NewReader(byteOrderMark+string(body))).Body.Bytes(), &response))
	return response.Records
}

func TestBatchReportsEachKeySeparately(t *testing.T) {
	f := newFixture(t)
	f.putRecord("binary", "\x00\xff")
	f.putRecord("empty", "")
	f.store.intercept = func(_ context.Context, key string) error {
		if key == "down" {
			return maskstore.ErrUnavailable
		}
		return nil
	}
	actual := f.readBatch([]string{"binary", "absent", "down", "empty"})
	expected := []batchResult{
		{Key: "binary", Status: 200, Value: []byte("\x00\xff"), Version: maskstore.Version{Counter: 1}.String(), Writer: "gateway"},
		{Key: "absent", Status: 404, Version: strings.Trim(formatAbsenceETag(maskstore.Version{}), `"`), Code: "not_found", Detail: maskstore.ErrNotFound.Error()},
		{Key: "down", Status: 503, Code: "unavailable", Detail: maskstore.ErrUnavailable.Error()},
		{Key: "empty", Status: 200, Value: []byte{}, Version: maskstore.Version{Counter: 2}.String(), Writer: "gateway"},
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("results are\n%+v, expected\n%+v", actual, expected)
	}
}

func TestBatchMarksEachIncompleteList(t *testing.T) {
	f := newFixture(t)
	f.putRecord("complete", "value")
	f.store.intercept = func(_ context.Context, key string) error {
		if key == "list" {
			return maskstore.ErrIncomplete
		}
		return nil
	}
	const listCount = 2 * batchWindow
	keys := `{"keys":[` + strings.Repeat(`"list",`, listCount) + `"complete"]}`
	for allowsIncomplete, expected := range map[string]string{"": `"code":"incomplete_list"`, "true": `"incomplete":true`} {
		body := f.send(http.MethodPost, batchReadPath, strings.NewReader(keys), allowIncompleteHeader, allowsIncomplete).Body.String()
		if count := strings.Count(body, expected); count != listCount {
			t.Errorf("with %s: %q, %d results have %s, expected %d", allowIncompleteHeader, allowsIncomplete, count, expected, listCount)
		}
	}
}

func TestBatchKeepsOrderAndBoundsConcurrency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		var mutex sync.Mutex
		var runningCount, peakCount int
		addRunning := func(delta int) {
			mutex.Lock()
			defer mutex.Unlock()
			runningCount += delta
			peakCount = max(peakCount, runningCount)
		}
		f.store.intercept = func(_ context.Context, key string) error {
			addRunning(1)
			defer addRunning(-1)
			time.Sleep(time.Duration('9'+1-key[len(key)-1]) * time.Millisecond)
			return nil
		}
		keys := make([]string, maxBatchKeyCount)
		for index := range keys {
			keys[index] = strconv.Itoa(index)
		}
		results := f.readBatch(keys)
		if len(results) != len(keys) || peakCount != batchWindow {
			t.Fatalf("%d results and %d concurrent reads, expected %d and %d", len(results), peakCount, len(keys), batchWindow)
		}
		for index, result := range results {
			if result.Key != keys[index] {
				t.Fatalf("result %d is for key %q", index, result.Key)
			}
		}
	})
}

func TestBatchDuringAnOutageTakesOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, startedAt := newFixture(t), time.Now()
		f.store.intercept = func(ctx context.Context, _ string) error {
			<-ctx.Done()
			return maskstore.ErrUnavailable
		}
		results := f.readBatch(slices.Repeat([]string{"key"}, maxBatchKeyCount))
		if last, elapsed := results[maxBatchKeyCount-1], time.Since(startedAt); last.Code != "unavailable" || elapsed != f.handler.timeout {
			t.Errorf("the last result is %+v after %v, expected unavailable after %v", last, elapsed, f.handler.timeout)
		}
	})
}

func TestBatchRefusesInvalidBodies(t *testing.T) {
	for body, expectedCode := range map[string]string{
		``: "invalid_request", `["a"]`: "invalid_request", `{"keys":[]}`: "invalid_request", `{"keys":["a"]} x`: "invalid_request",
		`{"keys":["a"` + strings.Repeat(`,"a"`, maxBatchKeyCount) + `]}`: "invalid_request",
		"{\"keys\":[\"M\xfcller\"]}":                                     "invalid_key", `{"keys":["\ud800"]}`: "invalid_key",
	} {
		requireProblem(t, newFixture(t).send(http.MethodPost, batchReadPath, strings.NewReader(body)), 400, expectedCode)
	}
}

// maxWriteRecorder records the length of the longest write.
type maxWriteRecorder struct {
	bytes.Buffer
	maxWriteBytes int
}

func (r *maxWriteRecorder) Write(data []byte) (int, error) {
	r.maxWriteBytes = max(r.maxWriteBytes, len(data))
	return r.Buffer.Write(data)
}

func TestBatchResultDoesNotBufferALongKey(t *testing.T) {
	expected := batchResult{Key: "<<" + strings.Repeat("<€", maxBatchBodyBytes/5), Status: 400, Code: "invalid_key"} // A character spans keyChunkBytes.
	var recorder maxWriteRecorder
	output := bufio.NewWriterSize(&recorder, batchBufferBytes)
	requireNoError(t, errors.Join(writeBatchResult(output, expected), output.Flush()))
	var actual batchResult
	requireNoError(t, json.Unmarshal(recorder.Bytes(), &actual))
	if isEqual := reflect.DeepEqual(actual, expected); !isEqual || recorder.maxWriteBytes > batchBufferBytes {
		t.Errorf("isEqual is %t and the longest write has %d bytes, expected true and at most %d", isEqual, recorder.maxWriteBytes, batchBufferBytes)
	}
}
