package register

import (
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// Observations say how each member's replies compare with a read's result.
// Only Mismatched proves misbehavior; a correct member can be in any other set.
type Observations struct {
	Reported   quorum.Set // answered the Read
	Mismatched quorum.Set // sent a value that does not hash to the digest of its version, or is larger than requested
	Late       quorum.Set // had a request outstanding when the hedge delay passed
	Refusing   quorum.Set // refused or failed the last request
	Lagging    quorum.Set // reported only versions below the result
	// Dissenting members did not help a one-round decision: they had not committed the result,
	// had a pending version, or they did not supply the value that they were asked for.
	Dissenting quorum.Set
	// Unconfirmed members claimed a committed version above the result, with at most b such
	// claims in all. The claim is false if a read that starts later returns a lower version.
	// An incomplete member is exempt, because its copy may be older than a recovery.
	Unconfirmed quorum.Set
	// IsContended means that a correct member had a pending version, or that correct members disagreed.
	IsContended bool
	// IsHot means that a correct member has set wire.Reply.IsHot.
	IsHot bool
}

// Observations returns the observations of a read that IsDone.
func (r *Read) Observations() Observations {
	observations := Observations{Reported: r.reported, Mismatched: r.mismatched, Dissenting: r.mismatched | r.omittedAnyValue, Late: r.late}
	observations.IsHot = r.isHot()
	if len(r.result.Value) <= wire.MaxSmallValueBytes && !observations.IsHot {
		observations.Dissenting |= r.omittedSmallValue
	}
	for member, err := range r.lastErrors {
		if err != nil {
			observations.Refusing.Add(member)
		}
	}
	for member := range r.reported.All {
		first := &r.reports[member].first
		if len(first.pending) > 0 || first.committed != r.result.Version {
			observations.Dissenting.Add(member)
		}
		if isBelow(first.getHighest(), &r.result.Version) {
			observations.Lagging.Add(member)
		}
		if claim := &r.claims[member]; isBelow(&r.result.Version, claim) && r.countClaimsAtOrAbove(claim) < r.thresholds.Vouch {
			observations.Unconfirmed.Add(member)
		}
	}
	observations.IsContended = observations.Dissenting.Len() > r.thresholds.Faults
	return observations
}

func (r *Read) countClaimsAtOrAbove(version *wire.Version) (count int) {
	for member := range r.claims {
		if !isBelow(&r.claims[member], version) {
			count++
		}
	}
	return count
}

// GetClaim returns the highest committed version that member reported.
func (r *Read) GetClaim(member int) wire.Version { return r.claims[member] }
