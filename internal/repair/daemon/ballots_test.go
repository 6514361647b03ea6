package daemon_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

// The backup has the effects of both requests, and the restored record has a lower version than the first one expected.
func TestRequestInARestoredValueHasAnUnknownOutcomeAfterLaterWrites(t *testing.T) {
	const key = "medications"
	t.Parallel()
	f := fixture{t, clustertest.Start(t, devcluster.Options{PartitionCount: 4, RepairAgentCount: 1})}
	client := f.openClient(f.ClientConfigPath())
	var request maskstore.WriteRequest
	var current maskstore.Version
	runEdits := func(prefix string, count int) {
		for index := range count {
			id := fmt.Sprint(prefix, index)
			request = maskstore.WriteRequest{Key: key, Change: maskstore.SetValue([]byte(id)), IfVersion: new(current), RequestID: id}
			var err error
			current, err = client.Write(t.Context(), request)
			f.requireSuccess(err)
		}
	}
	runEdits("before-", 5)
	unconditional := maskstore.WriteRequest{Key: key, Change: maskstore.SetValue([]byte("exported")), RequestID: "unconditional"}
	_, err := client.Write(t.Context(), unconditional)
	f.requireSuccess(err)
	repetitions := []maskstore.WriteRequest{request, unconditional}
	backupPath := filepath.Join(t.TempDir(), "backup")
	requireUnknownOutcome := func() {
		t.Helper()
		for _, repeated := range repetitions {
			if _, err := client.Write(t.Context(), repeated); !errors.Is(err, maskstore.ErrOutcomeUnknown) {
				t.Fatalf("the repeated request %q returned %v, expected %v", repeated.RequestID, err, maskstore.ErrOutcomeUnknown)
			}
		}
	}
	f.runAdminCommand("export", backupPath)

	f.wipeServers(f.Servers...)
	for _, process := range f.Servers {
		f.requireSuccess(process.Start())
	}
	f.waitUntil(func() error { return f.newAdminCommand("recover", "--allow-missing-records").Run() })
	f.runAdminCommand("restore", backupPath)
	f.requireValue(client, key, "exported")
	requireUnknownOutcome()

	restored, err := client.Get(t.Context(), key)
	f.requireSuccess(err)
	current = restored.Version
	runEdits("after-", 10)
	requireUnknownOutcome()
	current, err = client.Put(t.Context(), key, []byte("unconditional"))
	f.requireSuccess(err)
	requireUnknownOutcome()
	runEdits("beyond the table's capacity-", 2000)
}

func TestRestoreFencesAnInterruptedWriteOfAnIdenticalRecord(t *testing.T) {
	const key = "allergies"
	t.Parallel()
	f := fixture{t, clustertest.Start(t, devcluster.Options{PartitionCount: 4, RepairAgentCount: 1})}
	client, backupPath := f.openClient(f.ClientConfigPath()), filepath.Join(t.TempDir(), "backup")
	expected, err := client.Put(t.Context(), key, []byte("penicillin"))
	f.requireSuccess(err)
	f.runAdminCommand("export", backupPath)
	record := f.storeDirectly(key, "interrupted", f.Servers[:2]...)
	connection, _ := f.connectAdmin()
	readHighest := func(process *devcluster.Process) wire.Version {
		reply, err := callServer(connection, process, wire.Request{Kind: wire.KindRead, Record: record})
		f.requireSuccess(err)
		return slices.MaxFunc(append(reply.Versions, reply.Committed), wire.Version.Compare)
	}
	interrupted := readHighest(f.Servers[0])

	f.runAdminCommand("restore", backupPath)
	fencedCount := 0
	for _, process := range f.Servers {
		if highest := readHighest(process); interrupted.Less(highest) && highest.String() == expected.String() {
			fencedCount++
		}
	}
	if fencedCount < f.Map().Thresholds().WriteQuorum {
		t.Errorf("%d servers have %v in a ballot above the interrupted write, expected a write quorum", fencedCount, expected)
	}
}
