package simulation

import (
	"testing"

	"pickett.example/maskstore/internal/knownbug"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestAgentWaitsForTheTableOfAServerThatAnswers(t *testing.T) {
	knownbug.ExpectFailure(t, "s1disk-4", "a server answers clients", func(t *testing.T) {
		s := newDefaultSizeScript(t)
		s.restoreAfterAWrite(newAgentOptions(), s.servers[2:10]...)
		s.interruptLink(refuseMessage, link{to: s.servers[:2], kinds: []wire.Kind{wire.KindExchangePositions}})
		s.startAgent(newAgentOptions())
		s.requireNever("a server answers clients", s.isServing(s.servers[2:10]...))
	})
}
