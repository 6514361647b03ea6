package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/upgrade"
	"pickett.example/maskstore/internal/protocol/conditional"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

func (s *script) activateBallots() {
	s.t.Helper()
	err := s.waitForCommand(s.startCommand(func(admin *host) error {
		_, err := upgrade.ActivateBallots(admin, signingKey, time.Time{})
		return err
	}))
	s.require(err == nil, "the activation failed: %v", err)
	s.startDefaultAgent()
}

func TestPlainWriteSucceedsAcrossTheActivation(t *testing.T) {
	for _, holderCount := range []int{0, 3, 7} {
		t.Run(fmt.Sprint(holderCount, " holders"), func(t *testing.T) {
			s := newWriteScript(t, BallotsDuringFaults)
			s.writeToAll()
			stores := s.interruptLink(holdMessage, link{to: s.servers[holderCount:], kinds: []wire.Kind{wire.KindStore}})
			write := s.startWrite(s.addClient())
			s.runFor(time.Second)
			s.activateBallots()
			s.removeRule(stores)
			s.requireETag(s.waitForResult(write))
		})
	}
}

func TestActivationInterruptsEachStepOfAnOldProposal(t *testing.T) {
	for _, next := range []step{stepReadRecord, stepPromise, stepReadAccepted, stepAccept, stepReadPromise, stepPublish} {
		t.Run(string(next), func(t *testing.T) {
			s := newWriteScript(t, BallotsDuringFaults)
			base := s.writeToAll()
			interrupted := s.newProposerAt(base, next)
			s.activateBallots()
			edit := s.waitForResult(s.addClient().newConditionalCall(s.record, &base).start(0).progress)
			interrupted.resume("")
			s.waitUntil("the old call ends", func() bool { return interrupted.progress.isDone })
			err := interrupted.progress.err
			s.require(errors.Is(err, conditional.ErrConflict) || errors.Is(err, register.ErrOutcomeUnknown), "the old call returned %v", err)
			s.requireETag(edit)
		})
	}
}
