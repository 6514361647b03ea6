package runner

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/harness/fault"
	"pickett.example/maskstore/internal/harness/history"
	"pickett.example/maskstore/internal/harness/load"
	"pickett.example/maskstore/internal/harness/timer"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/util/atomicfile"
)

// loadAuthority reads the key that an admin.toml names.
func loadAuthority(adminConfigPath string) (*pki.Authority, error) {
	admin, err := config.LoadClient(adminConfigPath)
	if err != nil {
		return nil, err
	}
	return admin.LoadAuthority()
}

// needsClientDirectory reports whether the scenario depends on the clients' own certificates or saved state.
func (e *experiment) needsClientDirectory() bool {
	revokesClients := slices.ContainsFunc(e.Faults, func(spec fault.Spec) bool { return spec.RevokesClients })
	return revokesClients || e.FindClientStart() != nil
}

// getClientSite draws the site at random, because index modulo the site count could put a whole shard at one site.
func (e *experiment) getClientSite(index int) string {
	sites := e.clusterMap.GetSites()
	return sites[rand.NewPCG(uint64(index), 0).Uint64()%uint64(len(sites))]
}

// newRevocationFilter returns the report's IsRevoked, or nil if no event revokes a client.
func (e *experiment) newRevocationFilter(events []fault.Event) func(*history.Operation) bool {
	revokedAtBySite := map[string]time.Duration{}
	for _, event := range slices.Backward(events) {
		for _, server := range event.ServerIndexes {
			if event.RevokesClients {
				revokedAtBySite[e.clusterMap.Servers[server].Site] = event.Start
			}
		}
	}
	if len(revokedAtBySite) == 0 {
		return nil
	}
	return func(operation *history.Operation) bool {
		revokedAt, isRevoked := revokedAtBySite[e.getClientSite(int(operation.Client))]
		return isRevoked && operation.Return >= revokedAt
	}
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
	identity := pki.Identity{ID: id, Role: pki.RoleClient, Site: e.getClientSite(index)}
	certificate, err := authority.Issue(identity, key.Public().(ed25519.PublicKey), time.Now(), pki.DefaultValidity)
	if err = errors.Join(err, os.MkdirAll(files.StateDirectory, 0o700), os.WriteFile(files.KeyFile, pki.EncodeKey(key), 0o600)); err != nil {
		return err
	}
	return atomicfile.Write(files.CertificateFile, certificate, 0o644)
}

// open opens the client, unless it is open.
func (c *client) open(ctx context.Context) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.store == nil {
		c.store, err = maskstore.Open(ctx, c.config)
	}
	return err
}

// lockOpenStore takes the read lock. An operation that is quicker than its client's start waits for it.
func (c *client) lockOpenStore(ctx context.Context) error {
	c.mutex.RLock()
	if c.store != nil {
		return nil
	}
	c.mutex.RUnlock()
	if err := c.open(ctx); err != nil {
		return err
	}
	c.mutex.RLock()
	return nil
}

// start opens each client at its time. Nothing waits for a connection.
func (s clientSet) start(ctx context.Context, runStart time.Time) error {
	return s.applyInTurn(ctx, (*client).open, func(index int) time.Time {
		return runStart.Add(s[index].(*client).startAt)
	})
}

// applyInTurn calls apply for each client at the time that getTime returns for its index, and waits for all calls.
func (s clientSet) applyInTurn(
	ctx context.Context, apply func(*client, context.Context) error, getTime func(index int) time.Time,
) error {
	var calls errgroup.Group
	for index, next := range s {
		if timer.SleepUntil(ctx, getTime(index)) == nil {
			calls.Go(func() error { return apply(next.(*client), ctx) })
		}
	}
	return errors.Join(calls.Wait(), ctx.Err())
}

// restart lets the operations in progress end, closes the client and opens it again from its files.
// Operations that arrive meanwhile wait, which counts as latency. Nothing waits for a connection.
func (c *client) restart(ctx context.Context) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.store == nil {
		return nil
	}
	closeErr := c.store.Close()
	reopened, err := maskstore.Open(ctx, c.config)
	if err == nil {
		c.earlierRequests.Add(countRequests(c.store))
		c.store = reopened
	}
	return errors.Join(closeErr, err)
}

// restart restarts share of the clients once, at even intervals over duration.
func (s clientSet) restart(ctx context.Context, share float64, duration time.Duration) error {
	var selected clientSet
	for index, next := range s {
		if float64(len(selected)) < share*float64(index+1) {
			selected = append(selected, next)
		}
	}
	start, interval := time.Now(), load.Interval{Duration: duration}
	return selected.applyInTurn(ctx, (*client).restart, func(index int) time.Time {
		return start.Add(interval.GetPart(index, len(selected)).Start)
	})
}

// CountRequests implements load.RequestCounter.
func (c *client) CountRequests() load.RequestCounts {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	counts := c.earlierRequests
	if c.store != nil {
		counts.Add(countRequests(c.store))
	}
	return counts
}

func countRequests(store *maskstore.Client) load.RequestCounts {
	stats := store.Stats()
	return load.RequestCounts{
		Datagram: stats.DatagramRequests, TLS: stats.TLSRequests, Retransmitted: stats.Retransmissions, Dials: stats.Dials,
		Packets: stats.Datagrams,
	}
}
