package byzantine

import (
	"math"
	"slices"

	"pickett.example/maskstore/internal/protocol/wire"
)

var inflatedMapID = wire.MapID{Epoch: math.MaxUint64, Hash: math.MaxUint64}

// alterControlReply sends the reply to any request but Query, Prepare, Read and Fetch.
// A liar always claims to be active, so that repair agents use it as a source.
func (e *exchange) alterControlReply(reply *wire.Reply) {
	if reply.Terms != nil {
		reply.Terms = e.alterTerms(*reply.Terms)
	}
	if reply.Batch != nil {
		reply.Batch = e.alterBatch(reply.Batch)
	}
	if reply.Control != nil {
		control := *reply.Control
		reply.Control = &control
		if e.behavior == PretendRestart && e.liar.hasSeenBallot.Load() {
			control.BootID = e.inventBootID()
		}
		switch reply.Kind {
		case wire.KindStatus:
			status := &control.Server
			status.ActiveCount += status.RecoveringCount + status.IncompleteCount
			status.RecoveringCount, status.IncompleteCount, status.UndecidedCount, status.Undecided = 0, 0, 0, nil
		case wire.KindExchange:
			if e.behavior == Inflate {
				reply.Map, control.SignedMap = inflatedMapID, []byte("a map without a signature")
			}
		case wire.KindSummarize:
			control.Summaries = e.alterSummaries(control.Summaries)
		case wire.KindSketch:
			reply.State, control.Sketch = wire.StateActive, e.alterSketch(*control.Sketch)
		case wire.KindList:
			if e.request.AsksListDigest {
				control.ListDigest = e.alterListDigest(control.ListDigest)
				break
			}
			control.Entries = e.alterEntries(control.Entries)
			control.More = control.More && len(control.Entries) > 0
		}
	}
	e.send(reply)
}

// alterBatch changes the payloads in the reply to a FetchBatch.
func (e *exchange) alterBatch(batch *wire.Batch) *wire.Batch {
	payloads := slices.Clone(batch.Payloads)
	for index := range payloads {
		switch e.behavior {
		case Forge, Inflate, FalseCommit:
			forged := deriveBytes(e.salt, 0, payloads[index].Value)
			payloads[index].Value = forged[:]
		case WrongRecord:
			payloads[index] = batch.Payloads[(index+1)%len(payloads)]
		case NotFound, WithholdValue:
			payloads[index] = wire.Payload{}
		}
	}
	return &wire.Batch{Payloads: payloads}
}

func (e *exchange) alterSummaries(summaries []wire.Summary) []wire.Summary {
	summaries = slices.Clone(summaries)
	for index := range summaries {
		summary := &summaries[index]
		summary.State, summary.UndecidedCount = wire.StateActive, 0
		switch e.behavior {
		case Forge, Inflate, FalseCommit, WrongRecord:
			// An empty partition has no record to lie about.
			if summary.RecordCount > 0 {
				hash := deriveBytes(e.salt, 0, summary.Hash[:])
				summary.Hash = [16]byte(hash[:16])
			}
		case NotFound:
			*summary = wire.Summary{}
		}
	}
	return summaries
}

// alterSketch makes a forger's sketch differ in too many records to decode, as its summaries and listings do.
func (e *exchange) alterSketch(altered wire.Sketch) *wire.Sketch {
	altered.UndecidedIDs = nil
	switch e.behavior {
	case Forge, Inflate, FalseCommit, WrongRecord:
		altered.Cells = slices.Clone(altered.Cells)
		for index := range altered.Cells {
			altered.Cells[index].Sum *= 3
		}
		for index := range altered.Counters {
			altered.Counters[index] *= 3
		}
	case NotFound:
		altered = wire.Sketch{Cells: make([]wire.SketchCell, len(altered.Cells))}
	}
	return &altered
}

func (e *exchange) alterListDigest(digest wire.ListDigest) wire.ListDigest {
	switch e.behavior {
	case Forge, Inflate, FalseCommit, WrongRecord, NotFound:
		return deriveBytes(e.salt, 0, digest[:])
	default:
		return digest
	}
}

func (e *exchange) alterEntries(entries []wire.ListEntry) []wire.ListEntry {
	if e.behavior == NotFound {
		return nil
	}
	altered := slices.Clone(entries)
	for index, entry := range entries {
		claimed := wire.ListEntry{Record: entry.Record}
		switch e.behavior {
		case Forge:
			claimed.Committed = raiseAbove(inventVersion(e.salt, entry.Record, forgedCounter), entry.Committed)
		case Inflate:
			claimed.Committed = raiseAbove(inventVersion(e.salt, entry.Record, math.MaxUint64), entry.Committed)
		case FalseCommit:
			claimed.Committed = inventSuccessor(e.salt, entry.Record, entry.Committed, 1)
			if len(entry.Pending) > 0 {
				claimed.Committed = entry.Pending[len(entry.Pending)-1]
			}
		case WrongRecord:
			claimed.Committed = entries[(index+1)%len(entries)].Committed
		default:
			claimed.Committed, claimed.Pending = entry.Committed, entry.Pending
		}
		altered[index] = claimed
	}
	return altered
}
