package simulation

import (
	"time"

	"pickett.example/maskstore/internal/admin/upgrade"
	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/auxiliary"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/repair/task"
)

// Ballots selects when the cluster of a run activates ballots.
type Ballots string

// The empty value is BallotsBySeed.
const (
	BallotsFromStart Ballots = "from-start"
	// BallotsDuringFaults starts with the map and the data of release 0.4.0.
	BallotsDuringFaults Ballots = "during-faults"
	// BallotsBySeed is BallotsDuringFaults in one of activationSeedInterval seeds, and otherwise BallotsFromStart.
	BallotsBySeed Ballots = "by-seed"
)

// BallotModes lists every value of Ballots.
var BallotModes = []Ballots{BallotsFromStart, BallotsDuringFaults, BallotsBySeed}

// activationSeedInterval shares no factor with the other intervals of seeds.
const activationSeedInterval = 7

// CountBallotActivations counts the seeds in which the administrator has signed the activating map during the faults.
const CountBallotActivations = "ballots: activations during faults"

// CountRegisterDeletions counts those of them in which the administrator has also deleted the auxiliary registers.
const CountRegisterDeletions = "ballots: deletions of the registers during faults"

func (b Ballots) resolveForSeed(seed uint64) Ballots {
	switch {
	case b != "" && b != BallotsBySeed:
		return b
	case seed%activationSeedInterval == 0:
		return BallotsDuringFaults
	}
	return BallotsFromStart
}

// scheduleActivation activates ballots at a random moment, and in half of the seeds later finishes the upgrade,
// which deletes the auxiliary registers. It skips the command's check of the servers.
func (r *run) scheduleActivation() {
	r.schedule(r.drawUniformDuration(r.duration*3/4), func() {
		r.startCommand((*host).finishUpgrade)
		if r.drawBool(0.5) {
			r.scheduleFault(r.drawDuration(time.Millisecond, r.duration/2), r.deleteRegisters)
		}
	})
}

// finishUpgrade also precedes each command that needs ballots, as that command's error would advise.
func (h *host) finishUpgrade() error {
	if h.store.Map().UsesBallots() {
		return nil
	}
	isNew, err := h.publishBallotActivation()
	if isNew {
		h.sim.counts[CountBallotActivations]++
	}
	return err
}

// publishBallotActivation signs the map that releases 0.5.0 to 0.7.0 did: it keeps the auxiliary registers,
// and lacks the rules of release 0.8.0.
func (h *host) publishBallotActivation() (isNew bool, err error) {
	return upgrade.PublishOnce(h, signingKey, (*cluster.Map).UsesBallots, func(next *cluster.Map) { next.BallotEpoch = next.Epoch })
}

// repeatFinishUpgrade returns once the map is signed, or h has stopped.
func (h *host) repeatFinishUpgrade() {
	for h.finishUpgrade() != nil && h.Err() == nil {
		task.Sleep(h, time.Second)
	}
}

// ensureActivation activates ballots if the faults have prevented that.
func (r *run) ensureActivation() {
	if !r.adminStore.Map().UsesBallots() {
		admin := r.addHost(pki.RoleAdmin, r.adminStore)
		admin.Go(admin.repeatFinishUpgrade)
	}
}

// startEarlierWrites leaves versions of earlier releases, complete or not: blind writes, the
// imports with counter 0 of release 0.1.0, and auxiliary registers.
func (r *run) startEarlierWrites(written *record) {
	writer := r.addClient()
	startStore := func(target *record, version wire.Version, value []byte) {
		e := writer.newStore(target, register.StoreOptions{Version: version, Value: value})
		e.crashAfter = 1 + r.random.IntN(2*r.thresholds.GroupSize)
		e.start(time.Second)
	}
	for range r.random.IntN(4) {
		r.counts[CountEarlierWrites]++
		version, value := r.createVersion(written, drawElement[uint64](r.random, 0, 1), 0)
		startStore(written, version, value)
	}
	if r.drawBool(0.5) {
		id := auxiliary.GetLogID(written.id, r.random.Uint64())
		version, value := auxiliary.NewFence(written.id, id, 1)
		r.addGivenVersion(written.getRegister(id), write{version, value})
		startStore(written.getRegister(id), version, value)
	}
}

func (r *run) deleteRegisters() {
	r.startCommand(func(admin *host) error {
		isNew, err := upgrade.Finish(admin, signingKey, time.Time{})
		if isNew {
			r.counts[CountRegisterDeletions]++
		}
		return err
	})
}

// isDeletedRegister reports whether servers may have dropped the versions of r.
func (s *simulation) isDeletedRegister(r *record) bool {
	return s.adminStore.Map().HasDeletedRegisters() && s.getOwner(r.id).id != r.id
}
