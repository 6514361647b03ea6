package engine

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

func TestIdleReadDownloadsOneValue(t *testing.T) {
	f, valueCount := newFixture(t, DefaultLimits), 0
	f.alterAllLinks(func(_ *wire.Request, reply *wire.Reply) time.Duration {
		valueCount += min(len(reply.Value), 1)
		return 0
	})
	read := f.startRead(DefaultTimeout)
	f.requireValue(read, "old")
	requireEqual(t, "number of values", valueCount, 1)
	requireEqual(t, "latency", read.latency, f.links[4].roundTrip)
}

func TestSparesMaskFaultyProvidersAsFastAsStoppedMembers(t *testing.T) {
	for name, alter := range map[string]func(*wire.Request, *wire.Reply) time.Duration{
		"silent": dropEveryReply,
		"withholding": func(_ *wire.Request, reply *wire.Reply) time.Duration {
			reply.ValueVersion, reply.Value = wire.Version{}, nil
			return 0
		},
		"corrupting": func(_ *wire.Request, reply *wire.Reply) time.Duration {
			if len(reply.Value) > 0 {
				reply.Value = []byte("forged")
			}
			return 0
		},
	} {
		t.Run(name, func(t *testing.T) {
			for first := range 3 {
				f := newFixture(t, DefaultLimits)
				f.links[first].alter = alter
				f.links[(first+1)%3].alter = alter
				read := f.startRead(DefaultTimeout)
				f.requireValue(read, "old")
				expectBetween(t, "the latency", read.latency, 1, f.links[6].roundTrip)
			}
		})
	}
}

func TestEquallyDistantProvidersAreNoSpares(t *testing.T) {
	input := newPlanInput()
	input.load = loadIdle
	requireEqual(t, "SpareCount", input.choosePlan(new(planner)).SpareCount, 0)
}
