package conditional

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

const slowTransferTime = 5 * time.Second

// slowEnvironment has registers in memory. Time passes only in Sleep, and in the write of a large value.
type slowEnvironment struct {
	overloadedEnvironment
	elapsed, sleepTime time.Duration
	duringTransfer     func() // runs in the first such write
}

func newSlowEnvironment() *slowEnvironment {
	registers := map[wire.RecordID]register.ReadResult{}
	return &slowEnvironment{overloadedEnvironment: overloadedEnvironment{registers: registers, refusedStep: -1}, duringTransfer: func() {}}
}

func (e *slowEnvironment) Write(id wire.RecordID, options register.WriteOptions) (register.WriteResult, error) {
	if len(options.Value) >= wire.MaxSmallValueBytes {
		e.elapsed += slowTransferTime
		e.duringTransfer()
		e.duringTransfer = func() {}
	}
	isSuperseded := options.Version.Less(e.registers[id].Version)
	if !isSuperseded {
		e.registers[id] = register.ReadResult{Version: options.Version, Value: options.Value}
	}
	return register.WriteResult{Version: options.Version, IsSuperseded: isSuperseded}, nil
}

func (e *slowEnvironment) Sleep(duration time.Duration) error {
	e.elapsed, e.sleepTime = e.elapsed+duration, e.sleepTime+duration
	return nil
}

func (e *slowEnvironment) Now() time.Time { return time.Unix(1, 0).Add(e.elapsed) }

func (e *slowEnvironment) setRegister(number registerNumber, slot wire.Version, round uint32, value []byte) {
	write := number.newWrite(slot, newBallot(round, e.Now(), 0), value)
	e.registers[number.getID(wire.RecordID{})] = register.ReadResult{Version: write.Version, Value: value}
}

// The competitor crashes after its promise. A shorter wait would preempt a live one, and a longer one is lost time.
func TestPreemptedSlowProposalWaitsForOneTransfer(t *testing.T) {
	largeValue := make([]byte, wire.MaxSmallValueBytes)
	for name, test := range map[string]struct {
		addedSlotCount uint64
		adoptsValue    bool
	}{"same slot": {}, "later slot": {addedSlotCount: 1}, "adopted value, in a call that uses the queue": {adoptsValue: true}} {
		env := newSlowEnvironment()
		p := newProposal(env, wire.RecordID{}, wire.Version{}, largeValue)
		if test.adoptsValue {
			p.yields = true
			log := winnerLog{}.extend(proposalID{}, newWrite(p.slot, append(largeValue, 1)))
			env.setRegister(p.acceptedRegister, p.slot, 0, log.encode())
		}
		env.duringTransfer = func() { env.setRegister(p.promiseRegister, addSlots(p.slot, test.addedSlotCount), 2, promiseValue) }
		if _, err := p.run(); err != nil || env.sleepTime < slowTransferTime || env.sleepTime > slowTransferTime+maxBackoff {
			t.Errorf("%s: error is %v after a wait of %v, expected none after %v", name, err, env.sleepTime, slowTransferTime)
		}
	}
}

func TestFirstBallotOnASlowLinkWaitsOnlyForARecentRound(t *testing.T) {
	for age, expected := range map[time.Duration]bool{2 * time.Second: true, time.Minute: false, -time.Minute: false} {
		env := newSlowEnvironment()
		p := newProposal(env, wire.RecordID{}, wire.Version{}, make([]byte, wire.MaxSmallValueBytes))
		env.setRegister(p.promiseRegister, p.slot, 1, promiseValue)
		env.elapsed = age
		p.baseReadAt = env.Now().Add(-time.Second)
		if result, err := p.run(); result != outcomeWon || (env.sleepTime > maxBackoff) != expected {
			t.Errorf("age %v: outcome is %v and error is %v after a wait of %v, expected a long wait to be %t", age, result, err, env.sleepTime, expected)
		}
	}
}

// partialPromiseEnvironment shows a promise only to its first read, as a regular read of an incomplete write may.
type partialPromiseEnvironment struct {
	*slowEnvironment
	hasRead bool
}

func (e *partialPromiseEnvironment) Read(id wire.RecordID, options register.ReadOptions) (register.ReadResult, error) {
	if !e.hasRead {
		e.hasRead = true
		defer delete(e.registers, id)
	}
	return e.slowEnvironment.Read(id, options)
}

func TestFirstBallotStartsIfTheCompetitorsPromiseVanishes(t *testing.T) {
	env := newSlowEnvironment()
	p := newProposal(&partialPromiseEnvironment{slowEnvironment: env}, wire.RecordID{}, wire.Version{}, make([]byte, wire.MaxSmallValueBytes))
	env.setRegister(p.promiseRegister, p.slot, 1, promiseValue)
	p.baseReadAt = env.Now().Add(-time.Second)
	if result, err := p.run(); result != outcomeWon {
		t.Errorf("outcome is %v and error is %v, expected %v", result, err, outcomeWon)
	}
}
