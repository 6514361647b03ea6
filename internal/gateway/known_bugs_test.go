package gateway

import (
	"net/http"
	"path"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/knownbug"
)

func TestRepeatedWriteWithoutRequestIDSucceeds(t *testing.T) {
	knownbug.ExpectFailure(t, "gateway-2", "copy 2 has status 412", func(t *testing.T) {
		f := newFixture(t)
		eTag := f.putRecord("key", "old").Header().Get("ETag")
		for index := range 2 {
			if status := f.send(http.MethodPut, conditionalPath, strings.NewReader("new"), "If-Match", eTag).Code; status != http.StatusNoContent {
				t.Errorf("copy %d has status %d, expected 204", index+1, status)
			}
		}
	})
}

func TestKeyThatAProxyNormalizedIsNotAbsent(t *testing.T) {
	knownbug.ExpectFailure(t, "gateway-13", "the existing record got 404", func(t *testing.T) {
		f := newFixture(t)
		f.putRecord("a%2F%2Fb", "value")
		if f.send(http.MethodGet, path.Clean(recordsPrefix+"a//b"), nil).Code == http.StatusNotFound {
			t.Error("the existing record got 404, expected its value or a refusal")
		}
	})
}

func TestRepeatedBlindWriteWithoutRequestIDTakesEffectOnce(t *testing.T) {
	knownbug.ExpectFailure(t, "gateway2-2", "the repetition erased the later write", func(t *testing.T) {
		f := newFixture(t)
		sendCopy := func() { f.send(http.MethodPut, conditionalPath, strings.NewReader("earlier")) }
		sendCopy()
		f.putRecord("key", "later")
		sendCopy()
		if f.send(http.MethodGet, conditionalPath, nil).Body.String() == "earlier" {
			t.Error("the repetition erased the later write")
		}
	})
}

func TestSlowUploadsThatFillTheMemoryDoNotDelayALargeWrite(t *testing.T) {
	knownbug.ExpectFailure(t, "KB29", "the request waited", func(t *testing.T) {
		request := formatRequest("PUT", recordsPrefix+"large", len(largeValue), largeValue)
		requireNoDelayBySlowUploads(t, countFittingUploads(), request, http.StatusNoContent)
	})
}
