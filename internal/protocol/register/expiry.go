package register

import (
	"slices"

	"pickett.example/maskstore/internal/protocol/quorum"
)

// This file discards old replies. Within the fault model, what a correct member reports stays true for good.
// But if too many disks are lost, the administrator's recovery may drop even a committed version. An old claim
// would then pass a partial write as stable, and a write-back would put the lost version above newer writes.

// discardExpiredEvidence starts the read again if it could return or write back a version on replies that
// are older than quorum.EvidenceWindow. It keeps what no recovery makes false: the bound, and that
// a client wrote the values. So a slow transfer or a long series of pages is not repeated.
func (r *Read) discardExpiredEvidence() {
	isUsable := func(c *candidate) bool { return r.isReturnable(c) && r.isVerified(c) }
	if r.now-r.startedAt < quorum.EvidenceWindow || !slices.ContainsFunc(r.candidates, isUsable) {
		return
	}
	var verified []candidate
	for _, c := range r.candidates {
		if isUsable(c) {
			verified = append(verified, candidate{version: c.version, value: c.value, table: c.table, wasVouched: true})
		}
	}
	bound, mismatched := r.bound, r.mismatched
	r.clearProgress(r.now, r.group)
	r.bound, r.mismatched = bound, mismatched
	for _, c := range verified {
		*r.getCandidate(&c.version) = c
	}
}

// discardExpiredClaims lets a write's claims expire together with its acknowledgements.
func (s *Store) discardExpiredClaims() {
	if s.claimWindowNumber != s.windowNumber {
		s.claimWindowNumber = s.windowNumber
		clear(s.claims)
		s.target.formerClaimants = 0
	}
}
