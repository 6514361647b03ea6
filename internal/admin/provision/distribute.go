package provision

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/coordinator"
	"pickett.example/maskstore/internal/protocol/wire"
)

// pullTimeout bounds how long silent servers delay a revocation.
const pullTimeout = 2 * time.Second

// exchangeResult is one server's durable revocation list, and its map if that is newer.
type exchangeResult struct {
	serverID    string
	revocations *cluster.Revocations
	signedMap   []byte
	err         error
}

// pullRevocations extends the local list by every entry that a reachable server has. After the admin
// directory was restored from a backup, the two may differ even under one version.
func (i *Issuer) pullRevocations(ctx context.Context, client *coordinator.Coordinator) error {
	timeout := pullTimeout
	if deadline, ok := ctx.Deadline(); ok {
		timeout = min(timeout, time.Until(deadline)/4)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	lists := []*cluster.Revocations{i.store.Revocations()}
	for _, result := range i.exchangeWithAll(ctx, client, nil) {
		if result.signedMap != nil {
			_, _ = i.store.InstallMap(result.signedMap) // A forged map must not block a revocation.
		}
		if result.revocations != nil {
			lists = append(lists, result.revocations)
		}
	}
	for _, list := range lists[1:] {
		if _, err := i.store.InstallRevocations(list.Signed()); err != nil {
			return err
		}
	}
	for _, list := range lists {
		current := i.store.Revocations()
		serials, sites := list.Subtract(current)
		isForked := list.GetVersion() == current.GetVersion() && !bytes.Equal(list.Signed(), current.Signed())
		if len(serials)+len(sites) > 0 || isForked {
			if _, err := i.store.PublishRevocations(serials, sites, i.authority.Key()); err != nil {
				return err
			}
		}
	}
	return nil
}

// pushRevocations sends the list to all servers. A server confirms it by its contents, not its version.
func (i *Issuer) pushRevocations(ctx context.Context, client *coordinator.Coordinator) RevocationReport {
	current := i.store.Revocations()
	report := RevocationReport{Version: current.GetVersion(), Unconfirmed: []ServerFailure{}}
	for _, result := range i.exchangeWithAll(ctx, client, current.Signed()) {
		if serials, sites := current.Subtract(result.revocations); result.err == nil && len(serials)+len(sites) > 0 {
			result.err = fmt.Errorf("the server's list, version %d, lacks %d entries", result.revocations.GetVersion(), len(serials)+len(sites))
		}
		if result.err == nil {
			report.ConfirmedCount++
		} else {
			report.Unconfirmed = append(report.Unconfirmed, ServerFailure{ID: result.serverID, Error: result.err.Error()})
		}
	}
	return report
}

// exchangeWithAll offers signedRevocations, which may be nil, to all trusted servers at once.
func (i *Issuer) exchangeWithAll(ctx context.Context, client *coordinator.Coordinator, signedRevocations []byte) []exchangeResult {
	servers := i.listTrustedServers()
	results := make([]exchangeResult, len(servers))
	var exchanges sync.WaitGroup
	for index, server := range servers {
		exchanges.Go(func() {
			// RevocationVersion is 0, so the reply carries the server's list.
			control := &wire.ControlRequest{SignedRevocations: signedRevocations}
			reply, err := callServer(ctx, client, server, &wire.Request{Kind: wire.KindExchange, Map: client.Map().ID(), Control: control})
			result := exchangeResult{serverID: server.ID, err: err}
			if err == nil {
				result.signedMap = reply.Control.SignedMap
				if signed := reply.Control.SignedRevocations; len(signed) > 0 {
					result.revocations, result.err = cluster.ParseRevocations(signed, i.store.PublicKey())
				}
			}
			results[index] = result
		})
	}
	exchanges.Wait()
	return results
}

// listTrustedServers returns the current and the previous servers, except those whose certificates are all revoked.
func (i *Issuer) listTrustedServers() []cluster.Server {
	m := i.store.Map()
	servers := slices.Clone(m.Servers)
	for _, server := range m.PreviousServers {
		if _, ok := m.FindServer(server.ID); !ok {
			servers = append(servers, server)
		}
	}
	// If the certificates cannot be listed, every server is tried.
	issued, _ := i.ListCertificates()
	hasValidCertificate := map[string]bool{}
	for _, certificate := range issued {
		hasValidCertificate[certificate.ID] = hasValidCertificate[certificate.ID] || !certificate.IsRevoked
	}
	return slices.DeleteFunc(servers, func(server cluster.Server) bool {
		isValid, isKnown := hasValidCertificate[server.ID]
		return isKnown && !isValid
	})
}
