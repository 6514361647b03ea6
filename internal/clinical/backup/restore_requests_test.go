package backup

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

// fencedRequestsStore counts the requests that restore gives to the records that it skips.
type fencedRequestsStore struct {
	bulk.RecordStore
	requestCount *int
}

func (s fencedRequestsStore) FenceSkippedRecord(ctx context.Context, key string, requests []requesttable.Request) (wire.Version, error) {
	*s.requestCount += len(requests)
	return s.RecordStore.FenceSkippedRecord(ctx, key, requests)
}

// 0.6 listed-3
func TestSkippedRecordGetsTheBackupsRequests(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 0)
	r := c.NewCommandRunner()
	r.WriteFile("value", "first")
	r.CheckCommand("put note value --request-id first", 0, "")
	source, requestCount := c.exportBackup(), 0
	c.Records = fencedRequestsStore{c.Records, &requestCount}
	if c.restoreBackups(RestoreOptions{}, source); requestCount != 1 {
		t.Errorf("the skipped record has got %d requests, expected 1", requestCount)
	}
}

func TestBackupHasTheRequestsInChunks(t *testing.T) {
	t.Parallel()
	source := startCluster(t, 0)
	requestCount := 2*requesttable.DefaultCapacity.ChunkRequestCount + 20
	writeRequest := func(index int) error {
		request := records.WriteRequest{Key: "note", Change: records.Put{Value: fmt.Append(nil, index)}, RequestID: fmt.Sprint(index)}
		_, err := source.Records.(bulk.StorePool)[0].(*records.Store).Write(t.Context(), request)
		return err
	}
	for index := range requestCount {
		requireNoError(t, writeRequest(index))
	}
	requireNoError(t, writeRequest(0))
	if current, err := source.Records.Read(t.Context(), "note"); err != nil || string(current.Value) == "0" {
		t.Errorf("Read returned %q and %v after a repetition of the first write, expected the last one", current.Value, err)
	}
	backup, restoredCount := source.exportBackup(), 0
	source.Records = fencedRequestsStore{source.Records, &restoredCount}
	if source.restoreBackups(RestoreOptions{}, backup); restoredCount != requestCount {
		t.Errorf("the skipped record has got %d requests, expected %d", restoredCount, requestCount)
	}
}

// 0.6 listed-3
func TestRequestAppliesOnceAcrossAMoveToOtherSecrets(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, 0), startCluster(t, 0)
	r := source.NewCommandRunner()
	r.WriteFile("first", "first")
	r.WriteFile("second", "second")
	r.CheckCommand("put note first --request-id first", 0, "")
	r.CheckCommand("put note second", 0, "")
	r.CheckCommand("put anchored first --if-absent", 0, "")
	r.CheckCommand("export backup", 0, "")
	adminConfig, err := config.LoadClient(r.ConfigPath)
	requireNoError(t, err)
	requireNoError(t, os.Symlink(adminConfig.SecretsFile, filepath.Join(r.Directory, "secrets")))
	r = r.UseConfig(target.Processes.AdminConfigPath())
	r.CheckCommand("restore --no-erasure-log --secrets secrets backup", 0, "stored 2")
	_ = r.NewCommand("put note first --request-id first").Run() // A refusal would be correct too.
	current, err := target.Records.Read(t.Context(), "note")
	if requireNoError(t, err); string(current.Value) == "first" {
		t.Error("the repetition has replaced a later write")
	}
	r.CheckCommand("put note second", 0, "")
	r.CheckCommand("put anchored second --request-id second", 0, "")
}
