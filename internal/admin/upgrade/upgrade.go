// Package upgrade switches a cluster from the write protocol of release 0.4.0 to ballots (docs/runbooks/upgrade.md).
package upgrade

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/admin/status"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/remote"
	"pickett.example/maskstore/internal/transport/tlsconn"
)

const (
	maxConcurrentDialCount = 64
	maxListedHostCount     = 10
)

// CheckCluster returns an error unless report shows a healthy cluster, all of whose servers and agents have ballots.
// Any other host would refuse the activating map and stay out of service.
func CheckCluster(ctx context.Context, credentials *pki.Credentials, store *cluster.Store, report *status.Report) error {
	// Only the old protocol can settle an undecided auxiliary register, which is one of the causes of this error.
	if err := report.Err(); err != nil {
		return err
	}
	if report.MembershipChanging {
		return errors.New(`a membership change is in progress; finish it with "maskstore cluster apply"`)
	}
	outdatedIDs, err := findOutdatedServers(ctx, credentials, store)
	if err != nil {
		return err
	}
	for _, agent := range report.RepairAgents {
		if !agent.Reachable {
			return fmt.Errorf("repair agent %s is unreachable: %s", agent.ID, agent.Detail)
		}
		if agent.Release == "" { // Earlier agents do not report their release.
			outdatedIDs = append(outdatedIDs, agent.ID)
		}
	}
	if len(outdatedIDs) > 0 {
		return fmt.Errorf("%s must first be upgraded to release 0.5.0 and restarted", formatHosts(outdatedIDs))
	}
	return nil
}

func formatHosts(ids []string) string {
	if len(ids) <= maxListedHostCount {
		return strings.Join(ids, ", ")
	}
	return fmt.Sprintf("%s and %d more hosts", strings.Join(ids[:maxListedHostCount], ", "), len(ids)-maxListedHostCount)
}

func findOutdatedServers(ctx context.Context, credentials *pki.Credentials, store *cluster.Store) (ids []string, err error) {
	servers := store.Map().Servers
	revisions := make([]wire.Revision, len(servers))
	var dialing errgroup.Group
	dialing.SetLimit(maxConcurrentDialCount)
	for index, server := range servers {
		dialing.Go(func() (err error) {
			config := credentials.NewClientTLSConfig(server.ID, pki.RoleServer, store.IsRevoked)
			revisions[index], err = fetchRevision(ctx, config, server)
			return err
		})
	}
	if err := dialing.Wait(); err != nil {
		return nil, err
	}
	for index, server := range servers {
		if revisions[index] < wire.BallotRevision {
			ids = append(ids, server.ID)
		}
	}
	return ids, nil
}

// fetchRevision returns the revision that a handshake selects. A release's name would not do, because a build may set any.
func fetchRevision(ctx context.Context, config *tls.Config, server cluster.Server) (wire.Revision, error) {
	dialer := tls.Dialer{Config: tlsconn.ConfigureTLS(config)}
	connection, err := dialer.DialContext(ctx, "tcp", server.Address)
	if err != nil {
		return 0, fmt.Errorf("server %s is unreachable: %w", server.ID, err)
	}
	defer connection.Close()
	revision, _ := wire.ParseProtocol(connection.(*tls.Conn).ConnectionState().NegotiatedProtocol)
	return revision, nil
}

// ActivateBallots returns once a write quorum of every group has a map with ballots, and reports whether
// this call has signed it. It may be interrupted and repeated at any time. The caller has run CheckCluster.
func ActivateBallots(env remote.Environment, signingKey ed25519.PrivateKey, now time.Time) (isNew bool, err error) {
	if !env.Store().Map().UsesBallots() {
		recovery.SetInitialFloors(env)
	}
	return publishOnce(env, signingKey, func(next *cluster.Map) error {
		if next.UsesBallots() {
			return errPublished
		}
		next.BallotEpoch = next.Epoch
		next.BallotTime = now.UTC().Truncate(time.Second)
		return nil
	})
}

// errPublished is what an edit of publishOnce returns if the latest map has its change.
var errPublished = errors.New("the map has the change already")

func publishOnce(env remote.Environment, signingKey ed25519.PrivateKey, edit func(*cluster.Map) error) (isNew bool, err error) {
	err = membership.NewPublisher(env, signingKey)(edit)
	if errors.Is(err, errPublished) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, membership.ConfirmMap(env)
}
