package conditional

import (
	"errors"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// A proposal is open from its write of the accepted register until the record moves on. If its client
// fails meanwhile, the record's next conditional write would execute it, however much later that is.

var errNoProposal = errors.New("the accepted register has no value for the record's next slot")

// IsProposal reports whether a ballot has stored version on an accepted register. A marker or a fence is none.
func IsProposal(version wire.Version) bool {
	_, accepted := getPair(version)
	b := getBallot(version)
	return registerNumber(version.Ballot[len(b)]) == accepted && b != markerBallot && b != ballot{}
}

// IsOpenProposal reports whether version is a proposal for the slot after current, its record's version.
func IsOpenProposal(version, current wire.Version) bool {
	return IsProposal(version) && getSlot(version) == GetSuccessor(current)
}

// FinishProposal runs one ballot for the open proposal of record, if it has one. It adds no value and so needs
// no secret. If a competitor preempts the ballot, it returns nil and leaves the slot to that competitor.
func FinishProposal(env Environment, record wire.RecordID) error {
	env = &generationEnvironment{Environment: env}
	current, err := env.Read(record, register.ReadOptions{IsBase: true})
	if err != nil {
		return err
	}
	p := newProposal(env, record, current.Version, nil)
	if accepted, log, err := p.readAccepted(); err != nil || !IsOpenProposal(accepted, current.Version) || log.slot != p.slot {
		return err
	}
	p.baseReadAt, p.outbids, p.yields = env.Now(), true, true
	p.prepare = func(winnerLog) error { return errNoProposal }
	_, err = p.run()
	return err
}

// ReadOpenProposal returns what the next conditional write on the version current would publish first, or the zero result.
// It asks every member and writes back a proposal that b+1 of them hold, so that the next write's read agrees with it.
func ReadOpenProposal(env Environment, record wire.RecordID, current wire.Version) (register.ReadResult, error) {
	slot := GetSuccessor(current)
	if isPromised, err := IsSlotPromised(env, record, slot); !isPromised {
		return register.ReadResult{}, err
	}
	_, acceptedRegister := getPair(slot)
	accepted, err := env.Read(acceptedRegister.getID(record), register.ReadOptions{Audit: true, IsBase: true})
	if err != nil || !IsOpenProposal(accepted.Version, current) {
		return register.ReadResult{}, err
	}
	log, err := decodeWinnerLog(accepted.Value)
	if err != nil || log.slot != slot {
		return register.ReadResult{}, err
	}
	return register.ReadResult{Version: newWrite(slot, log.stored).Version, Value: log.stored}, nil
}
