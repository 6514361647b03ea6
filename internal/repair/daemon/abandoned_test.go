package daemon_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/agent"
	"pickett.example/maskstore/internal/repair/daemon"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/repair/scan"
	"pickett.example/maskstore/internal/repair/task"
)

// abandonedWrites leaves unfinished writes on the only record of a cluster with one partition.
type abandonedWrites struct {
	fixture
	connection *daemon.Connection
	record     wire.RecordID
	slot       wire.Version // of every write, without a digest
}

func (f fixture) newAbandonedWrites() *abandonedWrites {
	a := &abandonedWrites{fixture: f}
	a.connection, _ = f.connectAdmin()
	var records []wire.RecordID
	var err error
	a.connection.RunTask(func() { records, err = scan.NewReplicator(a.connection).ListPartition(0, operationTimeout) })
	f.requireSuccess(err)
	a.record = records[0]
	a.slot = f.placeInSharedBallot(a.connection, a.record, wire.Version{Counter: 2, UnixNano: 1})
	return a
}

// storeVersions sends the Stores of count blind writes to one server. Equal labels give equal versions.
func (a *abandonedWrites) storeVersions(process *devcluster.Process, label string, count int) {
	clusterMap, caller := a.connection.Store().Map(), remote.NewCaller(a.connection)
	index, _ := clusterMap.FindServer(process.ID)
	var requests []*wire.Request
	for number := range count {
		value := fmt.Appendf(nil, "%s %d", label, number)
		version := a.slot
		version.Digest = sha256.Sum256(value)
		requests = append(requests, remote.NewStoreRequest(clusterMap, a.record, remote.Copy{Version: version, Value: value}))
	}
	var err error
	a.connection.RunTask(func() {
		err = task.RunEach(task.NewSemaphore(a.connection, 8), requests, func(request *wire.Request) error {
			_, err := caller.Call(clusterMap.Servers[index], request)
			return err
		})
	})
	a.requireSuccess(err)
}

// waitUntilRemoved runs an agent with a short AbandonedWriteAge until it has removed expectedCount copies.
func (a *abandonedWrites) waitUntilRemoved(expectedCount int) {
	agent := agent.New(a.connection, agent.Options{AntiEntropyInterval: time.Second, AbandonedWriteAge: time.Second})
	a.connection.Go(agent.Run)
	a.waitUntil(func() (err error) {
		a.connection.RunTask(func() {
			if count := agent.GetStatistics().RemovedVersionCount; count < uint64(expectedCount) {
				err = fmt.Errorf("the agent removed %d versions, expected %d", count, expectedCount)
			}
		})
		return err
	})
}

// readRecord uses a new connection, which knows nothing about the servers.
func (a *abandonedWrites) readRecord() (result register.ReadResult) {
	connection, _ := a.connectAdmin()
	var err error
	connection.RunTask(func() { result, err = connection.Read(a.record, register.ReadOptions{}, operationTimeout) })
	a.requireSuccess(err)
	return result
}

func TestAbandonedWriteReplacesNoConditionalWrite(t *testing.T) {
	f := startFixture(t, 1, 1)
	client := f.openClient(f.ClientConfigPath())
	first, err := client.Put(t.Context(), "allergies", []byte("none"))
	f.requireSuccess(err)
	writes, liars, holders := f.newAbandonedWrites(), f.Servers[:2], f.Servers[2:4]
	for _, liar := range liars { // They keep the write, and hide it from the agents.
		writes.storeVersions(liar, "failed", 1)
	}
	f.killServers(liars...)
	for _, holder := range holders {
		writes.storeVersions(holder, "failed", 1)
	}
	_, err = client.PutIf(t.Context(), "allergies", first, []byte("penicillin"))
	f.requireSuccess(err)

	for _, liar := range liars {
		f.startLiar(liar, "false-commit")
	}
	f.killServers(f.Servers[8:]...) // Only four servers that never had the write remain, one too few to exclude it.
	record, err := client.Get(t.Context(), "allergies")
	if err != nil || string(record.Value) != "penicillin" {
		t.Fatalf("Get returned %q and %v, expected the conditional write", record.Value, err)
	}
}

func TestReadsTakeOneRoundAfterCrashedWritersAreRemoved(t *testing.T) {
	f := startFixture(t, 1, 1)
	_, err := f.openClient(f.ClientConfigPath()).Put(t.Context(), "allergies", []byte("none"))
	f.requireSuccess(err)
	writes, countPerServer := f.newAbandonedWrites(), 1000/len(f.Servers)+1
	for _, server := range f.Servers {
		writes.storeVersions(server, server.ID, countPerServer)
	}
	before := writes.readRecord()
	if before.Rounds < countPerServer/wire.PageSize {
		t.Fatalf("the first read took %d rounds, expected one for each page of %d versions", before.Rounds, countPerServer)
	}
	writes.waitUntilRemoved(countPerServer * len(f.Servers))
	f.waitUntil(func() error { // A busy machine can cause a hedge, which counts as a round.
		if after := writes.readRecord(); after.Version != before.Version {
			t.Fatalf("the read returned %v, expected %v", after.Version, before.Version)
		} else if after.Rounds != 1 {
			return fmt.Errorf("the read took %d rounds, expected 1", after.Rounds)
		}
		return nil
	})
	t.Logf("a read took %d rounds before the removal", before.Rounds)
}
