package rpc

import (
	"strconv"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

func TestLaterDownloadsDoNotHideADeadConnection(t *testing.T) {
	for _, valueBytes := range []int{5_000, 30_000, 1 << 20} {
		t.Run(strconv.Itoa(valueBytes), func(t *testing.T) { checkDeadConnectionBesideDownloads(t, valueBytes) })
	}
}

func checkDeadConnectionBesideDownloads(t *testing.T, valueBytes int) {
	dead, working := newFixture(t), newFixture(t)
	working.peer.downlink = dead.peer.downlink
	downloadValues := func(count int) {
		for range count {
			reply := working.sendRequest(wire.Request{Kind: wire.KindRead, ValueChoice: wire.ValueHighest}, time.Second)
			reply.Value = make([]byte, valueBytes)
			working.receiver.HandleDownloadProgress(working.now, len(reply.Value))
			working.advanceClock(400 * time.Millisecond)
			dead.advanceClock(400 * time.Millisecond)
			working.deliverReply(reply)
		}
	}
	dead.sendRead(time.Second)
	downloadValues(7)
	dead.expectEvents("timeout")
	if downloadValues(10); dead.abortCount != 1 {
		t.Errorf("abortCount is %d after 6.8 s, expected 1", dead.abortCount)
	}
}
