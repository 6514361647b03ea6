package proposer

import (
	"errors"
	"fmt"
	"testing"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
)

var errNothingToDo = errors.New("the record already has the value")

func newFailingUpdate(err error) Request {
	return Request{NeedsStableBase: true, Change: func(register.ReadResult, wire.Version) (Effect, error) { return Effect{}, err }}
}

// 0.6 fhir-19, promises-11 and core-3
func TestCallThatStoresNoValueExcludesEarlierWrites(t *testing.T) {
	keepValue := func(register.ReadResult, wire.Version) (Effect, error) {
		return Effect{Outcome: requesttable.Applied}, nil
	}
	for name, test := range map[string]struct {
		request  Request
		expected error
	}{
		"error of the change":     {newFailingUpdate(errNothingToDo), errNothingToDo},
		"success without a value": {Request{Change: keepValue}, nil},
	} {
		env := &scriptedEnvironment{stores: []bool{true}}
		env.addPrepare(3, true, makeBase(2, 2))
		_, err := env.runWrite(test.request)
		if !errors.Is(err, test.expected) || len(env.sent) != 1 {
			t.Fatalf("%s: Write returned %v after %d Stores, expected %v after one", name, err, len(env.sent), test.expected)
		}
		if sent := env.sent[0].Version; sent.ETag() != makeETag(2) || sent.RecordBallot != makeBallot(3) {
			t.Errorf("%s: the Store has %v, expected the base in the call's ballot", name, sent)
		}
	}
}

func TestErrorOfTheChangeNeedsACompleteEmptyBallot(t *testing.T) {
	env := &scriptedEnvironment{}
	env.addPrepare(3, true, makeBase(2, 2))
	if _, err := env.runWrite(newFailingUpdate(errNothingToDo)); errors.Is(err, errNothingToDo) || !errors.Is(err, register.ErrUnavailable) {
		t.Errorf("Write returned %v, expected only ErrUnavailable", err)
	}
}

func TestChangeThatLacksResourcesStoresNothing(t *testing.T) {
	env := &scriptedEnvironment{stores: []bool{true}}
	env.addPrepare(3, true, makeBase(2, 2))
	refusal := fmt.Errorf("%w: no memory", register.ErrUnavailable)
	if _, err := env.runWrite(newFailingUpdate(refusal)); !errors.Is(err, refusal) || len(env.sent) != 0 {
		t.Errorf("Write returned %v after %d Stores, expected %v after none", err, len(env.sent), refusal)
	}
}

// 0.6 ballots-3 and fhir-20
func TestErrorOfTheChangeDoesNotDecideTheOutcome(t *testing.T) {
	env := &scriptedEnvironment{stores: []bool{true}}
	env.addPrepare(3, true, makeBase(2, 2))
	otherCallError := fmt.Errorf("another record: %w", ErrEntryEvicted)
	if _, err := env.runWrite(newFailingUpdate(otherCallError)); !errors.Is(err, otherCallError) || errors.Is(err, register.ErrOutcomeUnknown) {
		t.Errorf("Write returned %v, expected only the error of the change", err)
	}
}

// s1write-2
func TestFinalErrorEndsTheCallAlthoughItsEmptyBallotFails(t *testing.T) {
	newGeneration := makeBase(2, 2)()
	newGeneration.Generation = 2
	for name, test := range map[string]struct {
		getNextBase func() register.ReadResult
		expected    error
		storeCount  int
	}{
		"same value":     {makeBase(2, 4), errNothingToDo, 2},
		"replaced value": {makeBase(3, 4), register.ErrUnavailable, 1},
		"new generation": {func() register.ReadResult { return newGeneration }, register.ErrUnavailable, 1},
	} {
		env := &scriptedEnvironment{stores: []bool{false, true}}
		env.addPrepare(3, true, makeBase(2, 2))
		env.addPrepare(5, true, test.getNextBase)
		env.addPrepare(6, true, test.getNextBase)
		change := func(register.ReadResult, wire.Version) (Effect, error) {
			if env.changeCount++; env.changeCount == 1 {
				return Effect{}, errNothingToDo
			}
			return Effect{Stored: []byte("50 mg")}, nil
		}
		_, err := env.runWrite(Request{NeedsStableBase: true, IsErrorFinal: true, Change: change})
		isAmbiguous := errors.Is(err, errNothingToDo) && errors.Is(err, register.ErrUnavailable)
		if !errors.Is(err, test.expected) || isAmbiguous || env.changeCount != 1 || len(env.sent) != test.storeCount {
			t.Errorf("%s: Write returned %v after %d evaluations and %d Stores, expected only %v after 1 and %d",
				name, err, env.changeCount, len(env.sent), test.expected, test.storeCount)
		}
	}
}
