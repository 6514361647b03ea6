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
	minRoundInterval = 250 * time.Millisecond
	maxRoundInterval = 8 * time.Second
)

// confirmation records which sites have shown that they have no newer map. Its times are values of clock.Now.
type confirmation struct {
	expiresAt atomic.Int64

	mutex      sync.Mutex
	clusterMap *cluster.Map
	askedAt    map[string]time.Duration // by site: when its latest answered request under clusterMap was sent
	lastErr    error

	asking        chan struct{} // a semaphore that guards the fields below
	nextRoundAt   time.Duration
	roundInterval time.Duration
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

// askSite exchanges maps with server, and counts its site if clusterMap is still the current map afterwards.
func (c *Coordinator) askSite(clusterMap *cluster.Map, server cluster.Server, isNeeded func() bool, done func(error)) {
	f, askedAt := &c.confirmation, clock.Now()
	c.Engine.Exchange(server, isNeeded, func(_ *wire.Reply, err error) {
		defer done(err)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if err != nil {
			f.lastErr = fmt.Errorf("%s: %w", server.ID, sentinel.Mask(err))
		} else if c.Map() == clusterMap {
			c.countSiteLocked(clusterMap, server.Site, askedAt)
		}
	})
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
	if f.extend(age) && (!wasValid || confirmedAt.Sub(c.options.Store.ConfirmedAt()) > time.Hour) {
		c.StartTask(func(context.Context) {
			if err := c.options.Store.MarkConfirmed(confirmedAt); err != nil {
				c.options.Logger.Warn("cannot record the map's confirmation", "error", err)
			}
		})
	}
}

// listMissingSites returns the sites without a recent answer, and the latest failure.
func (f *confirmation) listMissingSites(clusterMap *cluster.Map) (missing [][]cluster.Server, lastErr error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.DeleteFunc(groupBySite(clusterMap), func(site []cluster.Server) bool {
		askedAt, isFound := f.askedAt[site[0].Site]
		return isFound && f.clusterMap == clusterMap && clock.Now()-askedAt < confirmationLifetime/2
	}), f.lastErr
}

// ensureMapConfirmed returns once the map's confirmation is valid.
func (c *Coordinator) ensureMapConfirmed(ctx context.Context) error {
	f := &c.confirmation
	if f.isValid() {
		return nil
	}
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	defer context.AfterFunc(c.background, cancel)()
	select {
	case f.asking <- struct{}{}:
		c.askUntilConfirmed(ctx)
		<-f.asking
	case <-ctx.Done():
	}
	if f.isValid() {
		return nil
	}
	missing, lastErr := f.listMissingSites(c.Map())
	siteCount := len(c.Map().GetSites())
	return fmt.Errorf("cluster map was last confirmed over %v ago, and only %d of %d sites answered: %w",
		confirmationLifetime, siteCount-len(missing), siteCount, errors.Join(ctx.Err(), lastErr))
}

func (c *Coordinator) askUntilConfirmed(ctx context.Context) {
	f, answers := &c.confirmation, make(chan struct{}, 1)
	signal := func(error) {
		select {
		case answers <- struct{}{}:
		default:
		}
	}
	for askedMap := c.Map(); !f.isValid() && ctx.Err() == nil; {
		if clusterMap := c.Map(); clusterMap != askedMap || clock.Now() >= f.nextRoundAt {
			f.roundInterval = min(max(2*f.roundInterval, minRoundInterval), maxRoundInterval)
			askedMap, f.nextRoundAt = clusterMap, clock.Now()+clock.AddJitter(f.roundInterval, rand.Uint64())
			missing, _ := f.listMissingSites(clusterMap)
			for _, site := range missing {
				c.askSite(clusterMap, site[rand.N(len(site))], func() bool { return ctx.Err() == nil }, signal)
			}
		}
		select {
		case <-answers:
		case <-time.After(min(f.nextRoundAt-clock.Now(), minRoundInterval)): // An earlier caller's request may be answered.
		case <-ctx.Done():
		}
	}
	if f.isValid() {
		f.roundInterval, f.nextRoundAt = 0, 0
	}
}
