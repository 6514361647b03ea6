package provision

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/distribution"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

// exchangeTimeout bounds how long a silent host delays the delivery of a map.
const exchangeTimeout = 5 * time.Second

// connect opens a coordinator with the administrator's certificate. The caller closes it.
func (i *Issuer) connect(ctx context.Context) (*pki.Credentials, *coordinator.Coordinator, error) {
	credentials, err := pki.LoadCredentials(i.admin.CAFile, i.admin.CertificateFile, i.admin.KeyFile)
	if err == nil {
		err = credentials.UseAuthorityKey(i.authority)
	}
	if err != nil {
		return nil, nil, err
	}
	client, err := coordinator.Open(ctx, coordinator.Options{Credentials: credentials, Store: i.store})
	return credentials, client, err
}

// callServer returns a reply whose status is wire.StatusOK, or an error.
func callServer(ctx context.Context, client *coordinator.Coordinator, server cluster.Server, request *wire.Request) (*wire.Reply, error) {
	reply, err := client.Call(ctx, server, request)
	if err == nil && reply.Status != wire.StatusOK {
		return nil, errors.New(reply.Status.String())
	}
	return reply, err
}

// ExchangeWithAgents brings store and the repair agents up to date with each other on the map, and returns the failures.
func ExchangeWithAgents(ctx context.Context, credentials *pki.Credentials, store *cluster.Store, agents []cluster.Server) error {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	client := distribution.AgentClient{Credentials: credentials, Store: store}
	return forEachHost(agents, func(_ int, agent cluster.Server) error { return client.ExchangeMap(ctx, agent) })
}

// forEachHost calls contact concurrently, and returns the failures with the hosts' IDs.
func forEachHost(hosts []cluster.Server, contact func(index int, host cluster.Server) error) error {
	failures := make([]error, len(hosts))
	var contacting sync.WaitGroup
	for index, host := range hosts {
		contacting.Go(func() {
			if err := contact(index, host); err != nil {
				failures[index] = fmt.Errorf("%s: %w", host.ID, err)
			}
		})
	}
	contacting.Wait()
	return joinHostFailures(failures)
}

// joinHostFailures is errors.Join, but only counts the failures after the first maxListedCount.
func joinHostFailures(failures []error) error {
	const maxListedCount = 10
	if failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil }); len(failures) > maxListedCount {
		failures = append(failures[:maxListedCount], fmt.Errorf("and %d more hosts", len(failures)-maxListedCount))
	}
	return errors.Join(failures...)
}
