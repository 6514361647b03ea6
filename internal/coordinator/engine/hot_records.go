package engine

import (
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// This file remembers the records that their members have called hot (docs/architecture.md, "Whom a client asks").

func (p *planner) isHot(record wire.RecordID) bool {
	_, fingerprint := p.getContentionSlot(record)
	return p.hot[record[4]].Load() == fingerprint+1
}

func (p *planner) recordHotMark(record wire.RecordID, isHot bool) {
	switch _, fingerprint := p.getContentionSlot(record); {
	case isHot == p.isHot(record):
	case isHot:
		p.hot[record[4]].Store(fingerprint + 1)
	default:
		p.hot[record[4]].Store(0)
	}
}

// omitHotValues removes the requests for a value that only faulty members would answer. A single provider still sends it.
func omitHotValues(plan *register.Plan) {
	plan.AsksPendingValues = false
	plan.SpareCount = 0
	if plan.ValueCount > 1 {
		plan.ValueCount = 0
	}
}
