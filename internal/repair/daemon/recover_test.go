package daemon_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/harness/load"
)

func TestWipedServersFinishAPendingWrite(t *testing.T) {
	f := startFixture(t, 4, 1)
	f.storeDirectly("pending", "value", f.Servers...)
	f.wipeServers(f.Servers[:4]...)
	f.startServers(f.Servers[:4]...)
	f.requireValue(f.openClient(f.ClientConfigPath()), "pending", "value")
}

func TestRecoverListsAndRestoresTheSurvivingRecords(t *testing.T) {
	const recordCount = 50
	f := startFixture(t, 4, 1)
	client := f.openClient(f.ClientConfigPath())
	for index := range recordCount {
		f.storeDirectly(fmt.Sprint("key-", index), fmt.Sprint(index), f.Servers...)
	}
	record := f.storeDirectly(undecidedKey, "new", f.Servers[:2]...)
	dead := f.Servers[3]
	f.killServers(dead)
	f.wipeServers(f.Servers[4:]...)
	for _, process := range f.Servers[4:] {
		f.requireSuccess(process.Start())
	}

	var preview []byte
	f.waitUntil(func() (err error) {
		if preview, err = f.newAdminCommand("recover", "--dry-run", "--ignore", dead.ID).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, preview)
		}
		return nil
	})
	totals := fmt.Sprintf("4 partitions. Records: 0 current, %d may be stale, 1 undecided.", recordCount)
	if text := string(preview); strings.Count(text, `key "key-`) != recordCount || !strings.Contains(text, record.String()) || !strings.Contains(text, totals) {
		t.Fatalf("the dry run printed %s, expected every record and %q", text, totals)
	}
	if output, err := f.newAdminCommand("recover").CombinedOutput(); err == nil || !strings.Contains(string(output), "no answer from "+dead.ID) {
		t.Fatalf("recover without --ignore returned %v and printed %s, expected it to name the dead server", err, output)
	}
	f.requireUnavailable(client, "key-0")

	if output := f.runAdminCommand("recover", "--ignore", dead.ID, "--accept-data-loss"); !strings.Contains(output, totals) {
		t.Fatalf("recover printed %s, expected %q", output, totals)
	}
	for index := range recordCount {
		f.requireValue(client, fmt.Sprint("key-", index), fmt.Sprint(index))
	}
	f.requireUnavailable(client, undecidedKey)
	f.runAdminCommand("settle", record.String(), "--delete")
	if _, _, err := (loadClient{client: client}).Get(t.Context(), undecidedKey); !errors.Is(err, load.ErrNotFound) {
		t.Fatalf("read after settle --delete returned %v, expected %v", err, load.ErrNotFound)
	}
}
