package durability

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"pickett.example/maskstore"
)

func TestReleasedConditionalWritesContinue(t *testing.T) {
	runForEachRelease(t, releasesWithClientState, testConditionalWritesContinue)
}

func testConditionalWritesContinue(t *testing.T, r release) {
	f, root := unpackRelease(t, r)
	requireNoError(t, f.Start(f.ctx))
	f.finishUpgrade()
	client := f.openClient(f.ClientConfigPath())
	defer client.Close()
	entries, err := os.ReadDir(filepath.Join(root, "versions"))
	requireNoError(t, err)
	if len(entries) != r.versionCount {
		t.Fatalf("the archive has the versions of %d records, expected %d", len(entries), r.versionCount)
	}
	// putIf returns the value that the record has afterwards.
	putIf := func(key string, version maskstore.Version, expectedErr error) maskstore.Record {
		t.Helper()
		if _, err := client.PutIf(f.ctx, key, version, []byte("next")); !errors.Is(err, expectedErr) {
			t.Errorf("PutIf(%q, %v) returned %v, expected %v", key, version, err, expectedErr)
		}
		record, err := client.Get(f.ctx, key)
		requireNoError(t, err)
		return record
	}
	for _, entry := range entries {
		key := entry.Name()
		text := strings.TrimSpace(string(readFile(t, filepath.Join(root, "versions", key))))
		version, err := maskstore.ParseVersion(text)
		requireNoError(t, err)
		if r == secondRelease && key != "blind" { // That release's text of a conditional write has no digest, so it matches no value.
			record := putIf(key, version, maskstore.ErrConflict)
			version = record.Version
			if !strings.HasPrefix(version.String(), text+"-") || !bytes.Equal(record.Value, f.expected[key]) {
				t.Fatalf("%s has version %v and value %.20q, expected %s and %.20q", key, version, record.Value, text, f.expected[key])
			}
		}
		// The activation has dropped the unacknowledged proposal that the record "proposed" has in its accepted register.
		record := putIf(key, version, nil)
		if string(record.Value) != "next" || record.Version.Sequence != version.Sequence+1 {
			t.Errorf("%s has version %v and value %.20q, expected the successor of %v", key, record.Version, record.Value, version)
		}
	}
	deleted, err := client.Get(f.ctx, "deleted-conditionally")
	if !errors.Is(err, maskstore.ErrNotFound) {
		t.Fatalf("Get of the deleted record returned %v, expected %v", err, maskstore.ErrNotFound)
	}
	putIf("deleted-conditionally", deleted.Version, nil)
}
