package spill

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

const secretText = "penicillin"

func fillSorter(t *testing.T, directory string, maxBytes int) (*Sorter, []Entry) {
	t.Helper()
	sorter := NewSorter(directory, maxBytes)
	t.Cleanup(func() { _ = sorter.Close() })
	random := rand.New(rand.NewPCG(1, 1))
	var entries []Entry
	for index := range uint64(2000) {
		entries = append(entries, Entry{fmt.Sprint(secretText, random.IntN(100)), fmt.Append(nil, secretText, random.IntN(5)), index})
		if err := sorter.Add(entries[index]); err != nil {
			t.Fatal(err)
		}
	}
	if err := sorter.waitForWriters(0); err != nil {
		t.Fatal(err)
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
	for _, maxBytes := range []int{1 << 22, 400_000, 4000} {
		sorter, expected := fillSorter(t, t.TempDir(), maxBytes)
		slices.SortFunc(expected, compareEntries)
		for pass := range 2 {
			actual, err := collectEntries(t, sorter)
			if err != nil || slices.CompareFunc(actual, expected, compareEntries) != 0 || len(sorter.runs) > maxMergeWidth {
				t.Fatalf("maxBytes=%d, pass %d: %d entries from %d runs, error %v; expected %d sorted entries",
					maxBytes, pass, len(actual), len(sorter.runs), err, len(expected))
			}
		}
	}
}

func TestRunsAreEncryptedAndRemoved(t *testing.T) {
	directory := t.TempDir()
	sorter, _ := fillSorter(t, directory, 120_000)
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

func TestWriteFailureIsAnError(t *testing.T) {
	sorter := NewSorter(filepath.Join(t.TempDir(), "missing"), 1)
	defer sorter.Close()
	if err := sorter.Add(Entry{Key: "key"}); err != nil {
		t.Fatal(err)
	}
	if entries, err := collectEntries(t, sorter); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("%d entries, error %v; expected the background writer's ErrNotExist", len(entries), err)
	}
}

func TestTruncatedRunIsAnError(t *testing.T) {
	for _, size := range []int64{0, 200, 3000} {
		sorter, _ := fillSorter(t, t.TempDir(), 120_000)
		if err := sorter.runs[1].file.Truncate(size); err != nil {
			t.Fatal(err)
		}
		if entries, err := collectEntries(t, sorter); err == nil {
			t.Errorf("size=%d: %d entries and no error", size, len(entries))
		}
	}
}
