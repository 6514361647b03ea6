package provision

import (
	"context"

	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/protocol/wire"
)

// exchangeFunc sends one Exchange to a server.
type exchangeFunc func(*wire.ControlRequest) (*wire.Reply, error)

// cacheList makes list available to findCachedList, if its version identifies its entries.
func (i *Issuer) cacheList(list *revocation.List) {
	if list.HasContentVersion() {
		i.listByVersion.Store(list.GetVersion(), list)
	}
}

func (i *Issuer) findCachedList(version uint64) *revocation.List {
	cached, _ := i.listByVersion.Load(version)
	list, _ := cached.(*revocation.List)
	return list
}

// waitForFirstDownload lets one server send the list of a version before the others are asked for it.
// That server may stall, so it gets half of pullTimeout. The caller calls release after its exchange.
func (i *Issuer) waitForFirstDownload(ctx context.Context, version uint64) (release func()) {
	download, release := context.WithTimeout(ctx, pullTimeout/2)
	if first, isStarted := i.downloadByVersion.LoadOrStore(version, download); isStarted {
		<-first.(context.Context).Done()
	}
	return release
}

// exchangeLists sends offered, which may be nil, to the sender of status. It returns the last reply, or nil if a call failed,
// and the server's durable list. All servers share the administrator's link, so a whole list is transferred only if no cached one is the server's.
func (i *Issuer) exchangeLists(ctx context.Context, exchange exchangeFunc, status *wire.Reply, offered *revocation.List) (*wire.Reply, *revocation.List, error) {
	version := status.Control.RevocationVersion
	if offered == nil && version > 0 && i.findCachedList(version) == nil {
		defer i.waitForFirstDownload(ctx, version)()
	}
	base := i.findCachedList(version)
	if offered == nil || base != nil && base.GetVersion() == offered.GetVersion() {
		return i.fetchList(exchange, nil, base)
	}
	if base != nil {
		if delta, err := offered.SignDelta(base, i.authority.Key()); err == nil && len(delta) < len(offered.Signed()) {
			if reply, list, err := i.fetchList(exchange, delta, offered); err == nil && offered.CountMissing(list) == 0 {
				return reply, list, nil
			}
		}
	}
	return i.fetchList(exchange, offered.Signed(), offered)
}

// fetchList sends update, and returns the server's list, which it downloads unless its version is that of expected or of a cached list.
func (i *Issuer) fetchList(exchange exchangeFunc, update []byte, expected *revocation.List) (*wire.Reply, *revocation.List, error) {
	request := wire.ControlRequest{SignedRevocations: update}
	if expected.HasContentVersion() {
		request.RevocationVersion = expected.GetVersion()
	}
	reply, err := exchange(&request)
	if err != nil {
		return nil, nil, err
	}
	if signed := reply.Control.SignedRevocations; len(signed) > 0 {
		list, err := revocation.ParseList(signed, i.store.PublicKey())
		i.cacheList(list)
		return reply, list, err
	}
	if request.RevocationVersion == 0 {
		return reply, nil, nil
	}
	if list := i.findCachedList(reply.Control.RevocationVersion); list != nil {
		return reply, list, nil
	}
	return i.fetchList(exchange, nil, nil) // A server returns only a list above the request's version.
}
