package gateway

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pickett.example/maskstore"
)

// repeatingStore takes a second for each Put, and treats one of the value "copy" as the repetition of the current version.
type repeatingStore struct{ *memoryStore }

func (s repeatingStore) Put(ctx context.Context, key string, value []byte) (maskstore.Version, error) {
	if time.Sleep(time.Second); string(value) == "copy" {
		current, err := s.Get(ctx, key)
		return current.Version, err
	}
	return s.memoryStore.Put(ctx, key, value)
}

// sendConcurrentPuts sends values in order, each with its own request ID. It returns the final value and the number of stored writes.
func sendConcurrentPuts(t *testing.T, values []string) (finalValue string, writeCount uint64) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.putRecord("key", "copy")
		f.handler.store = repeatingStore{f.store}
		var puts sync.WaitGroup
		for index, value := range values {
			puts.Go(func() {
				if status := f.send(http.MethodPut, conditionalPath, strings.NewReader(value), requestIDHeader, strconv.Itoa(index)).Code; status != http.StatusNoContent {
					t.Errorf("PUT %d has status %d, expected 204", index, status)
				}
			})
			synctest.Wait()
		}
		puts.Wait()
		finalValue, writeCount = string(f.store.records["key"].Value), f.store.counter-1
	})
	return finalValue, writeCount
}

func TestWaitingBlindWritesShareOneWrite(t *testing.T) {
	if value, writeCount := sendConcurrentPuts(t, strings.Fields("first"+strings.Repeat(" later", 100))); value != "later" || writeCount != 2 {
		t.Errorf("the value is %q after %d writes, expected \"later\" after 2", value, writeCount)
	}
}

func TestRepetitionReplacesNoWaitingWrite(t *testing.T) {
	if value, _ := sendConcurrentPuts(t, []string{"copy", "copy", "new"}); value != "new" {
		t.Errorf("the value is %q, expected \"new\"", value)
	}
}
