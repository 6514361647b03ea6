// Package distribution spreads the signed map and the revocation list between hosts. It decides what an
// exchange sends and accepts. Callers supply the connection to a server, because each has its own scheduler.
package distribution

import (
	"errors"
	"fmt"
	"math"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/protocol/wire"
)

// ErrInvalidUpdate means that a server sent a map or a revocation list that did not verify.
var ErrInvalidUpdate = errors.New("server sent an unusable map or revocation list")

// NewRequest returns an Exchange with the documents of store that the sender of lastReply lacks.
// lastReply answers an Exchange or a Status, or is nil.
func NewRequest(store *cluster.Store, lastReply *wire.Reply) (request *wire.Request, hasUpdates bool) {
	request, hasUpdates = NewMapRequest(store, lastReply)
	list := store.Revocations()
	request.Control.RevocationVersion = list.GetVersion()
	if lastReply != nil && lastReply.Control.RevocationVersion < list.GetVersion() {
		request.Control.SignedRevocations = list.Signed()
		hasUpdates = true
	}
	return request, hasUpdates
}

// NewMapRequest is like NewRequest, but transfers no revocation list in either direction.
func NewMapRequest(store *cluster.Store, lastReply *wire.Reply) (request *wire.Request, hasUpdates bool) {
	clusterMap := store.Map()
	control := &wire.ControlRequest{RevocationVersion: math.MaxUint64}
	if lastReply != nil && lastReply.Map.Epoch < clusterMap.Epoch {
		control.SignedMap = clusterMap.WireForm()
	}
	return &wire.Request{Kind: wire.KindExchange, Map: clusterMap.ID(), Control: control}, control.SignedMap != nil
}

// NewReply returns a server's answer to an Exchange, with those of its documents that the sender of request lacks.
func NewReply(request *wire.Request, clusterMap *cluster.Map, list *revocation.List) *wire.ControlReply {
	reply := &wire.ControlReply{RevocationVersion: list.GetVersion()}
	if clusterMap.Epoch > request.Map.Epoch {
		reply.SignedMap = clusterMap.WireForm()
	}
	if reply.RevocationVersion > request.Control.RevocationVersion {
		reply.SignedRevocations = list.Signed()
	}
	return reply
}

// InstallUpdates verifies and installs the documents in the reply to an Exchange.
// Its error wraps ErrInvalidUpdate or, if the documents are in effect, only cluster.ErrNotPersisted.
func InstallUpdates(store *cluster.Store, reply *wire.ControlReply) error {
	var mapErr, listErr error
	if len(reply.SignedMap) > 0 {
		_, mapErr = store.InstallMap(reply.SignedMap)
	}
	if len(reply.SignedRevocations) > 0 {
		_, listErr = store.InstallRevocations(reply.SignedRevocations)
	}
	for _, err := range []error{mapErr, listErr} {
		if err != nil && !errors.Is(err, cluster.ErrNotPersisted) {
			return fmt.Errorf("%w: %w", ErrInvalidUpdate, err)
		}
	}
	return errors.Join(mapErr, listErr)
}

// InstallUpdatesInMemory is InstallUpdates within cluster.Store.UpdateInMemory.
func InstallUpdatesInMemory(store *cluster.Store, reply *wire.ControlReply) (hasChanged bool, err error) {
	if len(reply.SignedMap)+len(reply.SignedRevocations) == 0 {
		return false, nil
	}
	return store.UpdateInMemory(func(clone *cluster.Store) error { return InstallUpdates(clone, reply) })
}
