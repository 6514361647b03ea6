package conditional

import (
	"context"
	"errors"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// overloadedEnvironment refuses the step with the index refusedStep until the caller has slept.
type overloadedEnvironment struct {
	registers              map[wire.RecordID]register.ReadResult
	stepCount, refusedStep int
	hasSlept               bool
	sleepErr               error
}

func (e *overloadedEnvironment) admitStep() error {
	if e.stepCount == e.refusedStep && !e.hasSlept {
		return errors.Join(register.ErrUnavailable, register.ErrOverloaded)
	}
	e.stepCount++
	return nil
}

func (e *overloadedEnvironment) Read(id wire.RecordID, _ register.ReadOptions) (register.ReadResult, error) {
	return e.registers[id], e.admitStep()
}

func (e *overloadedEnvironment) Write(id wire.RecordID, options register.WriteOptions) (register.WriteResult, error) {
	err := e.admitStep()
	if err == nil {
		e.registers[id] = register.ReadResult{Version: options.Version, Value: options.Value}
	}
	return register.WriteResult{}, err
}

func (e *overloadedEnvironment) Sleep(time.Duration) error {
	e.hasSlept = true
	return e.sleepErr
}

func (*overloadedEnvironment) StartWrite(wire.RecordID, register.WriteOptions) {}
func (*overloadedEnvironment) Now() time.Time                                  { return time.Unix(1, 0) }
func (*overloadedEnvironment) Random() uint64                                  { return 1 }

func TestRefusedStepIsRepeatedOnceTheValueIsProposed(t *testing.T) {
	for name, test := range map[string]struct {
		refusedStep        int
		sleepErr, expected error
	}{
		"promise":               {0, nil, register.ErrUnavailable},
		"read of the log":       {1, nil, register.ErrUnavailable},
		"write of the log":      {2, nil, register.ErrUnavailable},
		"read of the promise":   {3, nil, nil},
		"write of the record":   {4, nil, nil},
		"deadline in a backoff": {4, context.DeadlineExceeded, register.ErrOutcomeUnknown},
	} {
		env := &overloadedEnvironment{registers: map[wire.RecordID]register.ReadResult{}, refusedStep: test.refusedStep, sleepErr: test.sleepErr}
		_, err := Replace(env, wire.RecordID{}, wire.Version{}, []byte("value"))
		if _, isStored := env.registers[wire.RecordID{}]; !errors.Is(err, test.expected) || isStored != (err == nil) {
			t.Errorf("%s: error is %v and isStored %v, expected the error %v", name, err, isStored, test.expected)
		}
	}
}
