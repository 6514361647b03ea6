package distribution

import (
	"errors"
	"fmt"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/protocol/wire"
)

var (
	// ErrUnmergeableList means that a server has signed entries that this host's list cannot take in.
	ErrUnmergeableList = errors.New("a revocation list that is too large to merge with this one; repeat `cert revoke` to sign the union")
	// ErrListUnavailable means that a server did not supply the list that it has announced.
	ErrListUnavailable = errors.New("a revocation list that could not be downloaded; check the link and run the command again")
)

// CallFunc sends request to one server, and returns a reply with wire.StatusOK or an error.
type CallFunc func(request *wire.Request) (*wire.Reply, error)

// fetchList sends update, which may be empty, and returns the server's list if its version exceeds knownVersion.
// reply is nil only if the call has failed.
func fetchList(store *cluster.Store, call CallFunc, update []byte, knownVersion uint64) (reply *wire.Reply, list *revocation.List, err error) {
	control := &wire.ControlRequest{SignedRevocations: update, RevocationVersion: knownVersion}
	if reply, err = call(&wire.Request{Kind: wire.KindExchange, Map: store.Map().ID(), Control: control}); err != nil {
		return nil, nil, err
	}
	if len(reply.Control.SignedRevocations) == 0 {
		return reply, nil, nil
	}
	if list, err = revocation.ParseList(reply.Control.SignedRevocations, store.PublicKey()); err != nil {
		return reply, nil, fmt.Errorf("%w: %w", ErrInvalidUpdate, err)
	}
	return reply, list, nil
}

// DeliverList fails if a server that has announced serverVersion still lacks an entry of the store's list after another Exchange.
// It compares the entries, because different versions do not show which list contains the other.
func DeliverList(store *cluster.Store, call CallFunc, serverVersion uint64) error {
	expected := store.Revocations()
	if expected == nil || serverVersion == expected.GetVersion() {
		return nil
	}
	var update []byte
	if serverVersion < expected.GetVersion() {
		update = expected.Signed()
	}
	_, actual, err := fetchList(store, call, update, 0)
	if err != nil {
		return err
	}
	if count := expected.CountMissing(actual); count > 0 {
		return fmt.Errorf("%w: the list lacks %d entries; repeat `cert revoke` to sign the union", ErrInvalidUpdate, count)
	}
	return nil
}

// DownloadList merges a server's list into store, and returns the server's list.
// It fails unless the server supplies a signed list of at least announcedVersion.
func DownloadList(store *cluster.Store, call CallFunc, serverID string, announcedVersion uint64) (*revocation.List, error) {
	_, list, err := fetchList(store, call, nil, 0)
	if err == nil && list.GetVersion() < announcedVersion {
		err = fmt.Errorf("version is %d, expected at least %d", list.GetVersion(), announcedVersion)
	}
	if err != nil {
		return nil, fmt.Errorf("server %s has announced %w: %w", serverID, ErrListUnavailable, err)
	}
	if err := InstallUpdates(store, &wire.ControlReply{SignedRevocations: list.Signed()}); errors.Is(err, ErrInvalidUpdate) {
		return nil, err
	}
	if list.CountMissing(store.Revocations()) > 0 {
		return nil, fmt.Errorf("server %s has %w", serverID, ErrUnmergeableList)
	}
	return list, nil
}
