package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/harness/byzantine"
)

const emptyList = `{"entries":[]}`

// These select the default group of ten servers.
var (
	defaultGroup    = []string{"cluster.servers=10", "cluster.group_size=10"}
	defaultWideArea = slices.Concat(defaultGroup, wideAreaLinks)
)

// newEntry returns a JSON object of entryBytes bytes. Its text is random, so that clients do not compress the lists.
func newEntry(id, entryBytes int) string {
	const alphabet = "!#$%&'()*+,-./0123456789:;<=>?@ABCDEFGHIJKLMNOPQRSTUVWXYZ[]^_`abcdefghijklmnopqrstuvwxyz{|}~"
	random := rand.New(rand.NewPCG(uint64(id), 0))
	entry := fmt.Appendf(nil, `{"id":%d,"type":"a","text":"`, id)
	for len(entry) < entryBytes-len(`"}`) {
		entry = append(entry, alphabet[random.IntN(len(alphabet))])
	}
	return string(entry) + `"}`
}

func newAddition(id, entryBytes int) []byte {
	return fmt.Appendf(nil, `[{"op":"add","path":"/entries/-","value":%s}]`, newEntry(id, entryBytes))
}

func readEntryIDs(ctx context.Context, store *maskstore.Client, key string) (ids []int, err error) {
	record, err := store.Get(ctx, key)
	if err != nil {
		return nil, err
	}
	var list struct{ Entries []struct{ ID int } }
	err = json.Unmarshal(record.Value, &list)
	for _, entry := range list.Entries {
		ids = append(ids, entry.ID)
	}
	return ids, err
}

// runConcurrently calls edit once for each client, and returns the time until all have succeeded.
func runConcurrently(clients []*maskstore.Client, edit func(index int, store *maskstore.Client) error) (time.Duration, error) {
	var edits errgroup.Group
	startedAt := time.Now()
	for index, store := range clients {
		edits.Go(func() error { return edit(index, store) })
	}
	err := edits.Wait()
	return time.Since(startedAt), err
}

// patchConcurrently has each client add one entry to a new record, and checks that the record then has each entry once.
func patchConcurrently(ctx context.Context, clients []*maskstore.Client, key string, entryBytes int) (duration time.Duration, writeCount int, err error) {
	if _, err := clients[0].Put(ctx, key, []byte(emptyList)); err != nil {
		return 0, 0, err
	}
	versions := make([]string, len(clients))
	duration, err = runConcurrently(clients, func(index int, store *maskstore.Client) error {
		version, err := store.Patch(ctx, key, newAddition(index, entryBytes))
		versions[index] = version.String()
		return err
	})
	if err != nil {
		return 0, 0, err
	}
	ids, err := readEntryIDs(ctx, clients[0], key)
	slices.Sort(ids)
	if err == nil && (len(ids) != len(clients) || len(slices.Compact(slices.Clone(ids))) != len(clients)) {
		err = fmt.Errorf("entries are %v, expected 0 to %d once each", ids, len(clients)-1)
	}
	slices.Sort(versions)
	return duration, len(slices.Compact(versions)), err
}

func TestConcurrentPatchesWithLiarsLoseNoEntry(t *testing.T) {
	const clientCount = 200
	useClients(t, clientCount, byzantine.Forge, defaultWideArea, func(clients []*maskstore.Client) error {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		_, writeCount, err := patchConcurrently(ctx, clients, "allergies", 100)
		if err == nil && writeCount == clientCount {
			t.Errorf("%d patches took as many writes, expected that some write applied several", clientCount)
		}
		return err
	})
}

// BenchmarkConcurrentPatches measures the time until every client has added its entry, each within the default deadline.
func BenchmarkConcurrentPatches(b *testing.B) {
	for _, clientCount := range []int{200, 1000} {
		for _, behavior := range []byzantine.Behavior{byzantine.Forge, byzantine.Stale, byzantine.Silent} {
			for _, entryBytes := range []int{100, 1000} {
				b.Run(fmt.Sprintf("%d/%s/%dB", clientCount, behavior, entryBytes), func(b *testing.B) {
					useClients(b, clientCount, behavior, defaultWideArea, func(clients []*maskstore.Client) error {
						return measurePatchBursts(b, clients, entryBytes)
					})
				})
			}
		}
	}
}

func measurePatchBursts(b *testing.B, clients []*maskstore.Client, entryBytes int) error {
	var durations []time.Duration
	totalWriteCount := 0
	for b.Loop() {
		duration, writeCount, err := patchConcurrently(b.Context(), clients, fmt.Sprint(len(durations)), entryBytes)
		if err != nil {
			return err
		}
		durations, totalWriteCount = append(durations, duration), totalWriteCount+writeCount
	}
	b.ReportMetric(getQuantile(durations, 0.5).Seconds(), "median-s")
	b.ReportMetric(slices.Max(durations).Seconds(), "max-s")
	b.ReportMetric(float64(totalWriteCount)/float64(b.N), "writes")
	return nil
}

func getQuantile(durations []time.Duration, share float64) time.Duration {
	return slices.Sorted(slices.Values(durations))[int(share*float64(len(durations)))]
}

func measureCall(durations *[]time.Duration, call func() error) error {
	startedAt := time.Now()
	err := call()
	*durations = append(*durations, time.Since(startedAt))
	return err
}

// BenchmarkUncontendedPatch compares the median latencies of Patch and Update on a list of 200 entries.
func BenchmarkUncontendedPatch(b *testing.B) {
	for name, overrides := range map[string][]string{"local": defaultGroup, "wide-area": defaultWideArea} {
		for _, entryBytes := range []int{100, 1000} {
			b.Run(fmt.Sprintf("%s/%dB", name, entryBytes), func(b *testing.B) {
				useClients(b, 1, byzantine.Forge, overrides, func(clients []*maskstore.Client) error {
					return comparePatchWithUpdate(b, clients[0], entryBytes)
				})
			})
		}
	}
}

func newList(entryCount, entryBytes int) []byte {
	entries := make([]string, entryCount)
	for id := range entries {
		entries[id] = newEntry(id, entryBytes)
	}
	return fmt.Appendf(nil, `{"entries":[%s]}`, strings.Join(entries, ","))
}

// comparePatchWithUpdate gives Update a function that costs nothing, so that the ratio includes all of the parsing.
func comparePatchWithUpdate(b *testing.B, store *maskstore.Client, entryBytes int) error {
	ctx, list := b.Context(), newList(200, entryBytes)
	var patches, updates []time.Duration
	_, err := store.Put(ctx, "key", list)
	for err == nil && b.Loop() {
		err = errors.Join(measureCall(&patches, func() error {
			_, err := store.Patch(ctx, "key", newAddition(200, entryBytes))
			return err
		}), measureCall(&updates, func() error {
			_, err := store.Update(ctx, "key", func([]byte, bool) ([]byte, error) { return list, nil })
			return err
		}))
	}
	if err != nil {
		return err
	}
	patch, update := getQuantile(patches, 0.5).Seconds(), getQuantile(updates, 0.5).Seconds()
	b.ReportMetric(1000*patch, "patch-ms")
	b.ReportMetric(1000*update, "update-ms")
	b.ReportMetric(patch/update, "patch/update")
	return nil
}
