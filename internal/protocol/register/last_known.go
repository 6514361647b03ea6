package register

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// LastKnown is the result of a downtime read (docs/downtime-read.md), which may be stale.
type LastKnown struct {
	// Version is the highest that b+1 members have committed. One of them is correct, so it was once the record's version.
	Version wire.Version
	Holders quorum.Set
	// ConfirmingCount members have no later value, and DisputingCount members report one.
	ConfirmingCount, DisputingCount int
	// IsCurrent means that x members confirm the version, so no later write had completed before their replies.
	IsCurrent bool
}

// FindLastKnown evaluates each member's reply to a Read without a cursor. A missing or refused one is nil.
// It returns false if b+1 members agree on no committed version.
func FindLastKnown(thresholds quorum.Thresholds, replies []*wire.Reply) (result LastKnown, isFound bool) {
	for _, candidate := range replies {
		if candidate == nil || isFound && !result.Version.Less(candidate.Committed) {
			continue
		}
		var holders quorum.Set
		for member, reply := range replies {
			if reply != nil && reply.Committed == candidate.Committed {
				holders.Add(member)
			}
		}
		if holders.Len() >= thresholds.Vouch {
			result, isFound = LastKnown{Version: candidate.Committed, Holders: holders}, true
		}
	}
	isLaterValue := func(version wire.Version) bool {
		return result.Version.Less(version) && version.ETag() != result.Version.ETag()
	}
	for _, reply := range replies {
		switch {
		case reply == nil:
		case reply.IsTruncated || isLaterValue(reply.Committed) || slices.ContainsFunc(reply.Versions, isLaterValue):
			result.DisputingCount++
		default:
			result.ConfirmingCount++
		}
	}
	result.IsCurrent = isFound && result.ConfirmingCount >= thresholds.Exclusion
	return result, isFound
}

// HasErasure reports whether any of the replies of FindLastKnown proves that the record is erased.
func HasErasure(verifier ErasureVerifier, record wire.RecordID, replies []*wire.Reply) bool {
	isErasure := func(version wire.Version) bool { return verifier.ProvesErasure(record, version) }
	return slices.ContainsFunc(replies, func(reply *wire.Reply) bool {
		return reply != nil && (isErasure(reply.Committed) || slices.ContainsFunc(reply.Versions, isErasure))
	})
}
