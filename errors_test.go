package maskstore_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pickett.example/maskstore"
)

var allOutcomes = []error{
	maskstore.ErrNotFound, maskstore.ErrUnavailable, maskstore.ErrOutcomeUnknown, maskstore.ErrConflict,
	maskstore.ErrInvalidVersion, maskstore.ErrInvalidKey, maskstore.ErrValueTooLarge, maskstore.ErrUndecryptable,
	maskstore.ErrIncomplete,
	maskstore.ErrInvalidPatch,
}

const foreignKey = "Patient/foreign"

// errForeign is a caller's error that wraps every outcome and names a key.
var errForeign = &fs.PathError{Op: "get", Path: foreignKey, Err: errors.Join(allOutcomes...)}

// checkOutcomes requires an error that matches the expected outcomes and no other.
func checkOutcomes(t *testing.T, call string, err error, expected ...error) {
	t.Helper()
	if err == nil {
		t.Errorf("%s succeeded, expected an error", call)
	}
	for _, outcome := range allOutcomes {
		if isMatch := errors.Is(err, outcome); isMatch != slices.Contains(expected, outcome) {
			t.Errorf("%s: errors.Is(%q, %q) is %t, expected only %q to match", call, err, outcome, isMatch, expected)
		}
	}
}

// checkEveryCallFails runs all calls at once, and requires that none has an effect or a foreign outcome.
func checkEveryCallFails(ctx context.Context, t *testing.T, client *maskstore.Client, check func(error)) {
	key, absent := t.Name(), maskstore.Version{}
	var calling sync.WaitGroup
	for name, call := range map[string]func() error{
		"Get":         func() error { return getError(client.Get(ctx, key)) },
		"Put":         func() error { return getError(client.Put(ctx, key, nil)) },
		"Delete":      func() error { return getError(client.Delete(ctx, key)) },
		"PutIf":       func() error { return getError(client.PutIf(ctx, key, absent, nil)) },
		"DeleteIf":    func() error { return getError(client.DeleteIf(ctx, key, absent)) },
		"Update":      func() error { return getError(client.Update(ctx, key, appendBytes(nil))) },
		"Patch":       func() error { return getError(client.Patch(ctx, key, []byte("[]"))) },
		"PatchIf":     func() error { return getError(client.PatchIf(ctx, key, absent, []byte("[]"))) },
		"CheckHealth": func() error { return client.CheckHealth(ctx) },
	} {
		calling.Go(func() {
			err := call()
			checkOutcomes(t, name, err, maskstore.ErrUnavailable)
			check(err)
		})
	}
	checkOutcomes(t, "WaitUntilConnected", client.WaitUntilConnected(ctx))
	calling.Wait()
}

func appendBytes(suffix []byte) func([]byte, bool) ([]byte, error) {
	return func(current []byte, _ bool) ([]byte, error) { return append(current, suffix...), nil }
}

// runWithEachMapState runs test with a confirmed map, and with one that each call must first confirm.
func runWithEachMapState(t *testing.T, config maskstore.Config, test func(*testing.T, maskstore.Config)) {
	t.Run("ConfirmedMap", func(t *testing.T) { test(t, config) })
	config.StateDirectory = filepath.Join(t.TempDir(), "state")
	must(0, os.Symlink("missing", config.StateDirectory))
	t.Run("UnconfirmedMap", func(t *testing.T) { test(t, config) })
}

func testContextCauseIsNoOutcome(t *testing.T, config maskstore.Config) {
	config.Dialer = func(ctx context.Context, _, _ string) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	runWithEachMapState(t, config, func(t *testing.T, config maskstore.Config) {
		client := openClient(t, config)
		for _, delay := range []time.Duration{0, 50 * time.Millisecond} {
			ctx, cancel := context.WithCancelCause(t.Context())
			time.AfterFunc(delay, func() { cancel(errForeign) })
			checkEveryCallFails(ctx, t, client, func(err error) {
				if !errors.Is(err, context.Canceled) || strings.Contains(fmt.Sprint(err), foreignKey) {
					t.Errorf("error is %q, expected context.Canceled without the cause's key", err)
				}
			})
		}
	})
}

// largeValueBytes exceeds everything that a client writes on one connection before it proposes a value.
const largeValueBytes = 200_000

// cancelingConn calls cancel as soon as the client has begun to send a large value.
// It drops the rest of the value, because a Store that completes before the cancellation is noticed rightly succeeds.
type cancelingConn struct {
	net.Conn
	cancel       func()
	writtenBytes atomic.Int64
}

func (c *cancelingConn) Write(data []byte) (int, error) {
	if c.writtenBytes.Add(int64(len(data))) > largeValueBytes/2 {
		c.cancel()
		return len(data), nil
	}
	return c.Conn.Write(data)
}

// A caller repeats an Update after ErrUnavailable or ErrConflict, which would apply a proposed value twice.
func testCanceledProposalIsOnlyUnknown(t *testing.T, config maskstore.Config) {
	value := bytes.Repeat([]byte{'x'}, largeValueBytes)
	for index, cause := range append([]error{errForeign}, allOutcomes...) {
		ctx, cancel := context.WithCancelCause(t.Context())
		config.Dialer = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return &cancelingConn{Conn: conn, cancel: func() { cancel(cause) }}, err
		}
		_, err := openClient(t, config).Update(ctx, fmt.Sprint(t.Name(), index), appendBytes(value))
		checkOutcomes(t, fmt.Sprintf("Update with the cause %q", cause), err, maskstore.ErrOutcomeUnknown)
		checkError(t, err, context.Canceled)
	}
}

func testChangeErrorHasNoFalseOutcome(t *testing.T, config maskstore.Config) {
	client := openClient(t, config)
	failUpdate := func(err error) error {
		return getError(client.Update(t.Context(), t.Name(), func([]byte, bool) ([]byte, error) { return nil, err }))
	}
	trueOutcomes := []error{
		maskstore.ErrConflict, maskstore.ErrUnavailable, maskstore.ErrValueTooLarge, maskstore.ErrInvalidVersion,
	}
	checkOutcomes(t, "Update of an absent record", failUpdate(errForeign), append(trueOutcomes, maskstore.ErrNotFound)...)

	must(client.Put(t.Context(), t.Name(), []byte("value")))
	err := failUpdate(errForeign)
	checkOutcomes(t, "Update of an existing record", err, trueOutcomes...)
	checkError(t, err, errForeign)
	if found, _ := errors.AsType[*fs.PathError](err); found != errForeign || err.Error() != errForeign.Error() {
		t.Errorf("error %q contains %v, expected the text and the value of %q", err, found, errForeign)
	}
	checkOutcomes(t, "Update after another record's Get", failUpdate(getError(client.Get(t.Context(), foreignKey))))
	for _, own := range []error{fs.ErrPermission, maskstore.ErrConflict} {
		if err := failUpdate(own); err != own { //nolint:errorlint // A caller may compare its own error directly.
			t.Errorf("Update returned %#v, expected %#v itself", err, own)
		}
	}
	checkValue(t, client, t.Name(), []byte("value"))
}

type failingConn struct{ net.Conn }

func (failingConn) Write([]byte) (int, error) { return 0, errForeign }

type failingPacketConn struct{ net.PacketConn }

func (failingPacketConn) WriteTo([]byte, net.Addr) (int, error) { return 0, errForeign }

func testNetworkErrorIsNoOutcome(t *testing.T, config maskstore.Config) {
	config.ListenPacket = func(ctx context.Context) (net.PacketConn, error) {
		conn, err := new(net.ListenConfig).ListenPacket(ctx, "udp", "127.0.0.1:0")
		return failingPacketConn{conn}, err
	}
	for name, dialer := range map[string]func(context.Context, string, string) (net.Conn, error){
		"Dialer": func(context.Context, string, string) (net.Conn, error) { return nil, errForeign },
		"Connection": func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return failingConn{conn}, err
		},
	} {
		config.Dialer = dialer
		t.Run(name, func(t *testing.T) {
			runWithEachMapState(t, config, func(t *testing.T, config maskstore.Config) {
				ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
				defer cancel()
				checkEveryCallFails(ctx, t, openClient(t, config), func(error) {})
			})
		})
	}
}
