package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/cluster"
)

const (
	// confirmationLifetime is how long a client uses a map before it must hear from a majority of
	// sites again. Servers that the administrator retired may have been breached since.
	confirmationLifetime = 24 * time.Hour
	// confirmationRetryInterval separates attempts on a site whose servers all failed.
	confirmationRetryInterval = 200 * time.Millisecond
	// siteHedgeDelay is how long a site's server may be silent before the next one is asked.
	siteHedgeDelay = time.Second
)

func (c *Coordinator) setConfirmedAt(confirmedAt time.Time) {
	// A time in the future means that the wall clock was wrong, so the age is unknown.
	if age := time.Since(confirmedAt); age > -time.Hour && age < confirmationLifetime {
		c.confirmedUntil.Store(int64(clock.Now() + confirmationLifetime - max(age, 0)))
	}
}

// getConfirmationMargin returns the time until the map's confirmation expires.
func (c *Coordinator) getConfirmationMargin() time.Duration {
	return time.Duration(c.confirmedUntil.Load()) - clock.Now()
}

// ensureMapConfirmed returns once the map's confirmation lasts for at least margin.
func (c *Coordinator) ensureMapConfirmed(ctx context.Context, margin time.Duration) error {
	if c.getConfirmationMargin() > margin {
		return nil
	}
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	defer context.AfterFunc(c.background, cancel)()
	select {
	case c.confirmation <- struct{}{}:
		defer func() { <-c.confirmation }()
	case <-ctx.Done():
		return fmt.Errorf("cluster map is not confirmed: %w", ctx.Err())
	}
	for c.getConfirmationMargin() <= margin {
		clusterMap, startTime := c.Map(), time.Now()
		if err := c.contactSiteMajority(ctx, clusterMap); err != nil {
			return err
		}
		if c.Map() == clusterMap {
			c.setConfirmedAt(startTime)
			if err := c.options.Store.MarkConfirmed(startTime); err != nil {
				c.options.Logger.Warn("cannot record the map's confirmation", "error", err)
			}
		}
	}
	return nil
}

// contactSiteMajority exchanges maps with one server in each of a majority of clusterMap's sites.
// It returns early if that installs a newer map.
func (c *Coordinator) contactSiteMajority(ctx context.Context, clusterMap *cluster.Map) error {
	sites := map[string][]cluster.Server{}
	for _, description := range clusterMap.Servers {
		sites[description.Site] = append(sites[description.Site], description)
	}
	var contacting sync.WaitGroup
	defer contacting.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan error, len(sites))
	for _, servers := range sites {
		contacting.Go(func() { outcomes <- c.contactSite(ctx, servers) })
	}
	var failures []error
	for confirmedCount := 0; confirmedCount <= len(sites)/2 && c.Map() == clusterMap; {
		if confirmedCount+len(failures) == len(sites) {
			return fmt.Errorf("cluster map was last confirmed over %v ago, and only %d of %d sites answered: %w",
				confirmationLifetime, confirmedCount, len(sites), errors.Join(failures...))
		}
		if err := <-outcomes; err != nil {
			failures = append(failures, err)
		} else {
			confirmedCount++
		}
	}
	return nil
}

// contactSite tries a site's servers in turn until one completes an exchange or ctx ends.
func (c *Coordinator) contactSite(ctx context.Context, servers []cluster.Server) error {
	for attempt := 0; ; attempt++ {
		description := servers[attempt%len(servers)]
		attemptContext, cancel := context.WithTimeout(ctx, siteHedgeDelay*time.Duration(1+attempt/len(servers)))
		_, err := c.Exchange(attemptContext, description)
		cancel()
		if err == nil {
			return nil
		}
		if !clock.Sleep(ctx, clock.AddJitter(confirmationRetryInterval, rand.Uint64())) {
			return fmt.Errorf("%s: %w", description.ID, err)
		}
	}
}
