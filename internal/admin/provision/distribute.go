package provision

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
)

const (
	// pullTimeout bounds how long silent servers delay a command that does not depend on their answers.
	pullTimeout = 2 * time.Second
	// confirmationTimeout bounds the wait of a command that does.
	confirmationTimeout = 10 * time.Second
)

var (
	errNoReply     = errors.New("no reply")
	errEmptyServer = errors.New("the server has no records and no active partition")
	// errEmptyDirectory follows a confirmation that the return of the server's volume would undo.
	errEmptyDirectory = errors.New("it has stored the list in an empty data directory; mount its volume, or run recover")
)

// exchangeResult is one server's durable revocation list, and its map if that is newer.
type exchangeResult struct {
	server      cluster.Server
	revocations *revocation.List
	signedMap   []byte
	err         error
	// stateErr is nil if the server has shown its map and list, and has not lost them with its disk.
	stateErr error
	// hasEmptyDirectory means that the server has no record and no complete partition.
	hasEmptyDirectory bool
}

func (r exchangeResult) getError() error { return r.err }

func (r exchangeResult) getStateError() error { return r.stateErr }

// exchangeRound holds a result for each server of clusterMap, in the order of remote.GetServers.
type exchangeRound struct {
	clusterMap *cluster.Map
	results    []exchangeResult
}

// requireMembers returns an error unless getError returns nil for expectedCount members of every group.
func (r exchangeRound) requireMembers(expectedCount int, getError func(exchangeResult) error) error {
	hasSucceeded := make([]bool, len(r.results))
	for index, result := range r.results {
		hasSucceeded[index] = getError(result) == nil
	}
	for partition := range uint32(r.clusterMap.PartitionCount) {
		if count := r.clusterMap.CountMembers(partition, hasSucceeded); count < expectedCount {
			group := r.clusterMap.GetGroup(partition)
			failed := r.results[group[slices.IndexFunc(group, func(index uint16) bool { return !hasSucceeded[index] })]]
			return fmt.Errorf("%w: %d members of partition %d confirmed, expected at least %d; %s: %w",
				register.ErrUnavailable, count, partition, expectedCount, failed.server.ID, getError(failed))
		}
	}
	return nil
}

// rejectEmptyDirectories withdraws the confirmations of servers with empty directories, unless so many others have the list
// in every group that the sources of each catch-up include a correct one.
func (r exchangeRound) rejectEmptyDirectories() {
	getError := func(result exchangeResult) error {
		if result.err == nil && result.hasEmptyDirectory {
			return errEmptyDirectory
		}
		return result.err
	}
	if r.clusterMap.IsActivated() && r.requireMembers(r.clusterMap.GetSourceIntersectionSize(), getError) != nil {
		for index, result := range r.results {
			r.results[index].err = getError(result)
		}
	}
}

// requireCurrentState returns an error unless the answers include a correct member of every write quorum.
func (r exchangeRound) requireCurrentState() error {
	return r.requireMembers(r.getIntersectionSize(), exchangeResult.getStateError)
}

func (r exchangeRound) getIntersectionSize() int {
	return r.clusterMap.GroupSize - r.clusterMap.Thresholds().WriteQuorum + r.clusterMap.Faults + 1
}

// RefreshState learns the map and the revocations from the servers that answer, because the administrator's directory may be
// an old copy. It needs neither an answer nor a valid certificate: a revocation also covers the certificates that are signed without it.
func (i *Issuer) RefreshState(ctx context.Context) error {
	_, client, err := i.connect(ctx)
	if err != nil {
		return nil // Renewal must work after the administrator's certificate has expired.
	}
	defer client.Close()
	_, err = i.pullState(ctx, client, pullTimeout)
	return err
}

// ConfirmState is like RefreshState, but fails unless it has learned everything that a write quorum of any group holds.
func (i *Issuer) ConfirmState(ctx context.Context) error {
	_, client, err := i.connect(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	round, err := i.pullState(ctx, client, confirmationTimeout)
	if err != nil {
		return err
	}
	if round.clusterMap.IsActivated() {
		err = round.requireCurrentState()
	} else { // A server that has lost its disk answers as before the activation, so any silent one may have a later map.
		err = round.requireMembers(round.clusterMap.GroupSize, exchangeResult.getError)
	}
	if err != nil {
		return fmt.Errorf("too few servers answered to show that this directory has the current map and value keys: %w", err)
	}
	return nil
}

// ConfirmRevocations sends the list again, and fails unless a write quorum of every group has it. A revoked host then reaches no quorum.
func (i *Issuer) ConfirmRevocations(ctx context.Context) error {
	_, client, err := i.connect(ctx)
	if err != nil {
		return err
	}
	defer client.Close()
	requireWriteQuorums := func(round exchangeRound) error {
		return round.requireMembers(round.clusterMap.Thresholds().WriteQuorum, exchangeResult.getError)
	}
	round, err := i.exchangeWithAll(ctx, client, true, requireWriteQuorums)
	if err != nil {
		return err
	}
	return requireWriteQuorums(round)
}

func (i *Issuer) pullState(ctx context.Context, client *coordinator.Coordinator, timeout time.Duration) (exchangeRound, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return i.exchangeWithAll(ctx, client, false, exchangeRound.requireCurrentState)
}

// isServerRevoked reports whether the server of result has no valid certificate. Anybody can present a revoked one, so
// that counts only if this directory knows no other. A stopped server may have one that this directory does not know.
func (i *Issuer) isServerRevoked(result exchangeResult) bool {
	if i.isRevokedPermanently(result.server) {
		return true
	}
	if !errors.Is(result.err, pki.ErrRevoked) {
		return false
	}
	certificates, err := i.findByIDs(result.server.ID)
	return err == nil && !slices.ContainsFunc(certificates, func(c Certificate) bool { return c.isUsable(time.Now()) })
}

// pushRevocations sends the list to all servers. The report omits the revoked ones, unless they
// alone could answer a client's request for the list, and then its read.
func (i *Issuer) pushRevocations(ctx context.Context, client *coordinator.Coordinator) (RevocationReport, error) {
	round, err := i.exchangeWithAll(ctx, client, true, func(round exchangeRound) error {
		for _, result := range round.results {
			if result.err != nil && !i.isServerRevoked(result) {
				return result.err
			}
		}
		return nil
	})
	if err != nil {
		return RevocationReport{}, err
	}
	report := RevocationReport{Version: i.store.Revocations().GetVersion(), Unconfirmed: []ServerFailure{}}
	round.rejectEmptyDirectories()
	requiredCount := round.clusterMap.GroupSize - round.clusterMap.Thresholds().Exclusion + 1
	if round.requireMembers(requiredCount, exchangeResult.getError) == nil {
		round.results = slices.DeleteFunc(round.results, i.isServerRevoked)
	}
	for _, result := range round.results {
		if result.err == nil {
			report.ConfirmedCount++
		} else {
			report.Unconfirmed = append(report.Unconfirmed, ServerFailure{ID: result.server.ID, Error: result.err.Error()})
		}
	}
	return report, nil
}

// exchangeWithAll installs the maps and lists of all servers, and sends them the local list if sendsList is true. It starts again when the map
// or the sent list changes, and ends once checkRound returns nil or every exchange has ended. Its error is a failure of this host.
func (i *Issuer) exchangeWithAll(ctx context.Context, client *coordinator.Coordinator, sendsList bool, checkRound func(exchangeRound) error) (exchangeRound, error) {
	if err := i.store.Reload(); err != nil {
		return exchangeRound{}, err
	}
	for {
		var offered *revocation.List
		if sendsList {
			offered = i.store.Revocations()
		}
		if offered != nil && !offered.IsSingleDocument() { // Only a single document has a delta.
			if _, err := i.store.PublishRevocations(nil, nil, i.authority.Key()); err != nil {
				return exchangeRound{}, err
			}
			continue
		}
		round, err := i.runRound(ctx, client, offered, checkRound)
		if err != nil || !i.isRoundOutdated(round, offered) {
			return round, err
		}
	}
}

func (i *Issuer) isRoundOutdated(round exchangeRound, offered *revocation.List) bool {
	return i.store.Map().ID() != round.clusterMap.ID() || offered != nil && !bytes.Equal(offered.Signed(), i.store.Revocations().Signed())
}

func (i *Issuer) runRound(ctx context.Context, client *coordinator.Coordinator, offered *revocation.List, checkRound func(exchangeRound) error) (exchangeRound, error) {
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	i.publisher.CacheList(cmp.Or(offered, i.store.Revocations()))
	round := exchangeRound{clusterMap: i.store.Map()}
	servers := remote.GetServers(round.clusterMap)
	finished := make(chan exchangeResult, len(servers))
	for _, server := range servers {
		round.results = append(round.results, exchangeResult{server: server, err: errNoReply, stateErr: errNoReply})
		exchanges.Go(func() { finished <- i.exchangeWithServer(ctx, client, server, round.clusterMap.ID(), offered) })
	}
	for range servers {
		result := <-finished
		round.results[slices.Index(servers, result.server)] = result
		if err := i.installResult(result); err != nil {
			return round, err
		}
		if i.isRoundOutdated(round, offered) || checkRound(round) == nil {
			break
		}
	}
	return round, nil
}

// exchangeWithServer fails unless the server's list has the entries of offered.
func (i *Issuer) exchangeWithServer(ctx context.Context, client *coordinator.Coordinator, server cluster.Server, mapID wire.MapID, offered *revocation.List) exchangeResult {
	call := func(request *wire.Request) (*wire.Reply, error) {
		request.Map = mapID // The store's map may change during the round.
		return callServer(ctx, client, server, request)
	}
	status, err := call(&wire.Request{Kind: wire.KindStatus})
	if err != nil {
		return exchangeResult{server: server, err: err, stateErr: err}
	}
	reply, revocations, err := i.publisher.ExchangeLists(ctx, call, server.Site, status.Control.RevocationVersion, offered)
	if reply == nil {
		return exchangeResult{server: server, err: err, stateErr: err}
	}
	result := exchangeResult{server: server, signedMap: reply.Control.SignedMap, revocations: revocations, err: err}
	if offered == nil && reply.Map.Epoch == mapID.Epoch && reply.Map != mapID { // A fork must not block a revocation.
		result.err = cluster.ErrFork
	}
	result.stateErr = result.err
	if report := status.Control.Server; result.err == nil && report.ActiveCount == 0 && report.RecordCount == 0 {
		result.stateErr = errEmptyServer
		result.hasEmptyDirectory = report.HasEmptyDirectory()
	}
	if missingCount := offered.CountMissing(result.revocations); result.err == nil && missingCount > 0 {
		result.err = fmt.Errorf("the server's list, version %d, lacks %d entries", result.revocations.GetVersion(), missingCount)
	}
	return result
}

// installResult leaves the local list as one signed document, because a host merges only a limited number of documents.
func (i *Issuer) installResult(result exchangeResult) error {
	if result.signedMap != nil {
		_, _ = i.store.InstallMap(result.signedMap) // A forged map must not block a revocation.
	}
	local := i.store.Revocations() // The coordinator may have merged the server's list already.
	if result.revocations == nil || local.Merge(result.revocations) == local && local.IsSingleDocument() && result.revocations.CountMissing(local) == 0 {
		return nil
	}
	if _, err := i.store.InstallRevocations(result.revocations.Signed()); err != nil {
		return err
	}
	_, err := i.store.PublishRevocations(result.revocations.Serials, result.revocations.Sites, i.authority.Key())
	return err
}
