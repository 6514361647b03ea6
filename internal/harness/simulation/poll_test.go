package simulation

import (
	"fmt"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

func TestPollBringsALargeRevocationListToADistantClient(t *testing.T) {
	s := newLoadScript(t, 1, contractTopology, usedRecordCount)
	s.addRoundTrip(300 * time.Millisecond)
	var serials []string
	for index := range 3000 {
		serials = append(serials, fmt.Sprintf("%024x", index))
	}
	sender, server := s.replaceWorkstation(), s.adminStore.Map().Servers[0]
	if _, err := sender.store.PublishRevocations(serials, nil, signingKey); err != nil {
		t.Fatal(err)
	}
	pollServer := func(w *workstation) {
		w.loadCookies(8 * time.Hour)
		w.getEngine().Call(server, &wire.Request{Kind: wire.KindQuery}, nil, func(*wire.Reply, error) {}) // This measures the round trip.
		s.runFor(time.Second)
		w.getEngine().PollServer(server, func(*wire.Reply, error) {})
		s.runFor(20 * time.Second)
	}
	pollServer(sender)
	receiver := s.replaceWorkstation()
	pollServer(receiver)
	if missingCount := sender.store.Revocations().CountMissing(receiver.store.Revocations()); missingCount > 0 {
		t.Errorf("the client lacks %d entries after its poll, expected 0", missingCount)
	}
}
