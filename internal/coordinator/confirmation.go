package coordinator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/distribution"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/clock"
	"pickett.example/maskstore/internal/util/sentinel"
)

const (
	// confirmationLifetime is how long a client uses a map before it must hear from a majority of
	// sites again. Servers that the administrator retired may have been breached since.
	confirmationLifetime = 24 * time.Hour
)

// confirmation records which sites have shown that they have no newer map. Its times are values of clock.Now.
type confirmation struct {
	expiresAt    atomic.Int64
	trustedUntil atomic.Int64 // see trust.go

	mutex         sync.Mutex
	clusterMap    *cluster.Map
	askedAt       map[string]time.Duration // by site: when its latest answered request under clusterMap was sent
	failures      map[string]error         // by server ID, under clusterMap
	attempt       *trustAttempt            // the latest one, or nil
	downloads     distribution.DownloadGate
	roundSchedule // that of the operations
}

func (f *confirmation) isValid() bool { return int64(clock.Now()) < f.expiresAt.Load() }

func (f *confirmation) isTrusted() bool { return int64(clock.Now()) < f.trustedUntil.Load() }

func (f *confirmation) extendTrust(until time.Duration) {
	f.trustedUntil.Store(max(f.trustedUntil.Load(), int64(until)))
}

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
		if c.Map() != clusterMap {
			return
		}
		f.selectMapLocked(clusterMap)
		if err != nil {
			f.failures[server.ID] = fmt.Errorf("%s: %w", server.ID, sentinel.Mask(err))
		} else {
			delete(f.failures, server.ID)
			f.askedAt[server.Site] = max(f.askedAt[server.Site], askedAt)
			c.countAnswerLocked(clusterMap, server, askedAt)
			c.confirmIfDueLocked()
		}
	}
}

// selectMapLocked discards the answers under another map.
func (f *confirmation) selectMapLocked(clusterMap *cluster.Map) {
	if f.clusterMap != clusterMap {
		f.clusterMap, f.askedAt, f.failures = clusterMap, map[string]time.Duration{}, map[string]error{}
	}
}

// discardOldAnswersLocked keeps only answers that stay valid for maxAttemptDuration.
func (f *confirmation) discardOldAnswersLocked(clusterMap *cluster.Map) {
	f.selectMapLocked(clusterMap)
	maps.DeleteFunc(f.askedAt, func(_ string, askedAt time.Duration) bool {
		return clock.Now()-askedAt > confirmationLifetime-maxAttemptDuration
	})
}

func (f *confirmation) hasMajorityLocked(clusterMap *cluster.Map) bool {
	return f.clusterMap == clusterMap && len(f.askedAt) > len(clusterMap.GetSites())/2
}

// confirmIfDueLocked dates the confirmation from the oldest request that a majority of the sites needs.
func (c *Coordinator) confirmIfDueLocked() {
	f, clusterMap := &c.confirmation, c.Map()
	majority := len(clusterMap.GetSites())/2 + 1
	if !f.hasMajorityLocked(clusterMap) {
		return
	}
	if a := f.attempt; !f.isTrusted() && a.isCurrent(clusterMap) && c.checkQuorumLocked(agentTimeout, a.hasWriteQuorum) {
		f.extendTrust(a.startedAt + confirmationLifetime)
	}
	isTrusted := f.isTrusted()
	if !isTrusted && !c.options.IsForRepair {
		return
	}
	askedAt := slices.Sorted(maps.Values(f.askedAt))[len(f.askedAt)-majority]
	wasValid, age := f.isValid(), clock.Now()-askedAt
	confirmedAt := time.Now().Add(-age)
	isExtended := f.extend(age)
	if !isTrusted {
		return
	}
	f.extendTrust(askedAt + confirmationLifetime)
	if isExtended {
		f.nextRoundAt, f.roundInterval = 0, 0
	}
	if f.isValid() && (!wasValid || confirmedAt.Sub(c.options.Store.ConfirmedAt()) > time.Hour) {
		c.StartTask(func(context.Context) {
			if err := c.options.Store.MarkConfirmed(confirmedAt); err != nil {
				c.options.Logger.Warn("cannot record the map's confirmation", "error", err)
			}
		})
	}
}

func (f *confirmation) hasRecentAnswer() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return len(f.askedAt) > 0 && clock.Now()-slices.Max(slices.Collect(maps.Values(f.askedAt))) < pollInterval
}

// ConfirmMap is for a caller that votes on the replies of its own requests. Read and Write confirm the map themselves.
func (c *Coordinator) ConfirmMap(ctx context.Context) error { return c.ensureMapConfirmed(ctx, nil) }

// ConfirmMapForRecord returns nil once the map is confirmed as an operation on record requires.
func (c *Coordinator) ConfirmMapForRecord(ctx context.Context, record wire.RecordID) error {
	return c.ensureMapConfirmed(ctx, &record)
}

// ensureMapConfirmed returns once the map is confirmed for record, or for all records if that is nil.
func (c *Coordinator) ensureMapConfirmed(ctx context.Context, record *wire.RecordID) error {
	f := &c.confirmation
	if f.isValid() {
		return nil
	}
	if record != nil {
		record = new(*record) // The repetitions of the polls outlast this call, after which the caller reuses its variable.
	}
	ctx, cancel := applyDefaultTimeout(ctx)
	defer cancel()
	if c.askUntilConfirmed(ctx, confirmationRequest{needsTrust: !c.options.IsForRepair, record: record, schedule: &f.roundSchedule}) {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	siteCount := len(c.Map().GetSites())
	reason := fmt.Sprintf("only %d of %d sites answered", len(f.askedAt), siteCount)
	if a := f.attempt; len(f.askedAt) > siteCount/2 && a != nil {
		reason = fmt.Sprintf("neither a repair agent nor a write quorum confirmed it, because %d of %d servers did not answer", len(a.listSilentServers()), len(a.hasAnswered))
	}
	failures := []error{ctx.Err()}
	for _, id := range slices.Sorted(maps.Keys(f.failures))[:min(len(f.failures), c.Map().GroupSize)] {
		failures = append(failures, f.failures[id])
	}
	return fmt.Errorf("cluster map was last confirmed over %v ago or before this host started, and %s: %w", confirmationLifetime, reason, errors.Join(failures...))
}
