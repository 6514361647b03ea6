package coordinator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/clock"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/sentinel"
)

const (
	// confirmationLifetime is how long a client uses a map before it must hear from a majority of
	// sites again. Servers that the administrator retired may have been breached since.
	confirmationLifetime = 24 * time.Hour
	// An expired confirmation asks all missing sites at once, at intervals that double up to maxRoundInterval.
	minRoundInterval         = 250 * time.Millisecond
	maxRoundInterval         = 8 * time.Second
	confirmationPollInterval = 5 * time.Millisecond
)

// confirmation records which sites have shown that they have no newer map. Its times are values of clock.Now.
type confirmation struct {
	expiresAt atomic.Int64

	mutex      sync.Mutex
	clusterMap *cluster.Map
	askedAt    map[string]time.Duration // by site: when its latest answered request under clusterMap was sent
	lastErr    error
	// These pace the rounds of an expired confirmation.
	askedMap                   *cluster.Map
	nextRoundAt, roundInterval time.Duration
}

func (f *confirmation) isValid() bool { return int64(clock.Now()) < f.expiresAt.Load() }

// extend takes the age of a confirmation. A negative one means that the wall clock was wrong, so the age is unknown.
func (f *confirmation) extend(age time.Duration) (isExtended bool) {
	expiresAt := int64(clock.Now() + confirmationLifetime - max(age, 0))
	isExtended = age > -time.Hour && age < confirmationLifetime && expiresAt > f.expiresAt.Load()
	if isExtended {
		f.expiresAt.Store(expiresAt)
	}
	return isExtended
}

// groupBySite returns the servers of each site, in the order of the sites' names.
func groupBySite(clusterMap *cluster.Map) (sites [][]cluster.Server) {
	byName := map[string][]cluster.Server{}
	for _, server := range clusterMap.Servers {
		byName[server.Site] = append(byName[server.Site], server)
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		sites = append(sites, byName[name])
	}
	return sites
}

// newExchangeCallback precedes an exchange with server. The callback counts its site if clusterMap is still the current map.
func (c *Coordinator) newExchangeCallback(clusterMap *cluster.Map, server cluster.Server) func(*wire.Reply, error) {
	f, askedAt := &c.confirmation, clock.Now()
	return func(_ *wire.Reply, err error) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if err != nil {
			f.lastErr = fmt.Errorf("%s: %w", server.ID, sentinel.Mask(err))
		} else if c.Map() == clusterMap {
			c.countSiteLocked(clusterMap, server.Site, askedAt)
		}
	}
}

// countSiteLocked dates the confirmation from the oldest request that a majority of the sites needs.
func (c *Coordinator) countSiteLocked(clusterMap *cluster.Map, site string, askedAt time.Duration) {
	f := &c.confirmation
	if f.clusterMap != clusterMap {
		f.clusterMap, f.askedAt = clusterMap, map[string]time.Duration{}
	}
	f.askedAt[site] = max(f.askedAt[site], askedAt)
	majority := len(clusterMap.GetSites())/2 + 1
	if len(f.askedAt) < majority {
		return
	}
	wasValid, age := f.isValid(), clock.Now()-slices.Sorted(maps.Values(f.askedAt))[len(f.askedAt)-majority]
	confirmedAt := time.Now().Add(-age)
	isExtended := f.extend(age)
	if isExtended {
		f.nextRoundAt, f.roundInterval = 0, 0
	}
	if isExtended && (!wasValid || confirmedAt.Sub(c.options.Store.ConfirmedAt()) > time.Hour) {
		c.StartTask(func(context.Context) {
			if err := c.options.Store.MarkConfirmed(confirmedAt); err != nil {
				c.options.Logger.Warn("cannot record the map's confirmation", "error", err)
			}
		})
	}
}

// startRoundIfDue returns the sites that have no recent answer if it is time to ask them again.
func (f *confirmation) startRoundIfDue(clusterMap *cluster.Map) (missing [][]cluster.Server) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isValid() || (f.askedMap == clusterMap && clock.Now() < f.nextRoundAt) {
		return nil
	}
	f.roundInterval = min(max(2*f.roundInterval, minRoundInterval), maxRoundInterval)
	f.askedMap, f.nextRoundAt = clusterMap, clock.Now()+clock.AddJitter(f.roundInterval, rand.Uint64())
	if f.clusterMap != clusterMap {
		f.clusterMap, f.askedAt = clusterMap, map[string]time.Duration{}
	}
	maps.DeleteFunc(f.askedAt, func(_ string, askedAt time.Duration) bool { return clock.Now()-askedAt > confirmationLifetime/2 })
	return slices.DeleteFunc(groupBySite(clusterMap), func(site []cluster.Server) bool { return f.askedAt[site[0].Site] != 0 })
}

// ConfirmMap is for a caller that votes on the replies of its own requests. Read and Write confirm the map themselves.
func (c *Coordinator) ConfirmMap(ctx context.Context) error { return c.ensureMapConfirmed(ctx) }

// ensureMapConfirmed returns once the map's confirmation is valid.
func (c *Coordinator) ensureMapConfirmed(ctx context.Context) error {
	f := &c.confirmation
	if f.isValid() {
		return nil
	}
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	defer context.AfterFunc(c.background, cancel)()
	for ctx.Err() == nil {
		clusterMap := c.Map()
		for _, site := range f.startRoundIfDue(clusterMap) {
			server := site[rand.N(len(site))]
			c.Engine.Exchange(server, func() bool { return ctx.Err() == nil }, c.newExchangeCallback(clusterMap, server))
		}
		if clock.Sleep(ctx, confirmationPollInterval) && f.isValid() {
			return nil
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return fmt.Errorf("cluster map was last confirmed over %v ago, and only %d of %d sites answered: %w",
		confirmationLifetime, len(f.askedAt), len(c.Map().GetSites()), errors.Join(ctx.Err(), f.lastErr))
}
