package jsonpatch

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/testutil/slowtest"
)

func TestAllocationsAreASmallMultipleOfTheText(t *testing.T) {
	slowtest.SkipIfShort(t)
	const maxBytes = 4 << 20
	samples := "[" + strings.Repeat("0,", maxBytes/2-100) + "0]"
	var members strings.Builder
	for index := 0; members.Len() < maxBytes-100; index++ {
		fmt.Fprintf(&members, `"%x":0,`, index)
	}
	for _, test := range []struct {
		name, document, patch string
		maxRatio              uint64
	}{
		{"append to samples", samples, formatPatch("add /- 1"), 12},
		{"test of samples", samples, formatPatch("test  " + samples), 15},
		{"many members", "{" + members.String() + `"z":0}`, formatPatch(slices.Repeat([]string{"add /z 1"}, MaxOperationCount)...), 25},
		{"doubling copies", "[0]", formatPatch(slices.Repeat([]string{"copy  /-"}, 380)...), 12},
		{"empty operations", "[]", "[" + strings.Repeat("{},", maxBytes/3-1) + "{}]", 2},
	} {
		t.Run(test.name, func(t *testing.T) {
			var before, after runtime.MemStats
			text, patchText := []byte(test.document), []byte(test.patch)
			runtime.ReadMemStats(&before)
			document, _ := NewDocument(text, maxBytes)
			patch, _ := Parse(patchText)
			document.Apply(patch)
			document.Encode()
			runtime.ReadMemStats(&after)
			ratio := (after.TotalAlloc - before.TotalAlloc) / maxBytes
			t.Logf("allocated %d times the largest value", ratio)
			if ratio > test.maxRatio {
				t.Errorf("the ratio is %d, expected at most %d", ratio, test.maxRatio)
			}
		})
	}
}

func TestTestsOfPaddedTextAreBoundedInTotal(t *testing.T) {
	padded := "[1." + strings.Repeat("0", testMaxBytes) + "]"
	requireLastReason(t, padded, strings.Repeat("test /0 1;", 2*maxTestedSizeRatio)+"test /0 1", TooLarge)
}

func TestDocumentRetainsNoTreeOfLongPaths(t *testing.T) {
	const pathCount, depth = 500, 200
	text := []byte("[" + strings.Repeat(strings.Repeat("[", depth)+strings.Repeat("]", depth)+",", pathCount) + "0]")
	var operations []string
	for index := range pathCount {
		operations = append(operations, fmt.Sprintf("add /%d%s 1", index, strings.Repeat("/0", depth)))
	}
	patch, _ := Parse([]byte(formatPatch(operations...)))
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	document, _ := NewDocument(text, 4<<20)
	refusal := document.Apply(patch)
	runtime.GC()
	runtime.ReadMemStats(&after)
	if refusal != 0 || string(document.Encode()) != strings.ReplaceAll(string(text), "[]", "[1]") {
		t.Errorf("the refusal is %v or the text is wrong", refusal)
	}
	if ratio := (int(after.HeapAlloc) - int(before.HeapAlloc)) / len(text); ratio > 12 {
		t.Errorf("the document retains %d times its text, expected at most 12", ratio)
	}
}

func TestInsertionsAtTheStartCostAboutAsMuchAsAppends(t *testing.T) {
	samples := []byte("[" + strings.Repeat("0,", 1_000_000) + "0]")
	measurePatch := func(operation string) time.Duration {
		patch, _ := Parse([]byte(formatPatch(append(slices.Repeat([]string{operation}, MaxOperationCount-1), "test /0 2")...)))
		startedAt := time.Now()
		document, _ := NewDocument(samples, 4<<20)
		document.Apply(patch)
		return time.Since(startedAt)
	}
	var insertions, appends []time.Duration
	for range 3 {
		insertions, appends = append(insertions, measurePatch("add /0 1")), append(appends, measurePatch("add /- 1"))
	}
	if slices.Min(insertions) > 4*slices.Max(appends) {
		t.Errorf("insertions took %v, expected at most 4 times the %v of appends", insertions, appends)
	}
}
