package runner

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/atomicfile"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/harness/load"
	"pickett.example/maskstore/internal/harness/timer"
	"pickett.example/maskstore/internal/pki"
)

// loadAuthority reads the key that the admin.toml beside clientConfigPath names.
func loadAuthority(clientConfigPath string) (*pki.Authority, error) {
	admin, err := config.LoadClient(filepath.Join(filepath.Dir(clientConfigPath), "admin.toml"))
	if err != nil {
		return nil, err
	}
	return admin.LoadAuthority()
}

// assignIdentity gives the client with the given index its own certificate and state directory,
// and issues the certificate unless an earlier run has.
func (e *experiment) assignIdentity(files *maskstore.Config, index int) error {
	id := fmt.Sprint("workstation-", index)
	directory := filepath.Join(e.clientDirectory, id)
	files.CertificateFile, files.KeyFile = filepath.Join(directory, "client.crt"), filepath.Join(directory, "client.key")
	files.StateDirectory = filepath.Join(directory, "state")
	if _, err := os.Stat(files.CertificateFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	authority, err := e.getAuthority()
	if err != nil {
		return fmt.Errorf("issue the certificate of %s: %w", id, err)
	}
	key := pki.GenerateKey()
	certificate, err := authority.Issue(pki.Identity{ID: id, Role: pki.RoleClient}, key.Public().(ed25519.PublicKey), time.Now(), pki.DefaultValidity)
	if err = errors.Join(err, os.MkdirAll(files.StateDirectory, 0o700), os.WriteFile(files.KeyFile, pki.EncodeKey(key), 0o600)); err != nil {
		return err
	}
	return atomicfile.Write(files.CertificateFile, certificate, 0o644)
}

// restart lets the operations in progress end, closes the client and opens it again from its files.
// Operations that arrive meanwhile wait, which counts as latency. Nothing waits for a connection.
func (c *client) restart(ctx context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	closeErr := c.store.Close()
	reopened, err := maskstore.Open(ctx, c.config)
	if err == nil {
		c.earlierRequests.Add(countRequests(c.store))
		c.store = reopened
	}
	return errors.Join(closeErr, err)
}

// restart restarts each client once, at even intervals over duration.
func (s clientSet) restart(ctx context.Context, duration time.Duration) error {
	var restarts errgroup.Group
	start := time.Now()
	for index, next := range s {
		if timer.SleepUntil(ctx, start.Add(duration/time.Duration(len(s))*time.Duration(index))) == nil {
			restarts.Go(func() error { return next.(*client).restart(ctx) })
		}
	}
	return errors.Join(restarts.Wait(), ctx.Err())
}

// CountRequests implements load.RequestCounter.
func (c *client) CountRequests() load.RequestCounts {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	counts := countRequests(c.store)
	counts.Add(c.earlierRequests)
	return counts
}

func countRequests(store *maskstore.Client) load.RequestCounts {
	stats := store.Stats()
	return load.RequestCounts{Datagram: stats.DatagramRequests, TLS: stats.TLSRequests, Retransmitted: stats.Retransmissions}
}
