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

// A long round trip or a short outage also makes a read slow, so it says nothing about the time of a transfer.
func TestSlowReadDoesNotProlongTheBackoff(t *testing.T) {
	env := newSlowEnvironment()
	env.duringTransfer = func() {}
	p := newProposal(env, wire.RecordID{}, wire.Version{}, make([]byte, wire.MaxSmallValueBytes))
	env.setRegister(p.promiseRegister, p.slot, 2, promiseValue)
	p.baseReadAt = env.Now().Add(-2 * time.Second)
	if _, err := p.run(); err != nil || env.sleepTime > maxBackoff {
		t.Errorf("error is %v after a wait of %v, expected none after at most %v", err, env.sleepTime, maxBackoff)
	}
}
