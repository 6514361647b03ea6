package simulation

import (
	"cmp"
	"slices"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file checks the calls that end after a recovery, on replies from before the loss. No host can tell
// a clock that stops before its last step from one that stops after it, so such a call takes effect before the loss.

// stabilitySample holds the versions that were stable, or at a write quorum, at one instant.
type stabilitySample struct {
	at           time.Duration
	versions     map[*record][]wire.Version
	stoppedTimes map[*host]time.Duration
}

// sampleStability precedes each loss of a disk and each stop of a clock.
func (s *simulation) sampleStability() {
	sample := stabilitySample{s.now, map[*record][]wire.Version{}, map[*host]time.Duration{}}
	for _, h := range s.hosts {
		sample.stoppedTimes[h] = h.getStoppedTime()
	}
	for _, r := range s.listRegisters() {
		sample.versions[r] = s.listStableVersions(r)
	}
	s.stabilitySamples = append(s.stabilitySamples, sample)
}

// listStableVersions counts a liar toward every write quorum. A member that held a version at the previous
// sample counts until it answers clients without it, because its acknowledgement is valid until its catch-up.
func (s *simulation) listStableVersions(r *record) (versions []wire.Version) {
	holders := map[wire.Version]serverSet{}
	for _, member := range s.getMembers(s.adminStore.Map(), r.id) {
		state, isMember := member.readState(r.id, pki.RoleRepair)
		for _, w := range r.writes {
			awaitsCatchUp := r.sampledHolders[w.version].Contains(member.index) && (!isMember || state.state != wire.StateActive)
			if member.isByzantine || isMember && !state.excludes(w.version) || awaitsCatchUp {
				holders[w.version] |= getServerSet(member)
			}
		}
	}
	r.sampledHolders = holders
	for _, w := range r.writes {
		if holders[w.version].Len() >= s.thresholds.WriteQuorum || !r.stable.Less(w.version) {
			versions = append(versions, w.version)
		}
	}
	return versions
}

// expireSampledCopies follows an Activate, because the server may restart before the next sample.
func (s *server) expireSampledCopies() {
	for _, r := range s.sim.listRegisters() {
		state, isMember := s.readState(r.id, pki.RoleRepair)
		for version := range r.sampledHolders {
			if isMember && state.state == wire.StateActive && state.excludes(version) {
				r.sampledHolders[version] &^= getServerSet(s)
			}
		}
	}
}

// addLateLoss reports whether h takes a lost version for stable on replies from epoch, before the recovery, and is right to.
// The version must have been stable after startedAt and before its loss. Since then the clock of h must have stood still,
// and run for less than the evidence window. The history must then have the version before its loss.
func (s *simulation) addLateLoss(r *record, version wire.Version, h *host, epoch uint64, startedAt time.Duration) bool {
	lost := cmp.Or(r.losses[version], r.unseenLosses[version])
	isEvidence := func(sample stabilitySample) bool {
		earlierStoppedTime, hasExisted := sample.stoppedTimes[h]
		stoppedTime := h.getStoppedTime() - earlierStoppedTime
		clockTime := (s.now - sample.at - stoppedTime) * h.clockRate / nominalClockRate
		return hasExisted && startedAt <= sample.at && sample.at <= lost.at && slices.Contains(sample.versions[r], version) &&
			stoppedTime > 0 && clockTime < quorum.EvidenceWindow
	}
	if lost == nil || epoch >= s.adminStore.Map().Recovery.RecoveredEpoch ||
		!slices.ContainsFunc(s.stabilitySamples, isEvidence) || isHeld(s.listSurvivingStates(r), version) {
		return false
	}
	r.losses[version] = lost
	return true
}

func isHeld(states []recordState, version wire.Version) bool {
	return slices.ContainsFunc(states, func(state recordState) bool {
		return state.committed == version || slices.Contains(state.pending, version)
	})
}
