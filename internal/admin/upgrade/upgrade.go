// Package upgrade switches on the protocol rules of this release in a cluster that an earlier one has created
// (docs/runbooks/upgrade.md).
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

// CheckCluster returns an error if a server or agent answers with an earlier release, or if a group lacks a write
// quorum that answers. A silent host of an earlier release refuses the new map, and is out of service until its upgrade.
func CheckCluster(clusterMap *cluster.Map, report *status.Report) error {
	if !clusterMap.IsActivated() {
		return cluster.ErrNotActivated
	}
	isReachable := make([]bool, len(report.Servers))
	var unreachableIDs, outdatedIDs []string
	for index, server := range report.Servers {
		isReachable[index] = server.State != status.StateUnreachable
		if !isReachable[index] {
			unreachableIDs = append(unreachableIDs, server.ID)
		} else if isOutdated(server.Release) {
			outdatedIDs = append(outdatedIDs, server.ID)
		}
	}
	for _, agent := range report.RepairAgents {
		if agent.Reachable && isOutdated(agent.Release) {
			outdatedIDs = append(outdatedIDs, agent.ID)
		}
	}
	if len(outdatedIDs) > 0 {
		return fmt.Errorf("%s must first be upgraded to release 0.8.0 or stopped", strings.Join(outdatedIDs, ", "))
	}
	for partition := range uint32(clusterMap.PartitionCount) {
		if clusterMap.CountMembers(partition, isReachable) < clusterMap.Thresholds().WriteQuorum {
			return fmt.Errorf("%s must first be upgraded and started", strings.Join(unreachableIDs, ", "))
		}
	}
	return nil
}

// isOutdated reports whether release precedes 0.8.0. A text that names no release counts as outdated.
func isOutdated(release string) bool {
	var major, minor int
	_, err := fmt.Sscanf(strings.TrimPrefix(release, "v"), "%d.%d", &major, &minor)
	return err != nil || major == 0 && minor < 8
}

// Finish returns once a write quorum of every group has a map with the rules of this release, and reports whether
// this call has signed it. It may be interrupted and repeated at any time. The caller has run CheckCluster.
func Finish(env remote.Environment, signingKey ed25519.PrivateKey, now time.Time) (isNew bool, err error) {
	return PublishOnce(env, signingKey, (*cluster.Map).RequiresRelease8, func(next *cluster.Map) {
		if !next.UsesBallots() {
			next.BallotEpoch = next.Epoch
			next.BallotTime = now.UTC().Truncate(time.Second)
		}
		if next.HasFrozenLogs() {
			next.RegisterDeletionEpoch = next.Epoch
		}
		next.Release8Epoch = next.Epoch
	})
}

var errPublished = errors.New("the map has the change already")

// PublishOnce publishes the successor that edit makes of the latest map, unless hasChange holds for that map.
func PublishOnce(
	env remote.Environment, signingKey ed25519.PrivateKey, hasChange func(*cluster.Map) bool, edit func(*cluster.Map),
) (isNew bool, err error) {
	err = membership.NewPublisher(env, signingKey)(func(next *cluster.Map) error {
		if hasChange(next) {
			return errPublished
		}
		edit(next)
		return nil
	})
	if errors.Is(err, errPublished) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, membership.ConfirmMap(env)
}
