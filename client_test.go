package maskstore_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/devcluster"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func openClient(t *testing.T, config maskstore.Config) *maskstore.Client {
	client := must(maskstore.Open(t.Context(), config))
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func checkValue(t *testing.T, client *maskstore.Client, key string, expected []byte) {
	t.Helper()
	if record, err := client.Get(t.Context(), key); err != nil || !bytes.Equal(record.Value, expected) {
		t.Errorf("Get returned %.20q (%d bytes), %v; expected %.20q", record.Value, len(record.Value), err, expected)
	}
}

func checkError(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Errorf("error is %v, expected %v", actual, expected)
	}
}

func getError[T any](_ T, err error) error { return err }

// TestClient runs every case against one cluster of nine server processes.
func TestClient(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Options{})
	config := must(maskstore.LoadConfig(cluster.ClientConfigPath()))
	defer goleak.VerifyNone(t, goleak.IgnoreCurrent())
	for name, run := range map[string]func(*testing.T, maskstore.Config){
		"Lifecycle":                         testLifecycle,
		"ConditionalLifecycle":              testConditionalLifecycle,
		"RepeatedCreationAppliesOnce":       testRepeatedCreationAppliesOnce,
		"RepeatedRequestsTakeEffectOnce":    testRepeatedRequestsTakeEffectOnce,
		"ConcurrentCopiesOfAPatchApplyOnce": testConcurrentCopiesOfAPatchApplyOnce,
		"ReservedKeysAreRefused":            testReservedKeysAreRefused,
		"RepeatedCreationWithZeroVersion":   testRepeatedCreationWithZeroVersionAppliesOnce,
		"PatchLifecycle":                    testPatchLifecycle,
		"RefusedPatchFailsAlone":            testRefusedPatchFailsAlone,
		"InventedVersionBlocksNothing":      testInventedVersionBlocksNothing,
		"UpdateRetriesWithNewerValue":       testUpdateRetriesWithNewerValue,
		"FailedPromiseIsUnavailable":        testFailedPromiseIsUnavailable,
		"ContextCauseIsNoOutcome":           testContextCauseIsNoOutcome,
		"CanceledProposalIsOnlyUnknown":     testCanceledProposalIsOnlyUnknown,
		"ChangeErrorHasNoFalseOutcome":      testChangeErrorHasNoFalseOutcome,
		"NetworkErrorIsNoOutcome":           testNetworkErrorIsNoOutcome,
		"WatchYieldsTheLatestState":         testWatchYieldsTheLatestState,
		"WatchEndsAfterAPermanentError":     testWatchEndsAfterAPermanentError,
		"UnchangedValueIsNotTransferred":    testUnchangedValueIsNotTransferred,
		"InvalidArguments":                  testInvalidArguments,
		"WrongSecrets":                      testWrongSecrets,
		"ReadNeverSharesEarlierRound":       testReadNeverSharesEarlierRound,
		"SharedReadsOwnTheirValues":         testSharedReadsOwnTheirValues,
		"FailuresNameServers":               testFailuresNameServers,
		"ExpiredMapNeedsMajorityOfSites":    testExpiredMapNeedsMajorityOfSites,
		"OperationsFailOnceClientIsClosed":  testOperationsFailOnceClientIsClosed,
	} {
		t.Run(name, func(t *testing.T) { run(t, config) })
	}
}

func testLifecycle(t *testing.T, config maskstore.Config) {
	client, key := openClient(t, config), strings.Repeat("é", maskstore.MaxKeyBytes/2)
	checkError(t, getError(client.Get(t.Context(), key)), maskstore.ErrNotFound)
	var previous maskstore.Version
	for _, size := range []int{0, 2048, 40_000, maskstore.MaxValueBytes} {
		value := bytes.Repeat([]byte{byte(size >> 8)}, size)
		version := must(client.Put(t.Context(), key, value))
		checkValue(t, client, key, value)
		if record := must(client.Get(t.Context(), key)); record.Version != version || record.Writer == "" || version.Compare(previous) <= 0 {
			t.Errorf("read version %v by %q, expected %v, above %v", record.Version, record.Writer, version, previous)
		}
		previous = version
	}
	must(client.Delete(t.Context(), key))
	checkError(t, getError(client.Get(t.Context(), key)), maskstore.ErrNotFound)
}

func testInvalidArguments(t *testing.T, config maskstore.Config) {
	client := openClient(t, config)
	for _, key := range []string{"", "\xff", strings.Repeat("k", maskstore.MaxKeyBytes+1)} {
		checkError(t, getError(client.Get(t.Context(), key)), maskstore.ErrInvalidKey)
		checkError(t, getError(client.Put(t.Context(), key, nil)), maskstore.ErrInvalidKey)
		checkError(t, getError(client.Delete(t.Context(), key)), maskstore.ErrInvalidKey)
		checkError(t, getError(client.PutIf(t.Context(), key, maskstore.Version{}, nil)), maskstore.ErrInvalidKey)
	}
	checkError(t, getError(client.Put(t.Context(), "key", make([]byte, maskstore.MaxValueBytes+1))), maskstore.ErrValueTooLarge)
}

func testWrongSecrets(t *testing.T, config maskstore.Config) {
	must(openClient(t, config).Put(t.Context(), t.Name(), []byte("value")))
	original, other := must(envelope.LoadSecrets(config.SecretsFile)), envelope.GenerateSecrets()
	config.SecretsFile = filepath.Join(t.TempDir(), "secrets.toml")
	must(0, os.WriteFile(config.SecretsFile, must(other.Encode()), 0o600))
	if _, err := maskstore.Open(t.Context(), config); err == nil {
		t.Error("Open accepted another cluster's record ID secret")
	}
	other.RecordIDSecret = original.RecordIDSecret
	must(0, os.WriteFile(config.SecretsFile, must(other.Encode()), 0o600))
	checkError(t, getError(openClient(t, config).Get(t.Context(), t.Name())), maskstore.ErrUndecryptable)
}

// replyGate delays the replies on its connections while it is locked.
type replyGate struct {
	sync.RWMutex
	delayedCount atomic.Int32 // connections with a delayed reply
}

type gatedConn struct {
	net.Conn
	gate *replyGate
}

func (g *replyGate) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	return gatedConn{conn, g}, err
}

func (c gatedConn) Read(destination []byte) (int, error) {
	byteCount, err := c.Conn.Read(destination)
	c.gate.delayedCount.Add(1)
	c.gate.RLock()
	defer c.gate.RUnlock()
	c.gate.delayedCount.Add(-1)
	return byteCount, err
}

func openGatedClient(t *testing.T, config maskstore.Config) (*maskstore.Client, *replyGate) {
	gate := new(replyGate)
	config.Dialer = gate.dial
	client := openClient(t, config)
	must(0, client.WaitUntilConnected(t.Context()))
	return client, gate
}

func testReadNeverSharesEarlierRound(t *testing.T, config maskstore.Config) {
	writer := openClient(t, config)
	must(writer.Put(t.Context(), t.Name(), []byte("old")))
	reader, gate := openGatedClient(t, config)
	gate.Lock()
	var reading sync.WaitGroup
	for range 100 {
		reading.Go(func() { must(reader.Get(t.Context(), t.Name())) })
	}
	for gate.delayedCount.Load() < 9 {
		time.Sleep(time.Millisecond)
	}
	time.Sleep(50 * time.Millisecond) // lets more of the reads reach the servers; the result never depends on it
	must(writer.Put(t.Context(), t.Name(), []byte("new")))
	for range 100 {
		reading.Go(func() { checkValue(t, reader, t.Name(), []byte("new")) })
	}
	time.Sleep(50 * time.Millisecond)
	gate.Unlock()
	reading.Wait()
}

func testSharedReadsOwnTheirValues(t *testing.T, config maskstore.Config) {
	client := openClient(t, config)
	must(client.Put(t.Context(), t.Name(), []byte("value")))
	var reading sync.WaitGroup
	for index := range 1000 {
		reading.Go(func() {
			if index%4 == 0 { // a caller that gives up must not fail those that share its read
				ctx, cancel := context.WithTimeout(t.Context(), time.Duration(index)*time.Microsecond)
				defer cancel()
				if _, err := client.Get(ctx, t.Name()); err != nil {
					checkError(t, err, maskstore.ErrUnavailable)
				}
				return
			}
			record, err := client.Get(t.Context(), t.Name())
			if err != nil || string(record.Value) != "value" {
				t.Errorf("Get returned %q, %v", record.Value, err)
			}
			clear(record.Value)
		})
	}
	reading.Wait()
}

// limitDialer returns a dialer that reaches only agents and the first serverCount other addresses that it is given.
func limitDialer(serverCount int, agents ...maskstore.RepairAgent) func(context.Context, string, string) (net.Conn, error) {
	var mutex sync.Mutex
	isReachable := map[string]bool{}
	for _, agent := range agents {
		isReachable[agent.Address] = true
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if len(isReachable) < serverCount+len(agents) {
			isReachable[address] = true
		}
		if !isReachable[address] {
			return nil, errors.New("link is down")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
}

func testFailuresNameServers(t *testing.T, config maskstore.Config) {
	config.Dialer, config.RepairAgents = limitDialer(4), nil
	client := openClient(t, config)
	var calling sync.WaitGroup
	for index := range 50 {
		calling.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			var err error
			if index%10 == 0 {
				_, err = client.Put(ctx, t.Name(), nil)
			} else {
				_, err = client.Get(ctx, t.Name())
			}
			checkError(t, err, maskstore.ErrUnavailable)
			checkError(t, err, context.DeadlineExceeded)
			if text := fmt.Sprint(err); strings.Count(text, "link is down") != 5 || strings.Contains(text, t.Name()) {
				t.Errorf("error is %q, expected five servers and no key", text)
			}
		})
	}
	calling.Wait()
}

func testExpiredMapNeedsMajorityOfSites(t *testing.T, config maskstore.Config) {
	// A state directory that cannot be created has no record of a confirmation.
	config.StateDirectory = filepath.Join(t.TempDir(), "state")
	must(0, os.Symlink("missing", config.StateDirectory))
	config.Dialer = limitDialer(4, config.RepairAgents...)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := openClient(t, config).Get(ctx, t.Name()); !errors.Is(err, maskstore.ErrUnavailable) || !strings.Contains(err.Error(), "of 9 sites answered") {
		t.Errorf("error is %v, expected an unconfirmed map", err)
	}
	config.Dialer = limitDialer(5, config.RepairAgents...)
	checkError(t, getError(openClient(t, config).Get(t.Context(), t.Name())), maskstore.ErrNotFound)

	// Without an agent, it takes a write quorum.
	config.Dialer, config.RepairAgents = limitDialer(6), nil
	ctx, cancel = context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	checkError(t, getError(openClient(t, config).Get(ctx, t.Name())), maskstore.ErrUnavailable)
	config.Dialer = limitDialer(7)
	checkError(t, getError(openClient(t, config).Get(t.Context(), t.Name())), maskstore.ErrNotFound)
}

func testOperationsFailOnceClientIsClosed(t *testing.T, config maskstore.Config) {
	client := openClient(t, config)
	must(client.Put(t.Context(), t.Name(), []byte("value")))
	must(0, client.Close())
	checkError(t, getError(client.Get(t.Context(), t.Name())), maskstore.ErrUnavailable)
	checkError(t, getError(client.Put(t.Context(), t.Name(), nil)), maskstore.ErrUnavailable)
	checkValue(t, openClient(t, config), t.Name(), []byte("value"))
}
