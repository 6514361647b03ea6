package requesttable

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/wire"
)

func TestHeldSerialsKeepsOnlyRecentSamples(t *testing.T) {
	var held HeldSerials
	busy, idle := wire.RecordID{1}, wire.RecordID{2}
	held.RecordCommit(idle, 1, 0)
	const secondCount = 3600
	for second := range uint64(secondCount + 1) {
		held.RecordCommit(busy, second, time.Duration(second)*time.Second)
	}
	if maxCount := int(Retention/sampleInterval) + 2; len(held.samples) != 1 || len(held.samples[busy]) > maxCount {
		t.Errorf("%d records have samples, and the busy one has %d, expected 1 and at most %d", len(held.samples), len(held.samples[busy]), maxCount)
	}
	uptime := secondCount * time.Second
	age := uptime - time.Duration(held.GetHeldSerial(busy, uptime))*time.Second
	if age < Retention || age > Retention+sampleInterval || held.GetHeldSerial(idle, uptime) != wire.WholeTableHeld {
		t.Errorf("the held serial is %v old, expected just above %v, and the whole table of the idle record", age, Retention)
	}
}
