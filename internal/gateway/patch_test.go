package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/gateway/limits"
)

func TestPatchStatuses(t *testing.T) {
	const applicable, refused = `[{"op":"remove","path":"/a"}]`, `[{"op":"test","path":"/a","value":1}]`
	f := newFixture(t)
	eTag := f.putRecord("list", "{}").Header().Get("ETag")
	for _, test := range []struct {
		key, contentType, ifMatch, patch string
		expectedStatus                   int
		expectedCode                     string
	}{
		{"list", "application/merge-patch+json", "", applicable, http.StatusUnsupportedMediaType, "unsupported_media_type"},
		{"list", "", "", applicable, http.StatusUnsupportedMediaType, "unsupported_media_type"},
		{"list", patchMediaType, "", "", http.StatusBadRequest, "invalid_patch"},
		{"absent", patchMediaType, "", "{}", http.StatusBadRequest, "invalid_patch"},
		{"absent", patchMediaType, "", applicable, http.StatusNotFound, "not_found"},
		{"absent", patchMediaType, eTag, applicable, http.StatusPreconditionFailed, "precondition_failed"},
		{"list", patchMediaType, "", refused, http.StatusConflict, "patch_conflict"},
		{"list", patchMediaType, eTag, refused, http.StatusConflict, "patch_conflict"},
		{"list", patchMediaType, eTag, applicable, http.StatusNoContent, ""},
		{"list", patchMediaType, eTag, applicable, http.StatusPreconditionFailed, "precondition_failed"},
		{"list", "Application/JSON-Patch+JSON; charset=utf-8", "", applicable, http.StatusNoContent, ""},
	} {
		headers := []string{"Content-Type", test.contentType}
		if test.ifMatch != "" {
			headers = append(headers, "If-Match", test.ifMatch)
		}
		response := f.send(http.MethodPatch, recordsPrefix+test.key, strings.NewReader(test.patch), headers...)
		if test.expectedCode != "" {
			requireProblem(t, response, test.expectedStatus, test.expectedCode)
		} else if response.Code != test.expectedStatus || response.Header().Get("ETag") != formatETag(f.store.records["list"].Version) {
			t.Errorf("%+v: status %d and ETag %s, expected the record's", test, response.Code, response.Header().Get("ETag"))
		}
	}
}

func TestPatchOfLargeRecordReservesItsMemory(t *testing.T) {
	f := newFixture(t)
	f.putRecord("large", strings.Repeat("x", maskstore.MaxValueBytes))
	var reservedBytes int
	f.store.intercept = func(context.Context, string) error {
		reservedBytes = f.getReservedBytes(limits.LargeWrite)
		return nil
	}
	response := f.send(http.MethodPatch, recordsPrefix+"large", strings.NewReader("[]"), "Content-Type", patchMediaType)
	if response.Code != http.StatusNoContent || reservedBytes < writeCopyCount*maskstore.MaxValueBytes {
		t.Errorf("status is %d with %d bytes reserved, expected 204 and %d copies", response.Code, reservedBytes, writeCopyCount)
	}
}

func TestPatchHasOneTimeoutForItsReadAndItsWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.putRecord("list", "[]")
		f.store.intercept = func(ctx context.Context, _ string) error {
			select {
			case <-time.After(f.handler.timeout * 4 / 5):
				return nil
			case <-ctx.Done():
				return maskstore.ErrUnavailable
			}
		}
		startedAt := time.Now()
		requireProblem(t, f.send(http.MethodPatch, recordsPrefix+"list", strings.NewReader("[]"), "Content-Type", patchMediaType), 503, "unavailable")
		if duration := time.Since(startedAt); duration != f.handler.timeout {
			t.Errorf("the PATCH took %v, expected %v", duration, f.handler.timeout)
		}
	})
}

// batchingStore fails PatchIf, which takes a write of its own.
type batchingStore struct{ *memoryStore }

func (batchingStore) PatchIf(context.Context, string, maskstore.Version, []byte) (maskstore.Version, error) {
	return maskstore.Version{}, maskstore.ErrUnavailable
}

func TestPatchThatRequiresOnlyExistenceIsBatched(t *testing.T) {
	f := newFixture(t)
	f.putRecord("list", "[]")
	f.handler.store = batchingStore{f.store}
	for key, expectedStatus := range map[string]int{"list": http.StatusNoContent, "absent": http.StatusPreconditionFailed} {
		response := f.send(http.MethodPatch, recordsPrefix+key, strings.NewReader("[]"), "Content-Type", patchMediaType, "If-Match", "*")
		if response.Code != expectedStatus {
			t.Errorf("PATCH %s has status %d, expected %d", key, response.Code, expectedStatus)
		}
	}
}

func TestPatchReservesMemoryForItsCopies(t *testing.T) {
	const copyCount = 120
	value := `{"b":[],"a":"` + strings.Repeat("x", maxSmallBytes/2) + `"}`
	for _, firstValue := range []string{value, "not JSON", `{"b":[]}`} {
		f := newFixture(t)
		f.putRecord("key", firstValue)
		f.replaceAfterRead(value)
		status, reservedBytes := f.measureCopyPatch(copyCount)
		if expected := writeCopyCount * copyCount * maxSmallBytes / 2; status != http.StatusNoContent || reservedBytes < expected {
			t.Errorf("status is %d with %d bytes reserved, expected 204 and at least %d", status, reservedBytes, expected)
		}
	}
}

func TestLargePatchIsParsedOnlyWithAReservation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		sendInvalidPatch := func(byteCount int) *httptest.ResponseRecorder {
			return f.send(http.MethodPatch, recordsPrefix+"key", strings.NewReader(largeValue[:byteCount]), "Content-Type", patchMediaType)
		}
		other := f.exhaustMemory(limits.LargeWrite)
		requireProblem(t, sendInvalidPatch(maxSmallBytes), 400, "invalid_patch")
		requireProblem(t, sendInvalidPatch(len(largeValue)), 503, "overloaded")
		other.Release()
		requireProblem(t, sendInvalidPatch(len(largeValue)), 400, "invalid_patch")
	})
}

func TestPatchWithSmallCopiesNeverWaitsForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.putRecord("key", `{"a":"5 mg","b":[],"text":"`+strings.Repeat("x", 2000)+`"}`)
		other := f.exhaustMemory(limits.LargeWrite)
		defer other.Release()
		if status, _ := f.measureCopyPatch(11); status != http.StatusNoContent {
			t.Errorf("status is %d with an exhausted write budget, expected 204", status)
		}
		f.putRecord("key", `{"a":"5 mg","b":[],"text":"`+strings.Repeat("x", 14_000)+`"}`)
		moves := strings.Repeat(`,{"op":"move","from":"/text","path":"/moved"},{"op":"move","from":"/moved","path":"/text"}`, 2)
		patch := "[" + moves[1:] + strings.Repeat(`,{"op":"copy","from":"/a","path":"/b/-"}`, 11) + "]"
		if status := f.send(http.MethodPatch, conditionalPath, strings.NewReader(patch), "Content-Type", patchMediaType).Code; status != http.StatusNoContent {
			t.Errorf("status is %d for a patch with large moves, expected 204", status)
		}
	})
}

// measureCopyPatch appends copyCount copies of /a to /b. reservedBytes is the write budget's use during the write.
func (f *fixture) measureCopyPatch(copyCount int) (status, reservedBytes int) {
	f.store.intercept = func(context.Context, string) error {
		reservedBytes = f.getReservedBytes(limits.LargeWrite)
		return nil
	}
	patch := "[" + strings.Repeat(`,{"op":"copy","from":"/a","path":"/b/-"}`, copyCount)[1:] + "]"
	response := f.send(http.MethodPatch, recordsPrefix+"key", strings.NewReader(patch), "Content-Type", patchMediaType)
	return response.Code, reservedBytes
}

func TestSmallCopiesInALargeRecordReserveLittleMemory(t *testing.T) {
	const textBytes = 2 * maxSmallBytes
	f := newFixture(t)
	f.putRecord("key", `{"a":"5 mg","b":[],"text":"`+strings.Repeat("x", textBytes)+`"}`)
	status, reservedBytes := f.measureCopyPatch(11)
	if minBytes := (writeCopyCount + parsedSizeRatio) * textBytes; status != http.StatusNoContent || reservedBytes < minBytes || reservedBytes > 3*minBytes {
		t.Errorf("status is %d with %d bytes reserved, expected 204 and %d to %d", status, reservedBytes, minBytes, 3*minBytes)
	}
}

func TestPatchReservesMemoryForARecordThatGrew(t *testing.T) {
	f := newFixture(t)
	f.putRecord("key", `{"a":1,"b":[]}`)
	f.replaceAfterRead(largeValue)
	if status, reservedBytes := f.measureCopyPatch(1); status == http.StatusNoContent && reservedBytes < len(largeValue) {
		t.Errorf("the large record was patched with %d bytes reserved, expected at least %d", reservedBytes, len(largeValue))
	}
}

// replaceAfterRead stores value, as another client would, between the first read of the next patch and its write.
func (f *fixture) replaceAfterRead(value string) {
	f.store.beforeWrite = sync.OnceFunc(func() {
		f.store.counter++
		f.store.records["key"] = maskstore.Record{Value: []byte(value), Version: maskstore.Version{Counter: f.store.counter}}
	})
}
