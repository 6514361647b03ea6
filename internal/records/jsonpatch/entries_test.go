package jsonpatch

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// The list shrinks to nothing, so that chunks become empty, and then grows again.
func TestEntryListMatchesASlice(t *testing.T) {
	list := newEntryList(parseValue([]byte("[" + strings.Repeat("0,", 2*chunkEntryCount) + "0]")))
	expected, random := slices.Concat(list.chunks...), rand.New(rand.NewPCG(1, 2))
	for step := range int32(5 * chunkEntryCount) {
		index := min(random.IntN(4)*random.IntN(len(expected)+1), len(expected))
		if index < len(expected) && (step%8 == 0) == (step > 4*chunkEntryCount) {
			if actual := *list.getEntry(index); actual != expected[index] || list.removeEntry(index) != actual {
				t.Fatalf("entry %d is %v in step %d, expected %v", index, actual, step, expected[index])
			}
			expected = slices.Delete(expected, index, index+1)
		} else if step%8 == 0 || step > 4*chunkEntryCount {
			list.insertEntry(index, entry{reference: -step})
			expected = slices.Insert(expected, index, entry{reference: -step})
		}
	}
	actual := make([]entry, list.count)
	for index, next := range list.listEntries {
		actual[index] = next
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the list's %d entries differ from the expected %d", len(actual), len(expected))
	}
}
