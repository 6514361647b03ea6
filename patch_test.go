package maskstore_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"pickett.example/maskstore"
)

func testPatchLifecycle(t *testing.T, config maskstore.Config) {
	client, ctx, key := openClient(t, config), t.Context(), t.Name()
	addition := []byte(`[{"op":"add","path":"/list/-","value":"latex"}]`)
	checkOutcomes(t, "absent", getError(client.Patch(ctx, key, addition)), maskstore.ErrNotFound)
	must(client.Put(ctx, key, []byte("not JSON")))
	checkOutcomes(t, "text", getError(client.Patch(ctx, key, addition)), maskstore.ErrConflict)

	first := must(client.Put(ctx, key, []byte(`{"dose": 1.50, "list": []}`)))
	second := must(client.Patch(ctx, key, addition))
	checkOutcomes(t, "old version", getError(client.PatchIf(ctx, key, first, addition)), maskstore.ErrConflict)
	doubling := strings.Repeat(`{"op":"copy","from":"/list","path":"/list/-"},`, 30)
	for patch, expected := range map[string]error{
		`[{"op":"test","path":"/dose","value":2}]`:               maskstore.ErrConflict,
		`[{"op":"remove","path":"/missing"}]`:                    maskstore.ErrConflict,
		`[{"op":"remove","path":"/list/0"}]`:                     maskstore.ErrInvalidPatch,
		`{"list":[]}`:                                            maskstore.ErrInvalidPatch,
		`[` + doubling + `{"op":"remove","path":"/list"}]`:       maskstore.ErrValueTooLarge,
		`[` + strings.Repeat(" ", maskstore.MaxValueBytes) + `]`: maskstore.ErrValueTooLarge,
	} {
		checkOutcomes(t, fmt.Sprintf("Patch(%.50s)", patch), getError(client.Patch(ctx, key, []byte(patch))), expected)
	}
	if record := must(client.Get(ctx, key)); record.Version != second {
		t.Errorf("version is %v after refused patches, expected %v", record.Version, second)
	}
	must(client.PatchIf(ctx, key, second, addition))
	checkValue(t, client, key, []byte(`{"dose": 1.50, "list": ["latex","latex"]}`))
	must(client.Delete(ctx, key))
	checkOutcomes(t, "deleted", getError(client.Patch(ctx, key, addition)), maskstore.ErrNotFound)
}

// testRefusedPatchFailsAlone has callers race for one claim, beside others that add entries of every size.
func testRefusedPatchFailsAlone(t *testing.T, config maskstore.Config) {
	const callerCount = 20
	client, key := openClient(t, config), t.Name()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	must(client.Put(ctx, key, []byte(`{"owner":null,"list":[]}`)))
	var callers sync.WaitGroup
	claimErrors := make([]error, callerCount)
	for index := range callerCount {
		callers.Go(func() {
			claim := `[{"op":"add","path":"/list/-","value":""},{"op":"test","path":"/owner","value":null},{"op":"add","path":"/owner","value":%d}]`
			_, claimErrors[index] = client.Patch(ctx, key, fmt.Appendf(nil, claim, index))
		})
		callers.Go(func() {
			entry := strings.Repeat("x", 1+index*1000) // The longest are too large for an announcement.
			if _, err := client.Patch(ctx, key, fmt.Appendf(nil, `[{"op":"add","path":"/list/-","value":%q}]`, entry)); err != nil {
				t.Error(err)
			}
		})
	}
	callers.Wait()
	var result struct {
		Owner int
		List  []string
	}
	if err := json.Unmarshal(must(client.Get(ctx, key)).Value, &result); err != nil || len(result.List) != callerCount+1 {
		t.Errorf("the list has %d entries (%v), expected %d", len(result.List), err, callerCount+1)
	}
	for index, err := range claimErrors {
		if index == result.Owner && err != nil || index != result.Owner && !errors.Is(err, maskstore.ErrConflict) {
			t.Errorf("claim %d returned %v, and the owner is %d", index, err, result.Owner)
		}
	}
}
