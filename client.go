// Package maskstore is the client of a record store whose answers stay correct when storage servers lie.
//
// Each record is a linearizable register on a group of servers, of which up to b may forge
// replies, serve old data, crash or be cut off. The client encrypts every value and votes on
// every answer. Edit a record with Patch, Update or PutIf, which lose no concurrent edit. Put and Delete
// replace whatever is there.
package maskstore

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"

	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/records"
)

// Record is the result of a read.
type Record struct {
	Value   []byte // owned by the caller
	Version Version
	Writer  string // the ID in the writer's certificate
}

// Client reads and writes records. It is safe for concurrent use, and a process normally needs one.
// A call whose context has no deadline gets 10 s.
type Client struct {
	storeHandle
	coordinator *coordinator.Coordinator
	credentials *pki.Credentials
	records     *records.Store
}

// storeHandle is an unexported name for the embedded field.
type storeHandle = records.Handle

// Open checks the files that config names and returns a client that connects in the background.
// It does not wait for any server, and waits for those files until ctx ends. ctx does not affect the client once Open has returned.
func Open(ctx context.Context, config Config) (*Client, error) {
	config.RepairAgents = slices.Clone(config.RepairAgents)
	var client *Client
	var err error
	opened := make(chan struct{})
	go func() { // A system call on a blocked file system cannot be canceled.
		client, err = newClient(ctx, config)
		select {
		case opened <- struct{}{}:
		case <-ctx.Done():
			if err == nil {
				_ = client.Close()
			}
		}
	}()
	select {
	case <-opened:
		return client, err
	case <-ctx.Done():
		return nil, fmt.Errorf("read the client's files and its state directory %q: %w", config.StateDirectory, ctx.Err())
	}
}

func newClient(ctx context.Context, config Config) (*Client, error) {
	files := config.getFiles()
	credentials, store, err := files.Open()
	if err != nil {
		return nil, err
	}
	keyring, err := files.LoadKeyring(store.Map())
	if err != nil {
		return nil, err
	}
	logger := cmp.Or(config.Logger, slog.Default())
	c := &Client{credentials: credentials}
	c.coordinator, err = coordinator.Open(ctx, coordinator.Options{
		Credentials: credentials, Store: store, Logger: logger, RepairAgents: config.RepairAgents,
		Dialer: config.Dialer, ListenPacket: config.ListenPacket, StateDirectory: config.StateDirectory,
	})
	if err != nil {
		return nil, err
	}
	c.records = records.NewStore(c.coordinator, keyring)
	c.storeHandle = records.NewHandle(c.records)
	c.records.StartHostUpdates()
	c.coordinator.StartTask(func(ctx context.Context) { keyring.WatchFile(ctx, logger) })
	return c, nil
}

// Close sends the requests that completed operations left in the background, and closes the
// connections. Operations in progress fail.
func (c *Client) Close() error { return c.records.Close() }

// Get returns the record's current value: that of the last write acknowledged before the call, or a newer one.
// Beside ErrNotFound it returns only a Version, which names this absence for PutIf.
// Beside ErrIncomplete it returns the whole Record, with the entries that the list has.
func (c *Client) Get(ctx context.Context, key string) (Record, error) {
	if err := ValidateKey(key); err != nil {
		return Record{}, err
	}
	return convertReadResult(c.records.ReadUnlessClosed(ctx, key, nil))
}

func convertReadResult(record records.Record, err error) (Record, error) {
	if err != nil {
		return Record{}, err
	}
	if record.IsIncomplete() {
		return newRecord(record), ErrIncomplete
	}
	if !record.Exists() {
		return Record{Version: cmp.Or(exportVersion(record.Version), records.NeverWritten)}, ErrNotFound
	}
	return newRecord(record), nil
}

func newRecord(record records.Record) Record {
	return Record{Value: record.Value, Version: exportVersion(record.Version), Writer: record.Writer}
}

// WaitUntilConnected connects to every server now, instead of in the background, and returns an
// error that names those it could not reach. Otherwise it confirms the map. The client is usable whatever the result.
func (c *Client) WaitUntilConnected(ctx context.Context) error {
	if err := c.coordinator.WaitUntilConnected(ctx); err != nil {
		return err
	}
	return c.coordinator.ConfirmMap(ctx)
}
