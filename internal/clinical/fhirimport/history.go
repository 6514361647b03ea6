package fhirimport

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/listcoverage"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
)

const (
	// maxRunCount is the number of a source's last runs that can be undone. It is part of the stored format.
	maxRunCount = 10
	// maxPastExportCount is the number of a source's exports that import recognizes.
	maxPastExportCount = 100
)

// sourceState is the record of one source.
type sourceState struct {
	// RunID is that of the last command to start. A lock would outlive a killed
	// command, so instead each one supersedes the earlier ones.
	RunID         int64
	StartedAt     int64         // of the command with RunID, before it read its input; Unix microseconds
	IsUnfinished  bool          // the last command that wrote shards has not finished
	Shards        plan.ShardSet // those that may exist
	LastSequence  int64         // of order.Export
	LastRunNumber int64
	PastExports   []pastExport            // in the order of their first imports
	Runs          []run                   // those whose undo logs are kept; oldest first
	LastComplete  map[string]order.Export // by type, among the earlier runs
	Coverage      coverage                // of the earlier runs
	Periods       listcoverage.Periods    // of the earlier runs; unlike Coverage, they have no accepted gap
	Problems      []sourceProblem
	LegacyScan    legacyScan
	// PartialBackupTimes identifies the backups of which only a selection was restored, in Unix microseconds.
	PartialBackupTimes []int64
	// UntimedBefore is the RunID of the last command of release 0.3.0 or earlier, or 0. Those recorded no time
	// for an undated export without regular files, so it may be this new.
	UntimedBefore int64
	// HasCheckedBindings means that the bindings are known to agree with the ledger and with the charts. It is false
	// in a state from before bindings, after a restore, and from the first write of a command until its last.
	HasCheckedBindings bool
	// FirstVersionedRun is the number of the first run since the last one of release 0.6.0 or earlier, or 0 before it.
	// Those releases removed the version from a reference to a Medication.
	FirstVersionedRun int64
	// HasCoverage means that a command of release 0.8.0 or later has finished, so that every binding has a log.
	HasCoverage bool
}

type pastExport struct {
	Fingerprint      uint64
	InputFingerprint uint64 // 0 if it is unknown
	Export           order.Export
	RunNumber        int64 // that first imported it
}

// run is one import, together with its immediate repetitions.
type run struct {
	Number                   int64
	Export                   order.Export
	CompleteTypes            []string // sorted
	Coverage                 coverage
	Periods                  listcoverage.Periods
	ResolutionHash           uint64 // of the resolutions, if the run has no export
	BaseURL, PreviousBaseURL string // of the export and of the registeredSource before it; may be empty
	// DependsOnOrder means that the run may have ignored or deferred a change because of an earlier run's export.
	DependsOnOrder bool
	ResolvesOrder  bool            // an operator has decided the order of exports, which implies DependsOnOrder
	Finished       []sourceProblem // the interrupted imports that the run has finished
	// AwaitsUndo means that the run only skipped resources during an interrupted undo, and must be repeated after that.
	AwaitsUndo bool
	// FollowsLostRun means that a restored ledger already had changes of an export that the state lacks,
	// or that such an export may depend on the run's change of a binding.
	FollowsLostRun bool
	// ChangesBindings means that the run has confirmed or ended a binding. The runs before and after it have
	// different charts or persons, so none of them can be undone across it.
	ChangesBindings bool
	UndoneAfter     int64 // the source's LastRunNumber at the undo, or 0
	// FirstUndoneAfter is the UndoneAfter of the first undo that finished, once that was repeated, or 0.
	FirstUndoneAfter int64
}

func (r run) isUndone() bool { return r.UndoneAfter != 0 }

func formatSourceKey(source string) string { return bulk.StatePrefix + source + "/state" }

func formatRunID(source string, number int64) string { return fmt.Sprintf("%s-%d", source, number) }

// findRun returns nil unless the run's undo log is kept.
func (s *sourceState) findRun(number int64) *run {
	if index := slices.IndexFunc(s.Runs, func(r run) bool { return r.Number == number }); index >= 0 {
		return &s.Runs[index]
	}
	return nil
}

// isUndone reports whether the run with number was undone, and has not expired since.
func (s *sourceState) isUndone(number int64) bool {
	found := s.findRun(number)
	return found != nil && found.isUndone()
}

// findFirstRevertedRun returns the number of the first undone run whose log an undo must apply. Those are the runs with
// unfinished undos, and the earlier ones whose undos have left a resource to such a run.
func (s *sourceState) findFirstRevertedRun() int64 {
	first := s.LastRunNumber
	for _, problem := range s.Problems {
		if problem.Kind == problemInterruptedUndo {
			first = min(first, problem.RunNumber)
		}
	}
	for _, earlier := range slices.Backward(s.Runs) {
		if earlier.UndoneAfter >= first {
			first = min(first, earlier.Number)
		}
	}
	return first
}

// placeExport returns the evidence for the age of an export. exportedAt may be zero.
func (s *sourceState) placeExport(files fhir.Export, exportedAt time.Time) order.Export {
	export := order.Export{MinTime: files.LastUpdatedAt, ModifiedAt: files.ModifiedAt, Sequence: s.LastSequence + 1}
	if !exportedAt.IsZero() {
		export.Time = exportedAt.UnixMicro()
	}
	for _, past := range slices.Backward(s.PastExports) {
		// Without regular files, only its stated time tells a new export with the same content.
		addsTime := past.Export.Time == 0 && past.Export.Sequence == s.LastSequence
		isOtherPipe := files.ModifiedAt == 0 && export.Time != past.Export.Time && !addsTime
		if past.Fingerprint == files.Fingerprint && !isOtherPipe {
			export.Sequence, export.Time = past.Export.Sequence, cmp.Or(export.Time, past.Export.Time)
			export.ModifiedAt = cmp.Or(export.ModifiedAt, past.Export.ModifiedAt)
			break
		}
	}
	if export.Time == 0 && export.ModifiedAt == 0 {
		export.ModifiedAt = time.Now().UnixMicro() // nothing else limits how new it may be
	}
	return export
}

// listSequences returns the sequence numbers of export, whose files may have been imported with other flags before.
func (s *sourceState) listSequences(files fhir.Export, export order.Export) []int64 {
	sequences := []int64{export.Sequence}
	for _, past := range s.PastExports {
		isOtherPipe := files.ModifiedAt == 0 && export.Time != past.Export.Time
		if past.InputFingerprint == files.InputFingerprint && past.InputFingerprint != 0 && !isOtherPipe {
			sequences = append(sequences, past.Export.Sequence)
		}
	}
	return sequences
}

// repeatsLastRun reports whether next has the input of the last run, and so continues that run.
func (s *sourceState) repeatsLastRun(next run) bool {
	if len(s.Runs) == 0 {
		return false
	}
	last := s.Runs[len(s.Runs)-1]
	hasSameInput := last.Export == next.Export && last.ResolutionHash == next.ResolutionHash
	return !last.isUndone() && hasSameInput && slices.Equal(last.CompleteTypes, next.CompleteTypes)
}

// addRun returns the number of next, which is at least minNumber unless next repeats the last run.
func (s *sourceState) addRun(next run, files fhir.Export, minNumber int64) int64 {
	if s.repeatsLastRun(next) {
		last := &s.Runs[len(s.Runs)-1]
		last.DependsOnOrder, last.ResolvesOrder = true, last.ResolvesOrder || next.ResolvesOrder
		last.AwaitsUndo = false
		last.ChangesBindings = last.ChangesBindings || next.ChangesBindings
		return last.Number
	}
	next.Number, next.DependsOnOrder = max(s.LastRunNumber+1, minNumber), true
	s.Runs, s.LastRunNumber = append(s.Runs, next), next.Number
	s.LastSequence = max(s.LastSequence, next.Export.Sequence)
	isKnown := slices.ContainsFunc(s.PastExports, func(past pastExport) bool { return past.Export == next.Export })
	if !isKnown && next.Export.Sequence != 0 {
		s.PastExports = append(s.PastExports, pastExport{files.Fingerprint, files.InputFingerprint, next.Export, next.Number})
		s.PastExports = s.PastExports[max(0, len(s.PastExports)-maxPastExportCount):]
	}
	// The steps of a run can lead back to the state of an earlier run that was undone later, so they expire with it.
	for lastExpired := next.Number - maxRunCount; s.Runs[0].Number <= lastExpired; s.Runs = s.Runs[1:] {
		s.Periods = s.getPeriods(s.Runs[:1])
		s.Coverage = s.getCoverage(s.Runs[:1])
		s.LastComplete, lastExpired = s.getLastComplete(s.Runs[:1]), max(lastExpired, s.Runs[0].UndoneAfter)
	}
	return next.Number
}

// getLastComplete returns s.LastComplete after runs.
func (s *sourceState) getLastComplete(runs []run) map[string]order.Export {
	lastComplete := map[string]order.Export{}
	for resourceType, export := range s.LastComplete {
		lastComplete[resourceType] = s.addModificationTime(export)
	}
	for _, r := range runs {
		if r.isUndone() {
			continue
		}
		for _, resourceType := range r.CompleteTypes {
			last := lastComplete[resourceType]
			// A date in the future must not make every later export look old.
			isMisdated := last.IsMisdated() && r.Export.ModifiedAt > last.ModifiedAt
			// No row records the absence of a resource that was never seen, so an undated export must remain a rival here.
			lastComplete[resourceType] = last.AddUnorderedRival(r.Export)
			if isMisdated || !r.Export.MayPrecede(last) {
				lastComplete[resourceType] = r.Export.AddUnorderedRival(last)
			}
		}
	}
	return lastComplete
}

// getBaseURL returns current, the source's base URL, without the changes of its undone runs.
func (s *sourceState) getBaseURL(current string) string {
	for _, r := range slices.Backward(s.Runs) {
		switch {
		case r.BaseURL == "":
		case !r.isUndone():
			return r.BaseURL
		default:
			current = r.PreviousBaseURL
		}
	}
	return current
}

// findFinishedUndo returns nil unless an earlier undo of the run with number has finished.
func (s *sourceState) findFinishedUndo(source string, number int64) *EarlierUndo {
	isInterrupted := func(problem sourceProblem) bool {
		return problem.Kind == problemInterruptedUndo && problem.RunNumber == number
	}
	undone := s.findRun(number)
	if !s.isUndone(number) || (undone.FirstUndoneAfter == 0 && slices.ContainsFunc(s.Problems, isInterrupted)) {
		return nil
	}
	for _, later := range slices.Backward(s.Runs) {
		if later.Number > cmp.Or(undone.FirstUndoneAfter, undone.UndoneAfter) && !later.isUndone() {
			return &EarlierUndo{LaterRunID: formatRunID(source, later.Number)}
		}
	}
	return &EarlierUndo{}
}

// markUndone removes the run from the source's history, or says why it cannot be undone.
func (s *sourceState) markUndone(source string, number int64) error {
	undone := s.findRun(number)
	switch id := formatRunID(source, number); {
	case number > s.LastRunNumber:
		return fmt.Errorf("source %q has no run %s; its last is number %d", source, id, s.LastRunNumber)
	case undone == nil:
		return fmt.Errorf(
			"run %s can no longer be undone, because a source keeps the undo logs of at most %d runs",
			id,
			maxRunCount,
		)
	case undone.FollowsLostRun:
		return fmt.Errorf("run %s cannot be undone, because a restored backup may lack earlier states of its changes, "+
			"or a later run that depends on them; import a new complete export instead", id)
	}
	isRepeated := false
	for _, later := range slices.Backward(s.Runs) {
		if later.Number <= number || later.isUndone() {
			continue
		}
		if later.DependsOnOrder && (!later.AwaitsUndo || !undone.isUndone()) {
			return fmt.Errorf(
				"run %s was interrupted, or dealt with exports out of order, so it may depend on run %s; "+
					"undo it first, and import its files again afterwards",
				formatRunID(source, later.Number),
				formatRunID(source, number),
			)
		}
		if !undone.isUndone() && (undone.ChangesBindings || later.ChangesBindings) {
			return fmt.Errorf("run %s followed run %s, and one of them has confirmed or ended a binding of a patient; "+
				"undo it first, and import its files again afterwards",
				formatRunID(source, later.Number), formatRunID(source, number))
		}
		isRepeated = isRepeated || later.Export.Sequence == undone.Export.Sequence
	}
	if undone.FirstUndoneAfter == 0 && s.findFinishedUndo(source, number) != nil {
		undone.FirstUndoneAfter = undone.UndoneAfter
	}
	undone.UndoneAfter = s.LastRunNumber
	for _, problem := range s.Problems { // This undo finishes those, so its repetition needs their logs too.
		if interrupted := s.findRun(problem.RunNumber); problem.Kind == problemInterruptedUndo && interrupted != nil {
			interrupted.UndoneAfter = s.LastRunNumber
		}
	}
	s.PastExports = slices.DeleteFunc(s.PastExports, func(past pastExport) bool {
		first := s.findRun(past.RunNumber)
		return first != nil && first.isUndone() && past.Export.Sequence == undone.Export.Sequence && !isRepeated
	})
	for _, problem := range undone.Finished {
		s.addProblem(problem)
	}
	undone.Finished = nil
	s.addProblem(sourceProblem{Kind: problemInterruptedUndo, RunNumber: number})
	return nil
}
