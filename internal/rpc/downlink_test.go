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

func TestLiarsValueDoesNotEndTheWaitBehindAnEarlierDownload(t *testing.T) {
	waiting, provider, liar := newFixture(t), newFixture(t), newFixture(t)
	provider.peer.downlink, liar.peer.downlink = waiting.peer.downlink, waiting.peer.downlink
	request := wire.Request{Kind: wire.KindRead, ValueChoice: wire.ValueHighest}
	provider.sendRequest(request, time.Minute)
	waiting.sendRead(time.Second)
	for range 8 {
		invented := liar.sendRequest(request, time.Second)
		invented.Value = make([]byte, minDownloadBytes)
		liar.deliverReply(invented)
		provider.receiver.HandleDownloadProgress(provider.now, MaxSmallBytes)
		for _, f := range []*fixture{waiting, provider, liar} {
			f.advanceClock(maxTransferGap / 2)
		}
	}
	waiting.expectEvents()
	waiting.advanceClock(maxTransferGap)
	waiting.expectEvents("timeout")
}
