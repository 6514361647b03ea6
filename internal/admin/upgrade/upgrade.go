// Package upgrade switches a cluster from the write protocol of release 0.4.0 to ballots (docs/runbooks/upgrade.md).
package upgrade

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"time"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/admin/status"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/repair/remote"
)

// CheckCluster returns an error unless a write quorum of every group answers this release, which no server of 0.4.0 does.
// The other servers refuse the activating map, and stay out of service until they are upgraded.
func CheckCluster(clusterMap *cluster.Map, report *status.Report) error {
	if !clusterMap.IsActivated() {
		return cluster.ErrNotActivated
	}
	isReachable := make([]bool, len(report.Servers))
	var unreachableIDs []string
	for index, server := range report.Servers {
		isReachable[index] = server.State != status.StateUnreachable
		if !isReachable[index] {
			unreachableIDs = append(unreachableIDs, server.ID)
		}
	}
	for partition := range uint32(clusterMap.PartitionCount) {
		if clusterMap.CountMembers(partition, isReachable) < clusterMap.Thresholds().WriteQuorum {
			return fmt.Errorf("%s must first be upgraded and started", strings.Join(unreachableIDs, ", "))
		}
	}
	return nil
}

// ActivateBallots returns once a write quorum of every group has a map with ballots, and reports whether
// this call has signed it. It may be interrupted and repeated at any time. The caller has run CheckCluster.
func ActivateBallots(env remote.Environment, signingKey ed25519.PrivateKey, now time.Time) (isNew bool, err error) {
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
