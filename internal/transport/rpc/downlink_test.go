package rpc

import (
	"strconv"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

var largeRead = wire.Request{Kind: wire.KindRead, ValueChoice: wire.ValueHighest}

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
			working.receiver.HandleDownloadProgress(working.now, valueBytes, valueBytes)
			working.advanceClock(400 * time.Millisecond)
			dead.advanceClock(400 * time.Millisecond)
			working.deliverReply(reply)
		}
	}
	dead.sendRead(time.Second)
	dead.sendRequest(largeRead, time.Second)
	downloadValues(7)
	dead.expectEvents("timeout", "timeout")
	if downloadValues(10); dead.abortCount != 1 {
		t.Errorf("abortCount is %d after 6.8 s, expected 1", dead.abortCount)
	}
}

// downloadLargeValue runs another server's large download for 8 s. A third server keeps sending values of otherValueBytes.
func (f *fixture) downloadLargeValue(otherValueBytes int) {
	provider, other := newFixture(f.T), newFixture(f.T)
	provider.peer.downlink, other.peer.downlink = f.peer.downlink, f.peer.downlink
	provider.sendRequest(largeRead, time.Minute)
	for range 16 {
		reply := other.sendRequest(largeRead, time.Second)
		reply.Value = make([]byte, otherValueBytes)
		other.deliverReply(reply)
		provider.receiver.HandleDownloadProgress(provider.now, MaxSmallBytes, 1<<20)
		for _, current := range []*fixture{f, provider, other} {
			current.advanceClock(maxTransferGap / 2)
		}
	}
}

func TestSmallValueDoesNotEndTheWaitBehindALargeDownload(t *testing.T) {
	for _, valueBytes := range []int{minDownloadBytes, wire.MaxSmallValueBytes} {
		f := newFixture(t)
		f.sendRequest(largeRead, time.Second)
		f.downloadLargeValue(valueBytes)
		f.expectEvents()
		f.advanceClock(maxTransferGap)
		f.expectEvents("timeout")
	}
}

func TestLargeDownloadPostponesNoSmallRequest(t *testing.T) {
	f, request := newFixture(t), largeRead
	request.SmallValueOnly = true
	f.sendRequest(request, time.Second)
	f.downloadLargeValue(0)
	if f.expectEvents("timeout"); f.abortCount != 1 {
		t.Errorf("abortCount is %d, expected 1", f.abortCount)
	}
}
