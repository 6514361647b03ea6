package maskstore_test

import (
	"crypto/rand"
	"sync"
	"testing"

	"pickett.example/maskstore"
)

func testRepeatedRequestsTakeEffectOnce(t *testing.T, config maskstore.Config) {
	first, second, ctx := openClient(t, config), openClient(t, config), t.Context()
	patch := maskstore.ApplyPatch([]byte(`[{"op":"add","path":"/-","value":"warfarin"}]`))
	for _, change := range []maskstore.Change{maskstore.SetValue([]byte("[1]")), maskstore.DeleteValue(), patch} {
		for _, hasCondition := range []bool{false, true} {
			request := maskstore.WriteRequest{Key: rand.Text(), Change: change, RequestID: "any text, in any format"}
			initial := must(first.Put(ctx, request.Key, []byte("[]")))
			if hasCondition {
				request.IfVersion = &initial
			}
			version := must(first.Write(ctx, request))
			if repeated := must(second.Write(ctx, request)); repeated != version {
				t.Errorf("the repetition returned version %v, expected %v", repeated, version)
			}
			// 0.6 ballots-2 and promises-6
			if current, _ := first.Get(ctx, request.Key); current.Version != version {
				t.Errorf("Get returned the version %#v, expected %#v", current.Version, version)
			}
			must(first.Put(ctx, request.Key, []byte(`["later"]`)))
			must(second.Write(ctx, request))
			checkValue(t, first, request.Key, []byte(`["later"]`))
		}
	}
}

func testConcurrentCopiesOfAPatchApplyOnce(t *testing.T, config maskstore.Config) {
	clients := []*maskstore.Client{openClient(t, config), openClient(t, config)}
	must(clients[0].Put(t.Context(), t.Name(), []byte("[]")))
	patch := maskstore.ApplyPatch([]byte(`[{"op":"add","path":"/-","value":1}]`))
	var copies sync.WaitGroup
	for _, requestID := range []string{"a", "b", "c"} {
		for _, client := range clients {
			copies.Go(func() {
				if _, err := client.Write(t.Context(), maskstore.WriteRequest{Key: t.Name(), Change: patch, RequestID: requestID}); err != nil {
					t.Error(err)
				}
			})
		}
	}
	copies.Wait()
	checkValue(t, clients[0], t.Name(), []byte("[1,1,1]"))
}

func testReservedKeysAreRefused(t *testing.T, config maskstore.Config) {
	client, ctx, key := openClient(t, config), t.Context(), "maskstore/import/sources"
	checkError(t, getError(client.Put(ctx, key, nil)), maskstore.ErrInvalidKey)
	checkError(t, getError(client.Delete(ctx, key)), maskstore.ErrInvalidKey)
	checkError(t, getError(client.PutIf(ctx, key, maskstore.Version{}, nil)), maskstore.ErrInvalidKey)
	checkError(t, getError(client.Patch(ctx, key, []byte("[]"))), maskstore.ErrInvalidKey)
	checkError(t, getError(client.Update(ctx, key, func([]byte, bool) ([]byte, error) { return nil, nil })), maskstore.ErrInvalidKey)
	checkError(t, getError(client.Get(ctx, key)), maskstore.ErrNotFound)
}
