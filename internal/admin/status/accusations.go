package status

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/detection"
)

// findAccusedServers returns the servers that clients have caught lying. A server can invent the accusations
// that it relays, so each count is the highest that more than faults sites confirm.
func findAccusedServers(servers []Server, faults int) (suspects []detection.Suspect) {
	relayed := map[string]map[string]wire.ForgeryCounts{} // by accused server and relaying site
	for _, relay := range servers {
		for _, accusation := range relay.accusations {
			if relayed[accusation.ServerID] == nil {
				relayed[accusation.ServerID] = map[string]wire.ForgeryCounts{}
			}
			counts := relayed[accusation.ServerID][relay.Site]
			for kind := range counts {
				counts[kind] = max(counts[kind], accusation.Counts[kind])
			}
			relayed[accusation.ServerID][relay.Site] = counts
		}
	}
	for _, accused := range servers {
		if counts := getConfirmedCounts(relayed[accused.ID], faults); counts != (wire.ForgeryCounts{}) {
			suspects = append(suspects, detection.Suspect{
				ID: accused.ID, Site: accused.Site, DigestMismatches: counts[wire.ForgeryDigestMismatch],
				FalseCommits: counts[wire.ForgeryFalseCommit], MalformedReplies: counts[wire.ForgeryMalformedReply],
			})
		}
	}
	return suspects
}

func getConfirmedCounts(bySite map[string]wire.ForgeryCounts, faults int) (confirmed wire.ForgeryCounts) {
	if len(bySite) <= faults {
		return confirmed
	}
	for kind := range confirmed {
		var ascending []uint64
		for _, counts := range bySite {
			ascending = append(ascending, counts[kind])
		}
		slices.Sort(ascending)
		confirmed[kind] = ascending[len(ascending)-1-faults]
	}
	return confirmed
}
