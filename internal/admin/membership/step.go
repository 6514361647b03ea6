package membership

import (
	"crypto/ed25519"
	"slices"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/repair/scan"
)

// draftKey signs the maps that only serve to compute placements. No host accepts its signature.
var draftKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

// failedDepartures are departing servers that block the write-backs that new members need.
type failedDepartures struct {
	unwritable []cluster.Server // with a full or failed disk
	silent     []cluster.Server
}

// planStep returns a draft of the next map that changes groups, or nil if current has the membership of target.
// Each group replaces one member with a member of its final group, so no copy moves twice.
func planStep(current *cluster.Map, target []cluster.Server, revocations *revocation.List, failed failedDepartures) (*cluster.Map, error) {
	if hasTarget(current, target) {
		return nil, nil
	}
	previous := updateAddresses(current.Membership(), target)
	last, err := cluster.SignMap(current.NewSuccessorWith(cluster.Membership{Servers: target}, previous), draftKey)
	if err != nil || last.CheckChange() == nil {
		return last, err
	}
	next := previous.StepToward(target, orderUrgentDepartures(current, target, revocations, failed)...)
	draft, err := cluster.SignMap(current.NewSuccessorWith(next, previous), draftKey)
	if err == nil {
		err = draft.CheckChange()
	}
	if err != nil {
		return nil, err
	}
	return draft, nil
}

// hasTarget reports whether the groups of current are the placement of target.
func hasTarget(current *cluster.Map, target []cluster.Server) bool {
	hasSameIDs := len(current.Servers) == len(target) && len(subtractServers(target, current.Servers)) == 0
	return hasSameIDs && current.Transition.IsZero() && len(findDomainChanges(current, target)) == 0
}

// orderUrgentDepartures returns the departing members that leave their groups before any other member moves.
// Those that may hold no usable data come first, and among them those that have also failed.
func orderUrgentDepartures(current *cluster.Map, target []cluster.Server, revocations *revocation.List, failed failedDepartures) [][]cluster.Server {
	var failedWithoutData, withoutData, failedWithData []cluster.Server
	failedByID := indexByID(slices.Concat(failed.unwritable, failed.silent))
	for _, server := range listDepartingMembers(current, target) {
		_, hasFailed := failedByID[server.ID]
		switch lacksData := mayLackUsableData(current, server, revocations); {
		case lacksData && hasFailed:
			failedWithoutData = append(failedWithoutData, server)
		case lacksData:
			withoutData = append(withoutData, server)
		case hasFailed:
			failedWithData = append(failedWithData, server)
		}
	}
	return [][]cluster.Server{failedWithoutData, withoutData, failedWithData}
}

// listDepartingMembers returns the servers that target lacks, and that are still in a group of current.
func listDepartingMembers(current *cluster.Map, target []cluster.Server) []cluster.Server {
	return slices.DeleteFunc(subtractServers(current.Servers, target), func(server cluster.Server) bool {
		return len(current.GetPartitionsOf(server.ID)) == 0
	})
}

// mayLackUsableData reports whether the server's site is revoked, or the server is stopped or joins groups in the current epoch.
func mayLackUsableData(current *cluster.Map, server cluster.Server, revocations *revocation.List) bool {
	isRevoked := isSiteRevoked(revocations, server.Site) || revocations.IsStopped(server.ID, server.Site)
	return isRevoked || len(scan.GetJoinedPartitions(current, server.ID)) > 0
}
