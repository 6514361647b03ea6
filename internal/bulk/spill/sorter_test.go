package spill

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
)

const secretText = "penicillin"

func fillSorter(t *testing.T, directory string, maxBufferBytes int) (*Sorter, []Entry) {
	t.Helper()
	sorter := NewSorter(directory, maxBufferBytes)
	t.Cleanup(func() { _ = sorter.Close() })
	random := rand.New(rand.NewPCG(1, 1))
	var entries []Entry
	for index := range uint64(2000) {
		entries = append(entries, Entry{fmt.Sprint(secretText, random.IntN(100)), fmt.Append(nil, secretText, random.IntN(5)), index})
		if err := sorter.Add(entries[index]); err != nil {
			t.Fatal(err)
		}
	}
	return sorter, entries
}

func collectEntries(t *testing.T, sorter *Sorter) (entries []Entry, err error) {
	t.Helper()
	for entry, err := range sorter.All(t.Context()) {
		if err != nil {
			return entries, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func TestOrderMatchesInMemorySort(t *testing.T) {
	// These sizes give no run, one merge, and more runs than maxMergeWidth.
	for _, maxBufferBytes := range []int{1 << 20, 30_000, 1500} {
		sorter, expected := fillSorter(t, t.TempDir(), maxBufferBytes)
		slices.SortFunc(expected, compareEntries)
		for pass := range 2 {
			actual, err := collectEntries(t, sorter)
			if err != nil || slices.CompareFunc(actual, expected, compareEntries) != 0 || len(sorter.runs) > maxMergeWidth {
				t.Fatalf("maxBufferBytes=%d, pass %d: %d entries from %d runs, error %v; expected %d sorted entries",
					maxBufferBytes, pass, len(actual), len(sorter.runs), err, len(expected))
			}
		}
	}
}

func TestRunsAreEncryptedAndRemoved(t *testing.T) {
	directory := t.TempDir()
	sorter, _ := fillSorter(t, directory, 30_000)
	content, err := io.ReadAll(io.NewSectionReader(sorter.runs[0].file, 0, math.MaxInt64))
	if err != nil || len(content) < 5000 || bytes.Contains(content, []byte(secretText)) {
		t.Errorf("the run has %d bytes, error %v; expected at least 5000, without %q", len(content), err, secretText)
	}
	if err := sorter.Close(); err != nil {
		t.Fatal(err)
	}
	if files, err := os.ReadDir(directory); err != nil || len(files) > 0 {
		t.Errorf("files after Close = %v, error %v; expected none", files, err)
	}
}

func TestTruncatedRunIsAnError(t *testing.T) {
	for _, size := range []int64{0, 200, 3000} {
		sorter, _ := fillSorter(t, t.TempDir(), 30_000)
		if err := sorter.runs[1].file.Truncate(size); err != nil {
			t.Fatal(err)
		}
		if entries, err := collectEntries(t, sorter); err == nil {
			t.Errorf("size=%d: %d entries and no error", size, len(entries))
		}
	}
}
