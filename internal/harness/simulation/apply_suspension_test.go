package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/membership"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestChangeContinuesIfTheSuspensionEndsBeforeItsFirstStep(t *testing.T) {
	s := newDefaultSizeScript(t)
	s.writeToAll()
	wipeDisks(s.servers[:6]...)
	s.recoverWithoutResuming()
	s.startDefaultAgent()
	_, target := s.replaceFirstServers()
	c := s.startCommand(func(admin *host) error {
		return membership.Apply(admin, membership.Options{Target: target, SigningKey: signingKey})
	})
	rule := s.addRule(holdMessage, func(m message) bool { return m.host == c.host && m.request.Kind == wire.KindStatus })
	s.runFor(100 * time.Millisecond)
	s.resumePartitions()
	s.require(!c.isDone, "the change ended before the suspension: %v", c.err)
	s.removeRule(rule)
	s.require(s.runUntil(changeTimeout, func() bool { return c.isDone }) && c.err == nil, "the change failed: %v", c.err)
}
