package records

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/protocol/auxiliary"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type storeTest func(ctx context.Context, t *testing.T, openStore func() *Store)

func TestStore(t *testing.T) {
	runStoreTests(t, devcluster.Options{PartitionCount: 16}, map[string]storeTest{
		"GrownValueIsReadOnlyWithMemory":    testGrownValueIsReadOnlyWithMemory,
		"RegisterReadsAsNeverWritten":       testRegisterReadsAsNeverWritten,
		"SpellingsOfARequestApplyOnce":      testSpellingsOfARequestApplyOnce,
		"CopiedValueHasNoWriteTime":         testCopiedValueHasNoWriteTime,
		"LargestValueIsStored":              testLargestValueIsStored,
		"ValueUnderAnUnknownKeyIsCompleted": testValueUnderAnUnknownKeyIsCompleted,
	})
}

func runStoreTests(t *testing.T, options devcluster.Options, tests map[string]storeTest) {
	files := must(config.LoadClient(clustertest.Start(t, options).ClientConfigPath()))
	for name, run := range tests {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			defer cancel()
			run(ctx, t, func() *Store {
				credentials, mapStore, err := files.Open()
				must(0, err)
				store := NewStore(must(coordinator.Open(ctx, coordinator.Options{Credentials: credentials, Store: mapStore})), must(files.LoadKeyring(mapStore.Map())))
				t.Cleanup(func() { _ = store.Close() })
				return store
			})
		})
	}
}

func testLargestValueIsStored(ctx context.Context, t *testing.T, openStore func() *Store) {
	writer, reader := openStore(), openStore()
	plaintext := envelope.Plaintext{Key: strings.Repeat("k", wire.MaxKeyBytes), Writer: strings.Repeat("w", 255)}
	var version wire.Version
	for range 255 { // lengthens the request table
		version = must(writer.Replace(ctx, version, plaintext))
	}
	plaintext.Value, plaintext.Provenance = make([]byte, wire.MaxValueBytes), bytes.Repeat([]byte{1}, envelope.MaxProvenanceBytes)
	version = must(writer.Replace(ctx, version, plaintext))
	must(0, writer.Close())

	if record := must(reader.Read(ctx, plaintext.Key)); record.Version != version || !bytes.Equal(record.Provenance, plaintext.Provenance) {
		t.Errorf("read version %v with %d bytes of provenance, expected %v with %d", record.Version, len(record.Provenance), version, len(plaintext.Provenance))
	}
}

// The time of a restore, or of a choice in settle, would make an old value look recent.
func testCopiedValueHasNoWriteTime(ctx context.Context, t *testing.T, openStore func() *Store) {
	store, base := openStore(), wire.Version{}
	restored := provenance.Provenance{Origin: provenance.Origin{BackupTime: 1}}.AttachToSuccessor(
		envelope.Plaintext{Key: t.Name() + "/restored", Value: []byte("old")}, base)
	settled := envelope.Plaintext{Key: t.Name() + "/settled", Value: []byte("old")}
	settled.Provenance = provenance.EncodeSourceVersion(base.NextSlot(), wire.Version{Counter: 7})
	readWriteTime := func(key, expected string) time.Time {
		for { // The Commit may still be in flight.
			if record, freshness, err := store.ReadLastKnown(ctx, key, nil); string(record.Value) == expected {
				return freshness.WrittenAt
			} else if ctx.Err() != nil {
				t.Fatalf("ReadLastKnown(%q) returned %q and %v, expected %q", key, record.Value, err, expected)
			}
		}
	}
	for _, copied := range []envelope.Plaintext{restored, settled} {
		version := must(store.Replace(ctx, base, copied))
		if writtenAt := readWriteTime(copied.Key, "old"); !writtenAt.IsZero() {
			t.Errorf("%q has WrittenAt %v, expected the zero time", copied.Key, writtenAt)
		}
		must(store.Write(ctx, WriteRequest{Key: copied.Key, Change: Put{Value: []byte("new")}, Condition: RequireVersion(version)}))
		if readWriteTime(copied.Key, "new").IsZero() {
			t.Errorf("the edit of %q has no WrittenAt", copied.Key)
		}
	}
}

func testValueUnderAnUnknownKeyIsCompleted(ctx context.Context, t *testing.T, openStore func() *Store) {
	store, otherKeyring, plaintext := openStore(), must(envelope.NewKeyring(envelope.GenerateSecrets())), envelope.Plaintext{Key: t.Name()}
	id := store.keyring.GetRecordID(plaintext.Key)
	decided, stored, err := otherKeyring.SealVersion(nil, id, wire.Version{}.NextSlot(), plaintext)
	must(0, err)
	// The writer crashes between its Stores and its Commit.
	version, clusterMap := decided, store.coordinator.Map()
	version.RecordBallot = must(store.coordinator.Prepare(ctx, id, register.PrepareOptions{Minimum: wire.RecordBallot{Nonce: 1}})).Ballot
	for _, server := range clusterMap.Servers {
		must(store.coordinator.Call(ctx, server, &wire.Request{Kind: wire.KindStore, Map: clusterMap.ID(), Record: id, Version: version, Value: stored}))
	}
	if _, err := store.Replace(ctx, wire.Version{}, plaintext); !errors.Is(err, ErrConflict) {
		t.Errorf("the competing write returned %v, expected %v", err, ErrConflict)
	}
	if record, err := store.Read(ctx, plaintext.Key); record.Version != decided || !errors.Is(err, ErrUndecryptable) {
		t.Errorf("Read returned version %v and %v, expected %v and %v", record.Version, err, decided, ErrUndecryptable)
	}
}

func testRegisterReadsAsNeverWritten(ctx context.Context, t *testing.T, openStore func() *Store) {
	store := openStore()
	record := store.keyring.GetRecordID("has a register")
	id := auxiliary.GetLogID(record, 1)
	version, value := auxiliary.NewFence(record, id, 1)
	version.RecordBallot = must(store.coordinator.Prepare(ctx, id, register.PrepareOptions{Minimum: wire.RecordBallot{Nonce: 1}})).Ballot
	clusterMap := store.coordinator.Map()
	for _, server := range clusterMap.Servers {
		must(store.coordinator.Call(ctx, server, &wire.Request{Kind: wire.KindStore, Map: clusterMap.ID(), Record: id, Version: version, Value: value}))
	}
	if actual, err := store.ReadByID(ctx, id); err != nil || !actual.Version.IsZero() {
		t.Errorf("ReadByID returned version %v and %v, expected no record", actual.Version, err)
	}
}

func testGrownValueIsReadOnlyWithMemory(ctx context.Context, t *testing.T, openStore func() *Store) {
	store := openStore()
	limit := &MemoryLimit{TryGrow: func(valueBytes int) bool { return valueBytes <= wire.MaxSmallValueBytes }}
	for paddingMiB, expected := range []error{nil, register.ErrUnavailable} {
		paddingBytes := paddingMiB << 20
		must(store.Write(ctx, WriteRequest{Key: "growing", Change: Put{[]byte("{}" + strings.Repeat(" ", paddingBytes))}}))
		if _, err := store.Write(ctx, WriteRequest{Key: "growing", Change: Patch{[]byte("[]")}, MemoryLimit: limit}); !errors.Is(err, expected) {
			t.Errorf("Patch without memory returned %v for %d bytes of padding, expected %v", err, paddingBytes, expected)
		}
	}
	if limit.RefusedBytes < 1<<20 || limit.RefusedBytes > 1<<20+1<<10 {
		t.Errorf("RefusedBytes is %d, expected the stored size of a value of 1 MiB", limit.RefusedBytes)
	}
	if _, err := store.ReadWithLimit(ctx, "growing", limit); !errors.Is(err, register.ErrUnavailable) {
		t.Errorf("a read without memory returned %v, expected %v", err, register.ErrUnavailable)
	}
	must(store.ReadWithLimit(ctx, "growing", &MemoryLimit{ValueBytes: limit.RefusedBytes}))
	value := []byte(`{"a":"` + strings.Repeat("x", wire.MaxSmallValueBytes*3/4) + `"}`)
	version := must(store.Write(ctx, WriteRequest{Key: "growing", Change: Put{value}})).Version
	patch := Patch{[]byte(`[{"op":"copy","from":"/a","path":"/b"}]`)}
	_, err := store.Write(ctx, WriteRequest{Key: "growing", Change: patch, MemoryLimit: limit})
	if !errors.Is(err, register.ErrUnavailable) || must(store.Read(ctx, "growing")).Version != version {
		t.Errorf("a copy without memory returned %v, expected %v and no write", err, register.ErrUnavailable)
	}
}
