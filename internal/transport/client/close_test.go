package client

import (
	"sync"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
	transportserver "pickett.example/maskstore/internal/transport/server"
)

// A command exits as soon as its write returns, while the goroutine that has received the last acknowledgement
// still sends the Commits (refused-4).
func TestCloseWaitsForDatagramsThatAnotherGoroutineSends(t *testing.T) {
	committed := make(chan struct{}, 1)
	f := newDatagramFixture(t, func(client transportserver.Responder, request *wire.Request) {
		if request.Kind == wire.KindCommit {
			committed <- struct{}{}
		}
		respond(client, request)
	})
	sending, closed := make(chan struct{}), make(chan struct{})
	signalSending := sync.OnceFunc(func() { close(sending) })
	f.socket.setFilter(func(data []byte) []byte {
		signalSending()
		select {
		case <-closed:
		case <-time.After(500 * time.Millisecond):
		}
		return data
	})
	mustSend(t, f.peer, &wire.Request{Kind: wire.KindCommit, Version: storedVersion}, nil, 0)
	go f.peer.Flush()
	<-sending
	f.closeClient()
	close(closed)
	select {
	case <-committed:
	case <-time.After(testTimeout):
		t.Error("the server received no Commit")
	}
}
