package gateway

import (
	"net/http"
	"path"
	"testing"

	"pickett.example/maskstore/internal/testutil/knownbug"
)

func TestKeyThatAProxyNormalizedIsNotAbsent(t *testing.T) {
	knownbug.ExpectFailure(t, "gateway-13", "the existing record got 404", func(t *testing.T) {
		f := newFixture(t)
		f.putRecord("a%2F%2Fb", "value")
		if f.send(http.MethodGet, path.Clean(recordsPrefix+"a//b"), nil).Code == http.StatusNotFound {
			t.Error("the existing record got 404, expected its value or a refusal")
		}
	})
}

func TestSlowUploadsThatFillTheMemoryDoNotDelayALargeWrite(t *testing.T) {
	knownbug.ExpectFailure(t, "KB29", "the request waited", func(t *testing.T) {
		request := formatRequest("PUT", recordsPrefix+"large", len(largeValue), largeValue)
		requireNoDelayBySlowUploads(t, countFittingUploads(), request, http.StatusNoContent)
	})
}
