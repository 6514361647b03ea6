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

// scheduleActivation activates ballots at a random moment. It skips the command's check of the cluster's health.
func (r *run) scheduleActivation() {
	r.scheduleFault(r.drawUniformDuration(r.duration*3/4), func() {
		r.startCommand(func(admin *host) error {
			isNew, err := upgrade.ActivateBallots(admin, signingKey, time.Time{})
			if isNew {
				r.counts[CountBallotActivations]++
			}
			return err
		})
	})
}
