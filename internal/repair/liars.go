package repair

import (
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/quorum"
	"pickett.example/maskstore/internal/wire"
)

// findLiars returns the members whose claim of a committed version of record is provably false. Such a
// claim excludes nothing, so b forgers would otherwise leave as many records undecided as b silent members.
//
// A correct member commits a version only once a write quorum holds it or a higher one. So the claim is false
// if enough sources exclude all of those, in replies to requests that were sent after the claim arrived.
func (s *Session) findLiars(clusterMap *cluster.Map, record wire.RecordID) (liars quorum.Set) {
	rule := sourceRule{Thresholds: clusterMap.Thresholds(), allowsRecovering: true}
	claims := s.readMembers(clusterMap, record, wire.ValueNone)
	replies := s.readMembers(clusterMap, record, wire.ValueNone)
	for member, claim := range claims {
		if claim != nil && areAllExcluded(claim.Committed, replies, rule) {
			liars.Add(member)
		}
	}
	if liars.Len() > rule.Faults {
		return 0 // The fault budget is exceeded, so the exclusions prove nothing.
	}
	return liars
}

// areAllExcluded reports whether enough sources exclude each version from lowest up.
// The sources that exclude lowest also exclude every higher version that nobody lists.
func areAllExcluded(lowest wire.Version, replies []*wire.Reply, rule sourceRule) bool {
	isExcluded := func(version wire.Version) bool {
		var sources tally
		for _, reply := range replies {
			if reply != nil && !holdsVersion(reply.Committed, reply.Versions, version) {
				sources.add(reply.State, true)
			}
		}
		return rule.isEnough(sources)
	}
	for _, reply := range replies {
		if reply == nil {
			continue
		}
		for _, version := range append([]wire.Version{reply.Committed}, reply.Versions...) {
			if lowest.Less(version) && !isExcluded(version) {
				return false
			}
		}
	}
	return isExcluded(lowest)
}
