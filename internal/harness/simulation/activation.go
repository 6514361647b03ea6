package simulation

import (
	"time"

	"pickett.example/maskstore/internal/admin/upgrade"
)

// Ballots selects when the cluster of a run activates ballots.
type Ballots string

// The empty value is BallotsOff.
const (
	BallotsOff          Ballots = "off"
	BallotsFromStart    Ballots = "from-start"
	BallotsDuringFaults Ballots = "during-faults"
	// BallotsBySeed is BallotsDuringFaults in one of activationSeedInterval seeds, and otherwise BallotsFromStart.
	BallotsBySeed Ballots = "by-seed"
)

// BallotModes lists every value of Ballots.
var BallotModes = []Ballots{BallotsOff, BallotsFromStart, BallotsDuringFaults, BallotsBySeed}

// activationSeedInterval shares no factor with the other intervals of seeds.
const activationSeedInterval = 7

// CountBallotActivations counts the seeds in which the administrator has signed the activating map during the faults.
const CountBallotActivations = "ballots: activations during faults"

// CountRegisterDeletions counts those of them in which the administrator has also deleted the auxiliary registers.
const CountRegisterDeletions = "ballots: deletions of the registers during faults"

func (b Ballots) resolveForSeed(seed uint64) Ballots {
	switch {
	case b == "":
		return BallotsOff
	case b != BallotsBySeed:
		return b
	case seed%activationSeedInterval == 0:
		return BallotsDuringFaults
	}
	return BallotsFromStart
}

// scheduleActivation activates ballots at a random moment, and in half of the seeds later deletes the
// auxiliary registers. It skips the commands' check of the cluster's health, and the wait between them.
func (r *run) scheduleActivation() {
	r.scheduleFault(r.drawUniformDuration(r.duration*3/4), func() {
		r.startCommand(func(admin *host) error {
			isNew, err := upgrade.ActivateBallots(admin, signingKey, time.Time{})
			if isNew {
				r.counts[CountBallotActivations]++
			}
			if isNew && r.drawBool(0.5) {
				r.scheduleFault(r.drawDuration(time.Millisecond, r.duration/2), r.deleteRegisters)
			}
			return err
		})
	})
}

func (r *run) deleteRegisters() {
	r.startCommand(func(admin *host) error {
		isNew, err := upgrade.DeleteRegisters(admin, signingKey, time.Time{})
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
