package gateway

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/gateway/limits"
	"pickett.example/maskstore/internal/records"
)

// startWatch watches the record "key".
func (f *fixture) startWatch(eTag string, headers ...string) <-chan *httptest.ResponseRecorder {
	responses := make(chan *httptest.ResponseRecorder, 1)
	go func() {
		responses <- f.send(http.MethodGet, watchPrefix+"key", nil, append(headers, "If-None-Match", eTag)...)
	}()
	return responses
}

func TestIdleWatchReadsNoValueAndIsAuditedOnce(t *testing.T) {
	for preference, expectedDuration := range map[string]time.Duration{
		"": defaultWatchDuration, "wait=0": 0, `respond-async, Wait = "7"`: 7 * time.Second, "wait=86400": maxWatchDuration,
	} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t)
			eTag := f.putRecord("key", "old").Header().Get("ETag")
			startedAt := time.Now()
			response := <-f.startWatch(weakPrefix+eTag, "Prefer", preference)
			if response.Code != http.StatusNotModified || response.Header().Get("ETag") != eTag || time.Since(startedAt) != expectedDuration {
				t.Errorf("%q got %d %v after %v, expected 304 after %v", preference, response.Code, response.Header(), time.Since(startedAt), expectedDuration)
			}
			entries := f.readAuditLog()[2:]
			if f.store.valueReadCount.Load() != 0 || len(entries) != 1 || !strings.HasPrefix(entries[0], "pharmacy,watch,") {
				t.Errorf("%d values were read and the audit log has %q, expected none and one entry", f.store.valueReadCount.Load(), entries)
			}
		})
	}
}

func TestWatchEndsWithinOneIntervalOfAnEvent(t *testing.T) {
	for name, test := range map[string]struct {
		causeEvent     func(*fixture)
		expectedStatus int
		expectedText   string
	}{
		"write":      {func(f *fixture) { f.putRecord("key", "new") }, http.StatusOK, "new"},
		"revocation": {(*fixture).revokeTestToken, http.StatusUnauthorized, "revoked"},
		"shutdown":   {func(f *fixture) { f.handler.beginShutdown() }, http.StatusNotModified, ""},
		"outage": {func(f *fixture) {
			f.store.setInterceptor(func(context.Context, string) error { return maskstore.ErrUnavailable })
		}, http.StatusServiceUnavailable, "unavailable"},
		"recovery": {func(f *fixture) {
			f.store.counter = 0
			f.putRecord("key", "restored")
		}, http.StatusConflict, "version_lost"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				f.putRecord("key", "older")
				responses := f.startWatch(f.putRecord("key", "old").Header().Get("ETag"))
				time.Sleep(7 * time.Second)
				test.causeEvent(f)
				causedAt := time.Now()
				response := <-responses
				if response.Code != test.expectedStatus || !strings.Contains(response.Body.String(), test.expectedText) {
					t.Errorf("got %d %q, expected %d with %q", response.Code, response.Body, test.expectedStatus, test.expectedText)
				}
				if time.Since(causedAt) > records.PollInterval {
					t.Errorf("the response took %v, expected at most %v", time.Since(causedAt), records.PollInterval)
				}
			})
		})
	}
}

func TestWatchRefusesAnAmbiguousRequest(t *testing.T) {
	f := newFixture(t)
	eTag := f.putRecord("key", "value").Header().Get("ETag")
	for _, headers := range [][]string{
		{"If-None-Match", "*"}, {"If-None-Match", `"unknown"`}, {"If-None-Match", eTag + `, "a"`}, {"If-Match", eTag},
		{"If-None-Match", eTag, "Prefer", "wait=10s"}, {"If-None-Match", eTag, "Prefer", "wait=-1"},
	} {
		requireProblem(t, f.send(http.MethodGet, watchPrefix+"key", nil, headers...), http.StatusBadRequest, "invalid_request")
	}
}

func TestStalledWatchesAtTheirLimitDelayNoOtherRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.replaceAuditSync(func() error { return nil })
		eTag := f.putRecord("key", "old").Header().Get("ETag")
		var watches []<-chan *httptest.ResponseRecorder
		for range maxWatchCount {
			watches = append(watches, f.startWatch(eTag))
		}
		synctest.Wait()
		if reservedBytes := f.getReservedBytes(limits.Watch); reservedBytes != 0 {
			t.Errorf("watches reserve %d bytes between their reads, expected 0", reservedBytes)
		}
		requireProblem(t, <-f.startWatch(eTag), http.StatusServiceUnavailable, "overloaded")

		f.store.setInterceptor(func(ctx context.Context, key string) error {
			if key != "key" {
				return nil
			}
			<-ctx.Done()
			return maskstore.ErrUnavailable
		})
		for range 20 {
			time.Sleep(records.PollInterval / 10)
			startedAt := time.Now()
			f.putRecord("other", "value")
			if response := f.send(http.MethodGet, recordsPrefix+"other", nil); response.Code != http.StatusOK || time.Since(startedAt) > 0 {
				t.Errorf("got %d after %v, expected 200 without a wait", response.Code, time.Since(startedAt))
			}
		}
		for _, responses := range watches {
			if response := <-responses; response.Code != http.StatusServiceUnavailable {
				t.Errorf("a watch got %d, expected 503", response.Code)
			}
		}
		if count := f.handler.watchCount.Load(); count != 0 {
			t.Errorf("%d watches are counted after the last response", count)
		}
	})
}
