package distribution

import (
	"context"
	"crypto/ed25519"
	"sync"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/clock"
)

// Publisher exchanges the administrator's revocation list with many servers at once. They share the administrator's link,
// so it transfers a whole list only if the server's version is that of no cached one. It is safe for concurrent use.
type Publisher struct {
	Store *cluster.Store
	Key   ed25519.PrivateKey // signs deltas
	// DownloadTimeout is the Download.Timeout of an unknown list.
	DownloadTimeout time.Duration

	listByVersion sync.Map // has nil for a version that each server must send, so that those downloads need not take turns
	downloads     DownloadGate
}

// CacheList spares the transfer of list from each server that announces its version, if that identifies its entries.
func (p *Publisher) CacheList(list *revocation.List) {
	if list.HasContentVersion() {
		p.listByVersion.Store(list.GetVersion(), list)
	} else if list != nil {
		p.listByVersion.LoadOrStore(list.GetVersion(), nil)
	}
}

func (p *Publisher) findCachedList(version uint64) *revocation.List {
	cached, _ := p.listByVersion.Load(version)
	list, _ := cached.(*revocation.List)
	return list
}

// ExchangeLists sends offered, which may be nil, to a server that has announced serverVersion.
// It returns the last reply, or nil if a call failed, and the server's durable list.
func (p *Publisher) ExchangeLists(
	ctx context.Context, call CallFunc, site string, serverVersion uint64, offered *revocation.List,
) (*wire.Reply, *revocation.List, error) {
	if offered == nil && serverVersion > 0 {
		release := p.waitForDownload(ctx, site, serverVersion)
		if release == nil {
			return nil, nil, ctx.Err()
		}
		defer release()
	}
	base := p.findCachedList(serverVersion)
	if offered == nil || (base != nil && base.GetVersion() == offered.GetVersion()) {
		return p.sendUpdate(call, nil, base)
	}
	if base != nil {
		if delta, err := offered.SignDelta(base, p.Key); err == nil && len(delta) < len(offered.Signed()) {
			if reply, list, err := p.sendUpdate(call, delta, offered); err == nil && offered.CountMissing(list) == 0 {
				return reply, list, nil
			}
		}
	}
	return p.sendUpdate(call, offered.Signed(), offered)
}

// waitForDownload returns nil if ctx ends first.
func (p *Publisher) waitForDownload(ctx context.Context, site string, serverVersion uint64) (release func()) {
	isNeeded := func() bool {
		_, isKnown := p.listByVersion.Load(serverVersion)
		return !isKnown
	}
	download := Download{Site: site, IsNeeded: isNeeded, InitialLimit: 1, Faults: p.Store.Map().Faults, Timeout: p.DownloadTimeout}
	queuedAt := time.Now()
	getTime := func() time.Duration { return time.Since(queuedAt) }
	return p.downloads.WaitForAdmission(download, getTime, func(duration time.Duration) bool { return clock.Sleep(ctx, duration) })
}

// sendUpdate returns the server's list after update. It downloads that list unless its version is that of expected or of a cached one.
func (p *Publisher) sendUpdate(call CallFunc, update []byte, expected *revocation.List) (*wire.Reply, *revocation.List, error) {
	var knownVersion uint64
	if expected.HasContentVersion() {
		knownVersion = expected.GetVersion()
	}
	reply, list, err := fetchList(p.Store, call, update, knownVersion)
	if err != nil || list != nil || knownVersion == 0 {
		p.CacheList(list)
		return reply, list, err
	}
	if list := p.findCachedList(reply.Control.RevocationVersion); list != nil {
		return reply, list, nil
	}
	return p.sendUpdate(call, nil, nil) // A server returns only a list above the request's version.
}
