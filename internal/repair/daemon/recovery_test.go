package daemon_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/repair/daemon"
	"pickett.example/maskstore/internal/repair/scan"
	transportserver "pickett.example/maskstore/internal/transport/server"
)

// callServer sends one request under the connection's map, and returns an error unless its status is wire.StatusOK.
func callServer(connection *daemon.Connection, process *devcluster.Process, request wire.Request) (*wire.Reply, error) {
	request.Map = connection.Store().Map().ID()
	var reply *wire.Reply
	done := make(chan error)
	connection.Send(cluster.Server{ID: process.ID, Site: process.Site, Address: process.Address}, &request, operationTimeout,
		func(received *wire.Reply, err error) { reply = received; done <- err })
	if err := <-done; err != nil {
		return nil, err
	}
	if reply.Status != wire.StatusOK {
		return nil, fmt.Errorf("%s on %s has status %q", request.Kind, process.ID, reply.Status)
	}
	return reply, nil
}

// requireRecordCount fails at once if a server lacks a record for which it answers. A catch-up leaves
// a record undecided if its read is slow, so the count must be exact only when none is undecided.
func (f fixture) requireRecordCount(connection *daemon.Connection, process *devcluster.Process, expected uint64) {
	f.Helper()
	f.waitUntil(func() error {
		reply, err := callServer(connection, process, wire.Request{Kind: wire.KindStatus})
		if err != nil {
			return err
		}
		status := reply.Control.Server
		if status.RecordCount == expected {
			return nil
		}
		err = fmt.Errorf("%s has %d records, expected %d; %v are undecided", process.ID, status.RecordCount, expected, status.Undecided)
		if status.RecordCount > expected || status.RecordCount+uint64(len(status.Undecided)) < expected {
			f.Fatal(err)
		}
		return err
	})
}

// listUndecidedRecords waits until every partition of servers is active.
func (f fixture) listUndecidedRecords(connection *daemon.Connection, servers []*devcluster.Process) (undecided []wire.RecordID) {
	f.Helper()
	for _, process := range servers {
		f.waitUntil(func() error {
			reply, err := callServer(connection, process, wire.Request{Kind: wire.KindStatus})
			if err != nil {
				return err
			}
			status := reply.Control.Server
			if status.RecoveringCount+status.IncompleteCount > 0 {
				return fmt.Errorf("%s has inactive partitions: %+v", process.ID, status)
			}
			undecided = append(undecided, status.Undecided...)
			return nil
		})
	}
	return undecided
}

// requireDecidedRecordsReadable starts servers and reads every key of the load that none of them lists as undecided.
// An undecided record needs a version that exactly b of them hold.
func (f fixture) requireDecidedRecordsReadable(servers []*devcluster.Process) {
	f.Helper()
	for _, process := range servers {
		f.requireSuccess(process.Start())
	}
	connection, admin := f.connectAdmin()
	undecided, client := f.listUndecidedRecords(connection, servers), f.openClient(f.ClientConfigPath())
	keyring, err := admin.LoadKeyring(f.Map())
	f.requireSuccess(err)
	for index := range keyCount {
		key := fmt.Sprint(keyPrefix, index)
		if record := keyring.GetRecordID(key); slices.Contains(undecided, record) {
			f.requirePartialWrite(connection, servers, record)
			continue
		}
		_, _, err := loadClient{client: client}.Get(f.Context(), key)
		f.requireSuccess(err)
	}
}

// requirePartialWrite waits until exactly b of servers hold some version of record, or none abstains on it.
func (f fixture) requirePartialWrite(connection *daemon.Connection, servers []*devcluster.Process, record wire.RecordID) {
	f.Helper()
	f.waitUntil(func() error {
		holderCounts, hasAbstainer := map[wire.Version]int{}, false
		for _, process := range servers {
			reply, err := callServer(connection, process, wire.Request{Kind: wire.KindRead, Record: record})
			if err != nil {
				return err
			}
			hasAbstainer = hasAbstainer || reply.State != wire.StateActive
			for _, version := range reply.Versions {
				holderCounts[version]++
			}
		}
		if hasAbstainer && !slices.Contains(slices.Collect(maps.Values(holderCounts)), f.Map().Faults) {
			return fmt.Errorf("record %v is undecided with the pending versions %v%s", record, holderCounts, describeCopies(connection, servers, record))
		}
		return nil
	})
}

// describeCopies returns a line for each server with its state, promise and versions of record.
func describeCopies(connection *daemon.Connection, servers []*devcluster.Process, record wire.RecordID) string {
	var text strings.Builder
	for _, process := range servers {
		reply, err := callServer(connection, process, wire.Request{Kind: wire.KindPrepare, Record: record, Cursor: wire.MaxVersion})
		if err != nil {
			fmt.Fprintf(&text, "\n%v", err)
			continue
		}
		fmt.Fprintf(&text, "\n%s is %v, has promised %v, and has", process.ID, reply.State, reply.Promise)
		for _, version := range append([]wire.Version{reply.Committed}, reply.Versions...) {
			fmt.Fprintf(&text, " %v@%v", version, version.RecordBallot)
		}
	}
	return text.String()
}

func TestServersRecoverUnderLoad(t *testing.T) { testRecoveryUnderLoad(t, startFixture(t, 64, 2)) }

func testRecoveryUnderLoad(t *testing.T, f fixture) {
	connection, _ := f.connectAdmin()
	restarted, wiped, restored := f.Servers[0], f.Servers[1], f.Servers[2]
	snapshot := t.TempDir()
	f.runUnderLoad(func() {
		f.killServers(restored)
		f.requireSuccess(os.CopyFS(snapshot, os.DirFS(restored.DataDirectory)))
		f.killServers(restarted)
		f.startServers(restarted, restored)

		f.killServers(wiped, restored)
		f.requireSuccess(errors.Join(os.RemoveAll(wiped.DataDirectory), os.RemoveAll(restored.DataDirectory), os.CopyFS(restored.DataDirectory, os.DirFS(snapshot))))
		f.startServers(wiped, restored)
		f.requireRecordCount(connection, wiped, keyCount)

		// The kill interrupts writes. While b servers stay down, those records alone may be undecided.
		f.killServers(f.Servers...)
		f.requireDecidedRecordsReadable(f.Servers[:7])
		f.startServers(f.Servers[7:]...)
		f.waitUntil(func() error {
			if undecided := f.listUndecidedRecords(connection, f.Servers); len(undecided) > 0 {
				return fmt.Errorf("records %v are undecided although all servers run", undecided)
			}
			return nil
		})
	})
	if report := f.fetchReport(); len(report.Suspects)+len(report.Lagging) > 0 {
		t.Errorf("report is %+v, expected no accusation of a correct server", report)
	}
}

// endlessLister answers every List with a full page of records that do not exist.
type endlessLister struct {
	transportserver.Responder
	cursor wire.RecordID
	limit  uint32
}

func (l endlessLister) Respond(reply *wire.Reply) {
	altered := wire.Reply{Kind: reply.Kind, ID: reply.ID, Control: &wire.ControlReply{More: true}}
	for record := l.cursor; len(altered.Control.Entries) < int(l.limit); {
		binary.BigEndian.PutUint64(record[8:], binary.BigEndian.Uint64(record[8:])+1)
		altered.Control.Entries = append(altered.Control.Entries, wire.ListEntry{Record: record, Committed: wire.Version{Counter: 1}})
	}
	l.Responder.Respond(&altered)
}

func (f fixture) startEndlessLister(process *devcluster.Process) {
	f.killServers(process)
	f.runInProcess(process, func(next transportserver.Handler) transportserver.Handler {
		return func(client transportserver.Responder, request *wire.Request) {
			if request.Kind == wire.KindList {
				client = endlessLister{Responder: client, cursor: request.Record, limit: request.Control.Limit}
			}
			next(client, request)
		}
	})
}

func TestEndlessListingsBlockNeitherCatchUpNorExport(t *testing.T) {
	const recordCount = 2500 // more than one page in each partition
	f := startFixture(t, 2, 1)
	client := f.openClient(f.ClientConfigPath())
	connection, admin := f.connectAdmin()
	keyring, err := admin.LoadKeyring(f.Map())
	f.requireSuccess(err)
	var expected []wire.RecordID
	var writes errgroup.Group
	writes.SetLimit(64)
	for index := range recordCount {
		key := fmt.Sprint("key-", index)
		expected = append(expected, keyring.GetRecordID(key))
		writes.Go(func() error {
			_, err := loadClient{client: client}.Put(t.Context(), key, nil)
			return err
		})
	}
	f.requireSuccess(writes.Wait())

	wiped := f.Servers[2]
	f.startEndlessLister(f.Servers[0])
	f.startEndlessLister(f.Servers[1])
	f.killServers(wiped)
	f.requireSuccess(os.RemoveAll(wiped.DataDirectory))
	f.startServers(wiped)
	f.requireRecordCount(connection, wiped, recordCount)

	var listed []wire.RecordID
	for partition := range uint32(2) {
		var records []wire.RecordID
		connection.RunTask(func() { records, err = scan.NewReplicator(connection).ListPartition(partition, operationTimeout) })
		f.requireSuccess(err)
		listed = append(listed, records...)
	}
	for _, record := range expected {
		if _, isListed := slices.BinarySearchFunc(listed, record, wire.RecordID.Compare); !isListed {
			t.Fatalf("the listing of %d records lacks %v", len(listed), record)
		}
	}
}

// storeDirectly stores a new value of key on the given servers only, as a writer that crashes would.
func (f fixture) storeDirectly(key, value string, servers ...*devcluster.Process) wire.RecordID {
	connection, admin := f.connectAdmin()
	keyring, err := admin.LoadKeyring(f.Map())
	f.requireSuccess(err)
	record := keyring.GetRecordID(key)
	version, stored := keyring.Seal(record, 100, 1, envelope.Plaintext{Key: key, Writer: "crashed", Value: []byte(value)})
	version = f.placeInSharedBallot(connection, record, version)
	for _, process := range servers {
		_, err := callServer(connection, process, wire.Request{Kind: wire.KindStore, Record: record, Version: version, Value: stored})
		f.requireSuccess(err)
	}
	return record
}

func TestAntiEntropyCompletesWriteAndNamesOnlyLiars(t *testing.T) {
	t.Parallel()
	// With ballots, anti-entropy completes only a write that too few members exclude.
	t.Run("with ballots", func(t *testing.T) { testAntiEntropy(startFixture(t, 8, 1), 5) })
}

func testAntiEntropy(f fixture, holderCount int) {
	connection, _ := f.connectAdmin()
	// These two behaviors leave a server's summaries and listings correct, or merely old.
	f.startLiar(f.Servers[7], "corrupt-value")
	f.startLiar(f.Servers[8], "stale")
	f.storeDirectly("crashed early", "value", f.Servers[0])
	record := f.storeDirectly("crashed late", "value", f.Servers[:holderCount]...)
	f.waitUntil(func() error {
		reply, err := callServer(connection, f.Servers[6], wire.Request{Kind: wire.KindRead, Record: record})
		if err == nil && reply.Committed.IsZero() {
			return errors.New("the write that no client read is not committed on the server that missed it")
		}
		return err
	})
	f.waitUntil(func() error {
		report := f.fetchReport()
		if len(report.Suspects) != 1 || report.Suspects[0].ID != f.Servers[7].ID || len(report.Lagging) != 1 || report.Lagging[0].ID != f.Servers[8].ID {
			return fmt.Errorf("report is %+v, expected the suspect %s and the lagging server %s", report, f.Servers[7].ID, f.Servers[8].ID)
		}
		return nil
	})
}
