package fhirimport

import (
	"encoding/gob"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport/ledger"
	"pickett.example/maskstore/internal/clinical/fhirimport/listcoverage"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
	"pickett.example/maskstore/internal/records/stateformat"
)

// This file converts the working types of import's own records to and from the frozen types of package ledger.

// stateHeader is the part that a source's state, a shard and a part of an undo log have in common.
type stateHeader struct {
	RunID int64
}

func (h *stateHeader) ConvertToStored() any { return ledger.Header(*h) }

func (h *stateHeader) DecodeStored(_ byte, decoder *gob.Decoder) error {
	return decoder.Decode((*ledger.Header)(h))
}

func (p *undoPart) ConvertToStored() any {
	return ledger.UndoPart{RunID: p.RunID, RunNumber: p.RunNumber, Chunk: p.Chunk, IsLast: p.IsLast}
}

func (p *undoPart) DecodeStored(format byte, decoder *gob.Decoder) error {
	var stored ledger.UndoPart
	err := decoder.Decode(&stored)
	*p = undoPart{RunID: stored.RunID, RunNumber: stored.RunNumber, Chunk: stored.Chunk, IsLast: stored.IsLast}
	p.format = format
	return err
}

func (c *chartShard) ConvertToStored() any {
	return ledger.ChartShard{Charts: ledger.ConvertValues(c.Charts, ledger.EncodeChart)}
}

func (c *chartShard) DecodeStored(_ byte, decoder *gob.Decoder) error {
	var stored ledger.ChartShard
	err := decoder.Decode(&stored)
	c.Charts = ledger.ConvertValues(stored.Charts, ledger.DecodeChart)
	return err
}

func (r *registry) ConvertToStored() any {
	convert := func(source registeredSource) ledger.RegisteredSource { return ledger.RegisteredSource(source) }
	return ledger.Registry{Sources: ledger.ConvertSlice(r.Sources, convert)}
}

// SelectFormat locks out the commands of release 0.7.0, which would change lists without changing their coverage.
func (r *registry) SelectFormat() byte { return stateformat.Coverage }

func (r *registry) DecodeStored(format byte, decoder *gob.Decoder) error {
	r.admitsEarlierReleases = format < stateformat.Coverage
	var stored ledger.Registry
	err := decoder.Decode(&stored)
	convert := func(source ledger.RegisteredSource) registeredSource { return registeredSource(source) }
	r.Sources = ledger.ConvertSlice(stored.Sources, convert)
	return err
}

func (s *ledgerShard) ConvertToStored() any {
	stored := ledger.Shard{RunID: s.RunID, Ledgers: ledger.ConvertValues(s.Ledgers, ledger.EncodeList)}
	stored.Bindings = ledger.EncodeBindings(s.Bindings)
	for slot, log := range s.UndoLogs {
		stored.UndoLogs[slot] = ledger.UndoLog(log)
	}
	return stored
}

func (s *ledgerShard) DecodeStored(format byte, decoder *gob.Decoder) error {
	if format == bulk.FirstStateFormat {
		var first ledger.FirstShard
		err := decoder.Decode(&first)
		*s = ledgerShard{RunID: first.RunID, Ledgers: ledger.ConvertValues(first.Ledgers, ledger.DecodeFirstList)}
		return err
	}
	var stored ledger.Shard
	err := decoder.Decode(&stored)
	if format < ledger.BindingsFormat {
		stored.Upgrade()
	}
	*s = ledgerShard{RunID: stored.RunID, Ledgers: ledger.ConvertValues(stored.Ledgers, ledger.DecodeList)}
	s.Bindings = ledger.DecodeBindings(stored.Bindings)
	for slot, log := range stored.UndoLogs {
		s.UndoLogs[slot] = undoLog(log)
	}
	return err
}

func (s *sourceState) ConvertToStored() any {
	return ledger.Source{
		RunID:              s.RunID,
		StartedAt:          s.StartedAt,
		IsUnfinished:       s.IsUnfinished,
		Shards:             s.Shards,
		LastSequence:       s.LastSequence,
		LastRunNumber:      s.LastRunNumber,
		PastExports:        ledger.ConvertSlice(s.PastExports, encodePastExport),
		Runs:               ledger.ConvertSlice(s.Runs, encodeRun),
		LastComplete:       ledger.ConvertValues(s.LastComplete, encodeExport),
		Problems:           ledger.ConvertSlice(s.Problems, encodeProblem),
		LegacyScan:         uint8(s.LegacyScan),
		PartialBackupTimes: s.PartialBackupTimes,
		UntimedBefore:      s.UntimedBefore,
		Coverage:           encodeCoverage(s.Coverage),
		Periods:            ledger.EncodePeriods(s.Periods),
		HasCheckedBindings: s.HasCheckedBindings,
		FirstVersionedRun:  s.FirstVersionedRun,
		HasCoverage:        s.HasCoverage,
	}
}

func (s *sourceState) DecodeStored(format byte, decoder *gob.Decoder) error {
	if format == bulk.FirstStateFormat {
		var first ledger.FirstSource
		err := decoder.Decode(&first)
		*s = decodeSource(first.Upgrade())
		s.LegacyScan = legacyScanAdvised
		return err
	}
	var stored ledger.Source
	err := decoder.Decode(&stored)
	*s = decodeSource(stored)
	return err
}

func decodeSource(stored ledger.Source) sourceState {
	return sourceState{
		RunID:              stored.RunID,
		StartedAt:          stored.StartedAt,
		IsUnfinished:       stored.IsUnfinished,
		Shards:             stored.Shards,
		LastSequence:       stored.LastSequence,
		LastRunNumber:      stored.LastRunNumber,
		PastExports:        ledger.ConvertSlice(stored.PastExports, decodePastExport),
		Runs:               ledger.ConvertSlice(stored.Runs, decodeRun),
		LastComplete:       ledger.ConvertValues(stored.LastComplete, decodeExport),
		Problems:           ledger.ConvertSlice(stored.Problems, decodeProblem),
		LegacyScan:         legacyScan(stored.LegacyScan),
		PartialBackupTimes: stored.PartialBackupTimes,
		UntimedBefore:      stored.UntimedBefore,
		Coverage:           decodeCoverage(stored.Coverage),
		Periods:            decodePeriods(stored.Periods, stored.Evidence, stored.Coverage),
		HasCheckedBindings: stored.HasCheckedBindings,
		FirstVersionedRun:  stored.FirstVersionedRun,
		HasCoverage:        stored.HasCoverage,
	}
}

func encodeExport(value order.Export) ledger.Export { return ledger.Export(value) }

func decodeExport(stored ledger.Export) order.Export { return order.Export(stored) }

func encodePastExport(value pastExport) ledger.PastExport {
	return ledger.PastExport{
		Fingerprint:      value.Fingerprint,
		InputFingerprint: value.InputFingerprint,
		Export:           encodeExport(value.Export),
		RunNumber:        value.RunNumber,
	}
}

func decodePastExport(stored ledger.PastExport) pastExport {
	return pastExport{
		Fingerprint:      stored.Fingerprint,
		InputFingerprint: stored.InputFingerprint,
		Export:           decodeExport(stored.Export),
		RunNumber:        stored.RunNumber,
	}
}

func encodeCoverage(value coverage) map[string][]ledger.Period {
	return ledger.ConvertValues(value, func(periods []period) []ledger.Period {
		return ledger.ConvertSlice(periods, func(p period) ledger.Period { return ledger.Period(p) })
	})
}

func decodeCoverage(stored map[string][]ledger.Period) coverage {
	return ledger.ConvertValues(stored, func(periods []ledger.Period) []period {
		return ledger.ConvertSlice(periods, func(p ledger.Period) period { return period(p) })
	})
}

func decodePeriods(stored map[string][]ledger.CoveredPeriod, evidence ledger.Evidence, covered map[string][]ledger.Period) listcoverage.Periods {
	if len(evidence.Proofs) > 0 {
		return convertEvidence(evidence, covered)
	}
	return ledger.DecodePeriods(stored)
}

func encodeRun(value run) ledger.Run {
	return ledger.Run{
		Number:           value.Number,
		Export:           encodeExport(value.Export),
		CompleteTypes:    value.CompleteTypes,
		ResolutionHash:   value.ResolutionHash,
		BaseURL:          value.BaseURL,
		PreviousBaseURL:  value.PreviousBaseURL,
		DependsOnOrder:   value.DependsOnOrder,
		ResolvesOrder:    value.ResolvesOrder,
		Finished:         ledger.ConvertSlice(value.Finished, encodeProblem),
		AwaitsUndo:       value.AwaitsUndo,
		FollowsLostRun:   value.FollowsLostRun,
		ChangesBindings:  value.ChangesBindings,
		UndoneAfter:      value.UndoneAfter,
		FirstUndoneAfter: value.FirstUndoneAfter,
		Coverage:         encodeCoverage(value.Coverage),
		Periods:          ledger.EncodePeriods(value.Periods),
	}
}

func decodeRun(stored ledger.Run) run {
	return run{
		Number:           stored.Number,
		Export:           decodeExport(stored.Export),
		CompleteTypes:    stored.CompleteTypes,
		ResolutionHash:   stored.ResolutionHash,
		BaseURL:          stored.BaseURL,
		PreviousBaseURL:  stored.PreviousBaseURL,
		DependsOnOrder:   stored.DependsOnOrder,
		ResolvesOrder:    stored.ResolvesOrder,
		Finished:         ledger.ConvertSlice(stored.Finished, decodeProblem),
		AwaitsUndo:       stored.AwaitsUndo,
		FollowsLostRun:   stored.FollowsLostRun,
		ChangesBindings:  stored.ChangesBindings,
		UndoneAfter:      stored.UndoneAfter,
		FirstUndoneAfter: stored.FirstUndoneAfter,
		Coverage:         decodeCoverage(stored.Coverage),
		Periods:          decodePeriods(stored.Periods, stored.Evidence, stored.Coverage),
	}
}

func encodeProblem(value sourceProblem) ledger.Problem {
	return ledger.Problem{
		Reason:        string(value.Kind),
		RunNumber:     value.RunNumber,
		Export:        encodeExport(value.Export),
		Types:         value.Types,
		CompleteTypes: value.CompleteTypes,
	}
}

func decodeProblem(stored ledger.Problem) sourceProblem {
	return sourceProblem{
		Kind:          problemKind(stored.Reason),
		RunNumber:     stored.RunNumber,
		Export:        decodeExport(stored.Export),
		Types:         stored.Types,
		CompleteTypes: stored.CompleteTypes,
	}
}
