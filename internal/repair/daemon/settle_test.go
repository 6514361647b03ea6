package daemon_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/protocol/auxiliary"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/server"
	transportserver "pickett.example/maskstore/internal/transport/server"
)

const undecidedKey = "patient"

func (f fixture) putValue(client *maskstore.Client, key, value string) {
	f.Helper()
	_, err := loadClient{client: client}.Put(f.Context(), key, []byte(value))
	f.requireSuccess(err)
}

// requireValue waits until key is readable.
func (f fixture) requireValue(client *maskstore.Client, key, expected string) {
	f.Helper()
	f.waitUntil(func() error {
		actual, err := client.Get(f.Context(), key)
		if err == nil && string(actual.Value) != expected || errors.Is(err, maskstore.ErrNotFound) {
			f.Fatalf("%s is %q, %v; expected %q", key, actual.Value, err, expected)
		}
		return err
	})
}

func (f fixture) requireUnavailable(client *maskstore.Client, key string) {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), time.Second)
	defer cancel()
	if _, err := client.Get(ctx, key); !errors.Is(err, maskstore.ErrUnavailable) {
		f.Fatalf("read of %s returned %v, expected %v", key, err, maskstore.ErrUnavailable)
	}
}

func (f fixture) wipeServers(servers ...*devcluster.Process) {
	f.killServers(servers...)
	for _, process := range servers {
		f.requireSuccess(os.RemoveAll(process.DataDirectory))
	}
}

// runInProcess runs a stopped server in the test's process, with its handler wrapped.
func (f fixture) runInProcess(process *devcluster.Process, wrap func(transportserver.Handler) transportserver.Handler) {
	configuration, err := config.LoadServer(process.ConfigPath)
	f.requireSuccess(err)
	stopped := make(chan error)
	go func() {
		stopped <- server.Run(f.Context(), configuration, server.Options{Logger: slog.New(slog.DiscardHandler), WrapHandler: wrap})
	}()
	f.Cleanup(func() { f.requireSuccess(<-stopped) })
}

// writeInterruptedValue completes the write "old", and leaves the write "new" on two servers.
func (f fixture) writeInterruptedValue(client *maskstore.Client) wire.RecordID {
	f.putValue(client, undecidedKey, "old")
	return f.storeDirectly(undecidedKey, "new", f.Servers[:2]...)
}

// listCandidates waits until the agent reports only record as undecided, and runs settle without a choice.
func (f fixture) listCandidates(record wire.RecordID) []recovery.Candidate {
	f.Helper()
	f.waitUntil(func() error {
		if undecided := f.fetchReport().Undecided; len(undecided) != 1 || undecided[0].Record != record.String() || len(undecided[0].Servers) < 4 {
			return fmt.Errorf("undecided records are %v, expected only %v", undecided, record)
		}
		return nil
	})
	output, err := f.newAdminCommand("settle", "--json", "--values", record.String()).Output()
	var settlements []recovery.Settlement
	if err == nil || json.Unmarshal(output, &settlements) != nil || len(settlements) != 1 || settlements[0].IsDecided || settlements[0].Key != undecidedKey {
		f.Fatalf("settle without a choice returned %v and printed %s, expected an error and the candidates", err, output)
	}
	return settlements[0].Candidates
}

func (f fixture) findCandidate(candidates []recovery.Candidate, value string) recovery.Candidate {
	f.Helper()
	index := slices.IndexFunc(candidates, func(c recovery.Candidate) bool { return string(c.Value) == value })
	if index < 0 {
		f.Fatalf("candidates are %+v, expected one with value %q", candidates, value)
	}
	return candidates[index]
}

// settleWithValue requires that only the choice of value makes record readable, and that a later write replaces it.
func (f fixture) settleWithValue(client *maskstore.Client, record wire.RecordID, value string) []recovery.Candidate {
	f.Helper()
	candidates := f.listCandidates(record)
	f.requireUnavailable(client, undecidedKey)
	if output := f.runAdminCommand("settle", record.String(), "--choose", f.findCandidate(candidates, value).ID); !strings.Contains(output, "has version") {
		f.Fatalf("settle printed %q, expected the new version", output)
	}
	f.requireValue(client, undecidedKey, value)
	f.putValue(client, undecidedKey, "corrected")
	f.requireValue(client, undecidedKey, "corrected")
	return candidates
}

func TestUndecidedRecordBlocksOnlyItselfUntilSettled(t *testing.T) {
	f := startFixture(t, 1, 1)
	client := f.openClient(f.ClientConfigPath())
	f.putValue(client, "neighbor", "old")
	record := f.writeInterruptedValue(client)
	f.killServers(f.Servers...)
	f.startServers(f.Servers[:7]...)
	f.requireValue(client, "neighbor", "old")
	candidates := f.settleWithValue(client, record, "new")
	if c := f.findCandidate(candidates, "new"); c.IsVouched || c.Writer != "crashed" || !slices.Equal(c.HolderIDs, []string{f.Servers[0].ID, f.Servers[1].ID}) {
		t.Errorf("the interrupted write is shown as %+v, expected its writer and its two holders", c)
	}
	if c := f.findCandidate(candidates, "old"); !c.IsVouched {
		t.Errorf("the acknowledged write is shown as %+v, expected it to be vouched", c)
	}
}

func TestSettleEndsAnInterruptedCreation(t *testing.T) {
	f := startFixture(t, 1, 1)
	record := f.storeDirectly(undecidedKey, "interrupted", f.Servers[:2]...)
	f.killServers(f.Servers...)
	f.startServers(f.Servers[:7]...)
	f.listCandidates(record)
	if output := f.runAdminCommand("settle", record.String(), "--delete"); !strings.Contains(output, "has version") {
		t.Fatalf("settle printed %q, expected the version of a tombstone", output)
	}
	client := f.openClient(f.ClientConfigPath())
	deleted, _ := client.Get(f.Context(), undecidedKey) // It fails with the tombstone's version.
	_, err := client.PutIf(f.Context(), undecidedKey, deleted.Version, []byte("created"))
	f.requireSuccess(err)
	f.requireValue(client, undecidedKey, "created")
}

// Two servers list a value under the promise register's ID. It decrypts, but its key has another ID.
func TestSettleOfAForgedRegisterWritesNothing(t *testing.T) {
	f := startFixture(t, 1, 1)
	connection, admin := f.connectAdmin()
	keyring, err := admin.LoadKeyring(f.Map())
	f.requireSuccess(err)
	promiseID := auxiliary.ListRelatedIDs(keyring.GetRecordID(undecidedKey))[2]
	version, stored := keyring.Seal(promiseID, 1, 1, envelope.Plaintext{Key: undecidedKey, Writer: "forger"})
	version = f.placeInSharedBallot(connection, promiseID, version)
	for _, process := range f.Servers[:2] {
		_, err := callServer(connection, process, wire.Request{Kind: wire.KindStore, Record: promiseID, Version: version, Value: stored})
		f.requireSuccess(err)
	}
	f.killServers(f.Servers...)
	f.wipeServers(f.Servers[2:4]...)
	f.startServers(f.Servers...)
	f.waitUntil(func() error {
		if undecided := f.fetchReport().Undecided; len(undecided) != 1 || len(undecided[0].Servers) < len(f.Servers)-2 {
			return fmt.Errorf("undecided records are %v, expected only %v", undecided, promiseID)
		}
		return nil
	})
	if output := f.runAdminCommand("settle", promiseID.String(), "--delete"); !strings.Contains(output, "does not exist") {
		t.Fatalf("settle printed %q, expected that it stored nothing", output)
	}
	client := f.openClient(f.ClientConfigPath())
	_, err = client.PutIf(f.Context(), undecidedKey, maskstore.Version{}, []byte("created"))
	f.requireSuccess(err)
}

func TestSettleStoresNoForgeryAfterLostDisks(t *testing.T) {
	f := startFixture(t, 1, 1)
	client := f.openClient(f.ClientConfigPath())
	record := f.writeInterruptedValue(client)
	f.killServers(f.Servers[:8]...)
	f.wipeServers(f.Servers[2:4]...)
	f.startLiar(f.Servers[8], "forge")
	f.startServers(f.Servers[:8]...)
	f.settleWithValue(client, record, "new")
}

// startForger makes a stopped server list, and supply, a forgery of undecidedKey that decrypts and has the highest counter.
func (f fixture) startForger(process *devcluster.Process) {
	_, admin := f.connectAdmin()
	keyring, err := admin.LoadKeyring(f.Map())
	f.requireSuccess(err)
	record := keyring.GetRecordID(undecidedKey)
	version, stored := keyring.Seal(record, math.MaxUint64, 1, envelope.Plaintext{Key: undecidedKey, Writer: "forger", Value: []byte("forged")})
	version.RecordBallot = wire.MaxVersion.RecordBallot
	f.runInProcess(process, func(transportserver.Handler) transportserver.Handler {
		return func(responder transportserver.Responder, request *wire.Request) {
			reply := &wire.Reply{Kind: request.Kind, ID: request.ID, Map: request.Map, State: wire.StateIncomplete}
			switch request.Kind {
			case wire.KindCommit:
				return
			case wire.KindRead, wire.KindFetch:
				reply.Versions, reply.ValueVersion, reply.Value = []wire.Version{version}, version, stored
			case wire.KindList:
				reply.Control = &wire.ControlReply{Entries: []wire.ListEntry{{Record: record, Pending: []wire.Version{version}}}}
			case wire.KindExchange:
			default:
				reply.Status = wire.StatusOverloaded
			}
			responder.Respond(reply)
		}
	})
}

func TestSettleStoresNoForgeryWithTheHighestCounter(t *testing.T) {
	f := startFixture(t, 1, 1)
	client := f.openClient(f.ClientConfigPath())
	record := f.writeInterruptedValue(client)
	f.killServers(f.Servers...)
	f.startForger(f.Servers[8])
	f.startServers(f.Servers[:7]...)
	if c := f.findCandidate(f.settleWithValue(client, record, "old"), "forged"); c.IsVouched || !slices.Equal(c.HolderIDs, []string{f.Servers[8].ID}) {
		t.Errorf("the forgery is shown as %+v, expected only the forger to hold it", c)
	}
}
