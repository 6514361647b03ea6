package records

import (
	"context"
	"testing"

	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/records/envelope"
)

func TestUpdateTags(t *testing.T) {
	runStoreTests(t, devcluster.Options{PartitionCount: 16}, map[string]storeTest{"TagOutlastsItsValue": testTagOutlastsItsValue})
}

// 0.6 fhir-11
func testTagOutlastsItsValue(ctx context.Context, t *testing.T, openStore func() *Store) {
	const key = "Patient/1/MedicationRequest"
	first, second := openStore(), openStore()
	update := func(store *Store, tag string, refusal error) (hasTag bool) {
		_, err := store.Write(ctx, WriteRequest{Key: key, Tag: tag, Change: Update{Func: func(current Record) (envelope.Plaintext, error) {
			hasTag = current.HasTag
			return envelope.Plaintext{Value: []byte(tag)}, refusal
		}}})
		if (err != nil) != (refusal != nil) {
			t.Fatalf("the update with the tag %q returned %v, expected %v", tag, err, refusal)
		}
		return hasTag
	}
	update(first, "applied", nil)
	update(first, "refused", ErrConflict)
	must(first.Write(ctx, WriteRequest{Key: key, Change: Put{Value: []byte("earlier")}}))
	for tag, expected := range map[string]bool{"applied": true, "refused": false, "": false} {
		if actual := update(second, tag, nil); actual != expected {
			t.Errorf("HasTag is %t for the tag %q, expected %t", actual, tag, expected)
		}
	}
}
