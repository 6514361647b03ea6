package register

import "pickett.example/maskstore/internal/protocol/wire"

// A blind write's version is above the whole chain of conditional writes that follows its predecessor. So a failed
// one should be completed before an edit or never (docs/recovery.md, "Abandoned writes"). Either is linearizable.

// raiseBoundOfBase returns the highest vouched blind version that replaces no conditional write, or bound if that is higher.
// Until its first retry, a read with IsBase completes such a write even if x members exclude it.
// In an auxiliary register, it completes any vouched version.
func (r *Read) raiseBoundOfBase(bound wire.Version) wire.Version {
	if !r.options.IsBase || r.isRetried {
		return bound
	}
	for member := range r.reported.All {
		r.countVotes(&r.reports[member].first, &bound)
	}
	for _, c := range r.candidates {
		isProposal := c.version.Ballot != wire.Ballot{}
		if r.isVouched(c) && bound.Less(c.version) && !r.bound.Less(c.version) &&
			(isProposal || c.version.Sequence == 0 && !r.replacesEdit(c)) {
			bound = c.version
		}
	}
	return bound
}

// awaitsBaseReports reports whether a read with IsBase still lacks the pages of a write quorum,
// or with Audit those of any member.
func (r *Read) awaitsBaseReports() bool {
	return r.options.IsBase && (r.options.Audit || r.reported.Len() < r.thresholds.WriteQuorum) && !r.isCollectionFinished()
}

// awaitsExclusions reports whether c would replace a conditional write, and further pages may still exclude it.
// It waits for the pages of a write quorum, without which no write-back succeeds, and then for each member that has not failed,
// for up to half of the read's time. Meanwhile the read's retries find a write that is still in progress.
func (r *Read) awaitsExclusions(c *candidate) bool {
	if r.group.UsesBallots {
		return false
	}
	if c.version.Sequence > 0 || c.vouchers.Len() > r.thresholds.GroupSize-r.thresholds.Exclusion || !r.replacesEdit(c) {
		return false
	}
	for member, err := range r.lastErrors {
		if err == nil && !r.reported.Contains(member) && (r.group.Deadline == 0 || r.isPostponed(r.startedAt+(r.group.Deadline-r.startedAt)/2)) {
			return true
		}
	}
	return r.reported.Len() < r.thresholds.WriteQuorum
}

func (r *Read) replacesEdit(c *candidate) bool {
	return r.hasCorrectPage(func(p *page) bool { return p.committed.Sequence > 0 && isBelow(&p.committed, &c.version) })
}
