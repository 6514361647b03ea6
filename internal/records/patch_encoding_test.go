package records

import (
	"testing"

	"pickett.example/maskstore/internal/records/jsonpatch"
)

func TestTruncatedAnnouncementIsRefused(t *testing.T) {
	document := NewDocument(Record{}, nil)
	for _, encoded := range []string{"", "\x01", "\x05ward", "\x04ward"} {
		if reason := document.applyEncodedPatch([]byte(encoded)).GetReason(); reason != jsonpatch.Malformed {
			t.Errorf("%q is refused for reason %d, expected %d", encoded, reason, jsonpatch.Malformed)
		}
	}
}
