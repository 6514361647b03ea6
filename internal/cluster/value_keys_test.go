package cluster

import (
	"fmt"
	"testing"
)

func TestMapKeepsEveryReplacedValueKey(t *testing.T) {
	spec := newSpec(1)
	spec.SetValueKey([]byte("key1"), []byte("key0"))
	for _, keyID := range []string{"key2", "key3", "key3"} {
		spec = signMap(t, spec).NewSuccessor(spec.Servers, nil)
		spec.SetValueKey([]byte(keyID))
	}
	parsed, err := ParseMap(signMap(t, spec).Signed(), testPublicKey)
	if err != nil {
		t.Fatal(err)
	}
	const expected = "key3 [key0 key1 key2]"
	if actual := fmt.Sprintf("%s %s", parsed.ValueKeyID, parsed.ReplacedValueKeyIDs); actual != expected {
		t.Errorf("the active and the replaced keys are %s, expected %s", actual, expected)
	}
}
