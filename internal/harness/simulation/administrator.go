package simulation

import (
	"errors"
	"slices"
	"time"

	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair"
)

// This file and settle.go run the production recover and settle commands. The simulated administrator sees
// only their output, and so cannot tell a forgery from a client's value, or a liar from a correct server.

// maxRecoveryAttemptCount allows for two failures of each liar, and for one refusal.
const maxRecoveryAttemptCount = 10

// startOfRun is the wall time at which every run begins, on the administrator's clock.
var startOfRun = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// command is one run of settle or recover.
type command struct {
	host   *host
	isDone bool
	err    error
}

func (s *simulation) startCommand(run func(admin *host) error) *command {
	c := &command{host: s.addHost(pki.RoleAdmin, s.adminStore.CloneInMemory())}
	c.host.Go(func() {
		c.err = run(c.host)
		c.isDone = true
		s.tracef("%s ends: %v", c.host.name, c.err)
	})
	return c
}

func newRecoverOptions(pageSize int) repair.RecoverOptions {
	return repair.RecoverOptions{PageSize: pageSize, ReportRecord: func(repair.RecoveredRecord) error { return nil }}
}

// startRecover repeats recover until it succeeds, and follows the advice in its errors: it gives
// up a server that has failed twice, and accepts missing records.
func (s *simulation) startRecover(pageSize int) *command {
	options := newRecoverOptions(pageSize)
	return s.startCommand(func(admin *host) (err error) {
		var failedIDs []string
		for range maxRecoveryAttemptCount {
			s.forgetLostWrites()
			var summary repair.RecoverySummary
			if summary, err = repair.Recover(admin, options); err == nil || admin.err != nil {
				break
			}
			s.tracef("%s repeats recover: %v", admin.name, err)
			for _, id := range summary.FailedIDs {
				if slices.Contains(failedIDs, id) {
					options.IgnoredIDs = append(options.IgnoredIDs, id)
				}
			}
			failedIDs = append(failedIDs, summary.FailedIDs...)
			options.AllowsMissingRecords = options.AllowsMissingRecords || errors.Is(err, repair.ErrTooFewSurvivors)
		}
		return err
	})
}

// forgetLostWrites stops the checker from requiring a version that no correct server of its group holds any more.
// Every other version must survive a recovery.
func (s *simulation) forgetLostWrites() {
	for _, r := range s.listRegisters() {
		var survivor wire.Version
		states := s.listSurvivingStates(r)
		for _, state := range states {
			survivor = slices.MaxFunc([]wire.Version{survivor, state.committed}, wire.Version.Compare)
		}
		for _, w := range r.writes {
			if !r.stable.Less(w.version) && !slices.ContainsFunc(states, func(state recordState) bool { return !state.excludes(w.version) }) {
				s.counts[CountLostWrites]++
				s.tracef("no correct server holds %v of %v", w.version, r)
				if r.survivors == nil {
					r.survivors = map[wire.Version]wire.Version{}
				}
				r.survivors[w.version], s.getOwner(r.id).hasLostWrite = survivor, true
			}
		}
		r.floor, r.stable = r.getSurvivor(r.floor), r.getSurvivor(r.stable)
	}
}

// getSurvivor returns version or, if that is lost, the highest version that a correct server had still committed.
func (r *record) getSurvivor(version wire.Version) wire.Version {
	if survivor, isLost := r.survivors[version]; isLost {
		return survivor
	}
	return version
}

// listSurvivingStates returns the readable versions of the correct members, the departing one included.
func (s *simulation) listSurvivingStates(r *record) (states []recordState) {
	latest := s.adminStore.Map()
	partition, servers := latest.GetPartition(r.id), s.getMembers(latest, r.id)
	if _, leavingIDs := latest.GetChange(partition); len(leavingIDs) > 0 {
		servers = append(servers, s.serversByID[leavingIDs[0]])
	}
	for _, server := range servers {
		if server.isByzantine || !server.isRunning() {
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

// runNeedlessCommand runs settle or recover in the middle of other faults, without options. Neither may
// lose a write then, because a correct server still holds each.
func (r *run) runNeedlessCommand() {
	if r.maxLostDiskCount > r.thresholds.GroupSize-r.thresholds.WriteQuorum {
		return
	}
	var c *command
	if r.drawBool(0.5) {
		// A liar can make status show any ID.
		id := drawElement(r.random, r.records...).id
		id[len(id)-1] = drawElement(r.random, 0, byte(r.random.IntN(relatedIDCount)))
		c = r.startSettle(r.drawCandidate, id)
	} else {
		c = r.startCommand(func(admin *host) error {
			_, err := repair.Recover(admin, newRecoverOptions(r.agentOptions.PageSize))
			return err
		})
	}
	r.interruptSometimes(c)
}
