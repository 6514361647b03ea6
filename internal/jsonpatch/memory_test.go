package jsonpatch

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
)

func TestAllocationsAreASmallMultipleOfTheText(t *testing.T) {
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
