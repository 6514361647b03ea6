package monitor

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestHandler(t *testing.T) {
	registry := NewRegistry("server", func() time.Time { return time.Unix(1234, 0) })
	handler := NewHandler(registry, func() error { return errors.New("3 partitions are recovering") })
	for _, test := range []struct {
		path, remoteAddress string
		expectedStatus      int
		expectedText        string
	}{
		{"/livez", "192.0.2.1:1", http.StatusOK, "ok"},
		{"/readyz", "192.0.2.1:1", http.StatusServiceUnavailable, "3 partitions are recovering"},
		{"/metrics", "192.0.2.1:1", http.StatusOK, "maskstore_certificate_expiry_timestamp_seconds 1234"},
		{"/debug/pprof/", "127.0.0.1:1", http.StatusOK, "goroutine"},
		{"/debug/pprof/heap", "192.0.2.1:1", http.StatusForbidden, "loopback"},
	} {
		request := httptest.NewRequest(http.MethodGet, test.path, nil)
		request.RemoteAddr = test.remoteAddress
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, request)
		if response.Code != test.expectedStatus || !strings.Contains(response.Body.String(), test.expectedText) {
			t.Errorf("GET %s from %s: status %d, body %q; expected %d and %q", test.path, test.remoteAddress, response.Code, response.Body, test.expectedStatus, test.expectedText)
		}
	}
}
