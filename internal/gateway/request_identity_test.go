package gateway

import (
	"net/http"
	"testing"

	"pickett.example/maskstore/internal/protocol/wire"
)

func TestOppositeConditionsAreDifferentRequests(t *testing.T) {
	hashedTexts := map[string]bool{}
	h := &handler{getRecordID: func(text string) wire.RecordID {
		hashedTexts[text] = true
		return wire.RecordID{}
	}}
	for _, required := range []conditions{{ifMatch: []string{anyEntityTag}}, {ifNoneMatch: []string{anyEntityTag}}} {
		c := &call{request: newRequest(http.MethodPut, conditionalPath, nil, requestIDHeader, "1"), conditions: required}
		h.identifyRequest(t.Context(), c, write{operation: operationPut})
	}
	if len(hashedTexts) != 2 {
		t.Errorf("the requests have %d identities, expected 2", len(hashedTexts))
	}
}
