package simulation

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"time"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/auxiliary"
	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	// kindSettlement is a write by settle to a record that is in service.
	kindSettlement operationKind = "settlement"
	// relatedIDCount IDs begin with that of a record. No key has any of the others.
	relatedIDCount = 16
)

// drawCandidate returns the value of any candidate, or nil to delete the record.
func (s *simulation) drawCandidate(dispute recovery.Dispute) []byte {
	if dispute.HasChanged {
		return chooseLowest(dispute)
	}
	return drawElement(s.random, append(dispute.Candidates, recovery.StoredCandidate{})...).Value
}

var errRecordChanged = errors.New("the record has changed since the choice")

// chooseLowest returns the value of the vouched candidate, if there is one.
func chooseLowest(dispute recovery.Dispute) []byte {
	if len(dispute.Candidates) == 0 {
		return nil
	}
	return dispute.Candidates[len(dispute.Candidates)-1].Value
}

// startSettle settles ids with the value that choose returns.
func (s *simulation) startSettle(choose func(recovery.Dispute) []byte, ids ...wire.RecordID) *command {
	return s.startSettleWithKeys(choose, ids, nil)
}

// settleStart is the state of a record when a settle begins.
type settleStart struct {
	floor        wire.Version
	historyClock int64
	isInDoubt    bool
}

func (s *simulation) startSettleWithKeys(choose func(recovery.Dispute) []byte, ids, keyedIDs []wire.RecordID) *command {
	s.counts[CountRepeatedSettlements] += min(len(s.adminStore.Map().Recovery.ListSuspendedRecords()), 1)
	starts := map[wire.RecordID]settleStart{}
	for _, id := range slices.Concat(ids, keyedIDs) {
		owner := s.getOwner(id)
		owner.historyClock++
		starts[owner.id] = settleStart{owner.floor, owner.historyClock, s.isInDoubt(owner)}
	}
	return s.startCommand(func(admin *host) error {
		if err := admin.finishUpgrade(); err != nil {
			return err
		}
		return recovery.SettleIDs(admin, ids, recovery.SettleOptions{
			Publish:     membership.NewPublisher(admin, signingKey),
			KeyedIDs:    keyedIDs,
			NamesRecord: namesRecord,
			GetWallTime: func() time.Time { return startOfRun.Add(s.now + s.adminClockOffset) },
			Choose: func(dispute recovery.Dispute, version wire.Version) ([]byte, error) {
				r, chosen := s.getOwner(dispute.Record), choose(dispute)
				if dispute.IsForged {
					s.forgetLostWrites()
					return nil, nil
				}
				if r.id != dispute.Record {
					s.reportViolation(
						ViolationForgedRead,
						"settle by %s took %s for a record",
						admin.name,
						dispute.Record,
					)
				}
				if dispute.HasChanged && !bytes.Equal(chosen, chooseLowest(dispute)) {
					return nil, errRecordChanged
				}
				if version.IsZero() {
					return nil, nil
				}
				value := append(s.createValue(r, 0), chosen...)
				version.Digest = sha256.Sum256(value)
				s.tracef("%s settles %v with %v", admin.name, r, version)
				if floor := r.getSurvivor(starts[r.id].floor); !floor.ETag().Less(version) {
					s.reportViolation(
						ViolationLostWrite,
						"settle by %s got %v of %v, expected more than %v",
						admin.name,
						version,
						r,
						floor,
					)
				}
				start := starts[r.id]
				start.isInDoubt = start.isInDoubt || s.isInDoubt(r)
				r.addChoice(dispute, version, start)
				return value, nil
			},
			ReportVersion: func(id wire.RecordID, version wire.Version) {
				r := s.getRecord(id)
				if floor := r.getSurvivor(starts[id].floor); version.Less(floor) {
					s.reportViolation(
						ViolationStaleRead,
						"settle by %s reported %v of %v, expected at least %v",
						admin.name,
						version,
						r,
						floor,
					)
				}
				if r.floor.Less(version) {
					s.raiseFloor(r, version)
				}
			},
		})
	})
}

// namesRecord stands for the decryption. A liar can forge a value for any key, but can find no key for another ID.
func namesRecord(id wire.RecordID, version wire.Version, stored []byte) (bool, error) {
	isForgedForID := bytes.HasPrefix(stored, forgeWrite(id, version.Counter, nil).value)
	return id[len(id)-1] == 0 && (isForgedForID || len(stored) > 3 && stored[3] == id[0]), nil
}

// isInDoubt reports whether a vote on the record itself can fail: a correct member is
// not active for it, or has a version that is not committed.
func (s *simulation) isInDoubt(r *record) bool {
	return slices.ContainsFunc(s.getMembers(s.adminStore.Map(), r.id), func(member *server) bool {
		state, isReadable := member.readState(r.id, pki.RoleRepair)
		return !member.isByzantine && (!isReadable || state.state != wire.StateActive || len(state.pending) > 0)
	})
}

// addChoice adds the administrator's choice to the history. It is a blind write only if the record itself is in doubt.
// Otherwise it explains no lost write: it may replace only a version that settle has reported.
func (r *record) addChoice(dispute recovery.Dispute, choice wire.Version, start settleStart) {
	r.choices = append(r.choices, choice)
	if start.isInDoubt && !dispute.KeepsValue {
		r.beginAccess(kindWrite).version = choice
		return
	}
	if dispute.KeepsValue {
		vote := r.beginAccess(kindRead)
		vote.startedAt = start.historyClock
		r.endAccess(vote, dispute.Current)
	}
	a := r.beginAccess(kindSettlement)
	a.version, a.expected, a.floor = choice, dispute.Current, start.floor
	for _, candidate := range dispute.Candidates {
		a.candidates = append(a.candidates, candidate.Version)
	}
}

// isReplaceable reports whether the settlement a may replace current. Of two concurrent choices, either may win.
func (r *record) isReplaceable(current wire.Version, a *access) bool {
	return slices.Contains(a.candidates, current) || slices.Contains(r.choices, current) && a.floor.Less(current)
}

// getOwner is the checker's map from an ID to the record whose related IDs include it.
func (s *simulation) getOwner(id wire.RecordID) *record {
	id[len(id)-1] &^= relatedIDCount - 1
	return s.getRecord(id)
}

// checkStore requires that repair agents and the administrator's commands store only what
// a client wrote, what the administrator chose, or a fence, which the checker then knows as a write.
func (s *simulation) checkStore(c *call) {
	id, version := c.request.Record, c.request.Version
	if _, isWritten := s.getRecord(id).findValue(version); isWritten || c.host.role == pki.RoleClient {
		return
	}
	owner := s.getOwner(id)
	switch {
	case id == owner.id && slices.Contains(owner.choices, version):
		s.counts[CountSettled]++
		owner.writes = append(owner.writes, write{version, c.request.Value})
	case c.host.role == pki.RoleAdmin && owner.isFence(id, version.ETag()):
		s.counts[CountFences]++
		s.addGivenVersion(owner.getRegister(id), write{version, c.request.Value})
	default:
		s.reportViolation(
			ViolationForgedRead,
			"%s stored %v of %v, which no client wrote",
			c.host.name,
			version,
			s.getRecord(id),
		)
	}
}

// isFence reports whether version is one with which settle replaces the auxiliary register id.
func (r *record) isFence(id wire.RecordID, version wire.Version) bool {
	if related := auxiliary.ListRelatedIDs(r.id); !slices.Contains(related[:], id) {
		return false
	}
	fence, _ := auxiliary.NewFence(r.id, id, version.Counter)
	return version == fence
}

// scheduleUndecidedRegister has the liars list a forgery beside the first record, and then loses enough disks
// to leave it undecided. The administrator settles what status shows, while the clients go on.
func (r *run) scheduleUndecidedRegister() {
	id, faultAt := r.records[0].id, r.drawUniformDuration(3*time.Second)
	id[len(id)-1] = drawElement(r.random, 3, 4, 5, 6, byte(1+r.random.IntN(relatedIDCount-1)))
	forged := forgeWrite(id, drawElement[uint64](r.random, 1, 2, 100), nil)
	if r.drawBool(0.5) {
		forged.version.Sequence, forged.version.Ballot = 1, wire.Ballot{0: 1, 15: byte(1 + r.random.IntN(8))}
	}
	r.duration = 25 * time.Second
	r.adversary.behaviors = []byzantine.Behavior{byzantine.Honest}
	selectStrategy := r.adversary.selectStrategy
	r.adversary.selectStrategy = func(c *call) strategy {
		if c.host.role != pki.RoleClient && r.isFaulty {
			return useBehavior
		}
		return selectStrategy(c)
	}
	r.scheduleFault(faultAt, func() {
		forged.version = r.placeInSharedBallot(id, forged.version)
		for _, liar := range r.selectServers(func(s *server) bool { return s.isByzantine && s.isRunning() }) {
			liar.callDirectly(
				pki.RoleRepair,
				wire.Request{Kind: wire.KindStore, Record: id, Version: forged.version, Value: forged.value},
			)
			_ = liar.replica.Sync(r.now) // A liar whose disk fails has no forgery.
		}
		t := r.thresholds
		r.maxLostDiskCount = max(r.maxLostDiskCount, t.GroupSize-t.Faults-t.Exclusion)
		correct := slices.DeleteFunc(r.getMembers(r.initialMap, id), func(s *server) bool { return s.isByzantine })
		for _, server := range drawSample(r.random, correct, t.GroupSize-t.Faults-t.Exclusion) {
			r.wipeDisk(server)
		}
		r.crashAllServers()
	})
	for range 2 {
		r.scheduleFault(faultAt+6*time.Second+r.drawUniformDuration(10*time.Second), func() {
			if ids := r.listReportedIDs(); len(ids) > 0 {
				r.interruptSometimes(r.startSettle(r.drawCandidate, ids...))
			}
		})
	}
}

func (r *run) interruptSometimes(c *command) {
	if r.drawBool(0.3) {
		r.scheduleFault(2*time.Second+r.drawFaultDuration(), c.host.stop)
	}
}
