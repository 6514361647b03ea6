package simulation

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file is the checker's knowledge of the writes that a recovery may lose. Every check applies to their records too.

// loss is a write that no correct server held when a recovery ran.
type loss struct {
	survivor     wire.Version // the highest version that a correct server had still committed
	at           time.Duration
	historyClock int64
	writeCount   int // of the record until then
}

// precedes reports whether there was a loss, before a ended.
func (l *loss) precedes(a *access) bool {
	return l != nil && a.endsAfter(l.historyClock)
}

func (a *access) endsAfter(historyClock int64) bool {
	return a.endedAt == 0 || a.endedAt > historyClock
}

// forgetLostWrites stops the checker from requiring a version that no correct server of its group holds any more.
// Every other version must survive a recovery.
func (s *simulation) forgetLostWrites() {
	for _, r := range s.listRegisters() {
		states := s.listSurvivingStates(r)
		for _, w := range r.writes {
			if !slices.ContainsFunc(states, func(state recordState) bool { return !state.excludes(w.version) }) {
				s.addLoss(r, w.version, states)
			}
		}
		r.floor, r.stable = r.getSurvivor(r.floor), r.getSurvivor(r.stable)
	}
}

func (s *simulation) addLoss(r *record, version wire.Version, states []recordState) {
	if r.losses == nil {
		r.losses, r.unseenLosses = map[wire.Version]*loss{}, map[wire.Version]*loss{}
	}
	if !slices.Contains(r.unheldVersions, version) {
		r.unheldVersions = append(r.unheldVersions, version)
	}
	lost := &loss{at: s.now, historyClock: r.historyClock, writeCount: len(r.writes)}
	for _, state := range states {
		lost.survivor = slices.MaxFunc([]wire.Version{lost.survivor, state.committed}, wire.Version.Compare)
	}
	switch {
	case r.losses[version] != nil:
	case r.stable.Less(version) && !slices.Contains(r.formerFloors, version): // No operation has seen it, and it may still complete.
		r.unseenLosses[version] = cmp.Or(r.unseenLosses[version], lost)
	default:
		s.counts[CountLostWrites]++
		s.tracef("no correct server holds %v of %v", version, r)
		r.losses[version] = lost
	}
}

// getSurvivor returns version or, if that is lost, the highest version that a correct server had still committed.
func (r *record) getSurvivor(version wire.Version) wire.Version {
	if lost := r.losses[version]; lost != nil {
		return r.getSurvivor(lost.survivor)
	}
	return version
}

// listFallbacks returns the versions to which a recovery may have moved the record from current, before a ended.
func (r *record) listFallbacks(current wire.Version, a *access) (fallbacks []wire.Version) {
	if !r.losses[current].precedes(a) {
		return nil
	}
	survivor := r.getSurvivor(current)
	for _, w := range r.writes[:r.losses[current].writeCount] {
		if survivor.Less(w.version) && w.version.Less(current) {
			fallbacks = append(fallbacks, w.version)
		}
	}
	return append(fallbacks, survivor)
}

// isStoppedByGeneration reports whether err is that of a call that began before the record's latest generation.
func (c *conditionalCall) isStoppedByGeneration(err error) bool {
	generation := c.host.store.Map().Recovery.GetGeneration(c.record.id)
	isStopped := errors.Is(err, register.ErrGenerationChanged) && c.firstEpoch != 0 && c.firstEpoch < generation
	if isStopped && generation == c.host.store.Map().Recovery.RecoveredEpoch {
		c.host.sim.counts[CountOutlastedRecoveries]++
	} else if isStopped {
		c.host.sim.counts[CountOutlastedSettlements]++
	}
	return isStopped
}

// listSurvivingStates returns the readable versions of the correct members, including the former ones of an unfinished change.
func (s *simulation) listSurvivingStates(r *record) (states []recordState) {
	latest := s.adminStore.Map()
	partition, servers := latest.GetPartition(r.id), s.getMembers(latest, r.id)
	for _, former := range latest.ListFormerMemberships() {
		for _, index := range former.GetPreviousGroup(partition) {
			if server := s.serversByID[former.PreviousServers[index].ID]; !slices.Contains(servers, server) {
				servers = append(servers, server)
			}
		}
	}
	for _, server := range servers {
		if server.isByzantine || !server.isRunning() || s.ignoredServers.Contains(server.index) || server.hasOldDisk && server.hasMissedRecovery() {
			continue
		}
		for _, w := range r.writes { // A server discards a corrupt value when it reads it.
			server.callDirectly(pki.RoleRepair, wire.Request{Kind: wire.KindFetch, Record: r.id, Versions: []wire.Version{w.version}, ValueChoice: wire.ValueHighest})
		}
		list := wire.Request{Kind: wire.KindList, Record: r.id, Control: &wire.ControlRequest{Partitions: []uint32{partition}, Limit: 1}}
		if page := server.callDirectly(pki.RoleRepair, list).Control; page != nil && len(page.Entries) > 0 && page.Entries[0].Record == r.id {
			states = append(states, recordState{committed: page.Entries[0].Committed, pending: page.Entries[0].Pending})
		}
	}
	return states
}
