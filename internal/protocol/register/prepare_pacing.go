package register

import (
	"math"
	"math/rand/v2"
	"time"
)

// This file paces a burst of plain writes, so that a record shows only a few new versions in a round trip
// (docs/protocol.md, "Bursts of plain writes"). It affects only speed: the network could cause the same delays.
//
// About two writers in each round trip store their versions at once. The others wait until a higher version has been
// committed, and the members then acknowledge their Stores without showing them to any reader.

const (
	// minPacedWriterCount is the number of writers in one round trip from which follow-ups no longer cover a read.
	minPacedWriterCount = 5
	// unpacedWriterCount writers in a round trip store at once. With one, a round trip too often has none.
	unpacedWriterCount = 2
	// A writer that waits does so for minStoreDelay round trips, in which a Store and its Commit reach the members.
	minStoreDelay = 2
	// storeDelaySpread, in round trips, is the further delay by which the number of earlier writers grows e-fold.
	// If no writer has stored at once, the first few that wake up therefore cover the rest.
	storeDelaySpread = 0.2
	// maxStoreDelay, in round trips, is reached with 55 writers in a round trip.
	maxStoreDelay = 2.8
	// A write waits only if its deadline is storeDelayReserve times further away.
	storeDelayReserve = 4
)

// drawStoreDelay returns the PrepareResult.StoreDelay of a shared ballot. Byzantine members cannot inflate it.
func (p *Prepare) drawStoreDelay() time.Duration {
	r := &p.pages
	rates := make([]uint64, 0, inlineMemberCount)
	for member := range p.answered.All {
		rates = append(rates, p.summaries[member].writeRate)
	}
	roundTrip := r.group.Plan.WriteRoundTrip
	writerCount := float64(selectVouchedNumber(rates, r.thresholds)) * roundTrip.Seconds()
	if writerCount < minPacedWriterCount {
		return 0
	}
	rank := rand.New(&r.jitter).Float64() * writerCount
	if rank <= unpacedWriterCount {
		return 0
	}
	delay := time.Duration(float64(roundTrip) * min(minStoreDelay+storeDelaySpread*math.Log(rank), maxStoreDelay))
	if deadline := r.group.Deadline; deadline != 0 && deadline < r.now+storeDelayReserve*delay {
		return 0
	}
	return delay
}
