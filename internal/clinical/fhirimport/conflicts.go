package fhirimport

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
)

// problemKind is the cause of a sourceProblem. Its values are stored.
type problemKind string

const (
	problemInterruptedImport problemKind = "interrupted-import"
	problemInterruptedUndo   problemKind = "interrupted-undo"
	problemLegacyLists       problemKind = "legacy-lists"
	problemRestoredLists     problemKind = "restored-lists"
	problemRestoredLedger    problemKind = "restored-ledger"
)

// problemConflicts has the conflict of each kind, without its source and its run.
var problemConflicts = map[problemKind]merge.Conflict{
	problemInterruptedImport: {
		Reason: merge.ReasonUnfinishedRun,
		Detail: "the lists may lack changes of this import; run it again, or undo it",
	},
	problemInterruptedUndo: {
		Reason: merge.ReasonUnfinishedRun,
		Detail: "the undo of this run was interrupted; run the undo again",
	},
	problemLegacyLists: {
		Reason: merge.ReasonUnfinishedRun,
		Detail: "lists that predate the ledger may have entries of this source; run one import with admin.toml",
	},
	problemRestoredLists: {
		Reason:   merge.ReasonRestored,
		Resource: "lists",
		Detail:   "lists may be older than the source's last imports; run any import of the source",
	},
	problemRestoredLedger: {
		Reason:   merge.ReasonRestored,
		Resource: "ledger",
		Detail:   "the ledger may lack the imports since the backup; run them again, then pass this line to --keep-stored",
	},
}

// sourceProblem is an open conflict that concerns no one list.
type sourceProblem struct {
	Kind      problemKind
	RunNumber int64        // may be 0
	Export    order.Export // of an interrupted import
	// Types are those that an interrupted import changes, and CompleteTypes those of which it removes the rest.
	Types, CompleteTypes []string
}

func (s *sourceState) addProblem(problem sourceProblem) {
	s.removeProblems(func(other sourceProblem) bool {
		return other.Kind == problem.Kind && other.RunNumber == problem.RunNumber
	})
	s.Problems = append(s.Problems, problem)
}

func (s *sourceState) removeProblems(isSolved func(sourceProblem) bool) {
	s.Problems = slices.DeleteFunc(s.Problems, isSolved)
}

func (s *sourceState) hasRestoredLedger() bool {
	return slices.ContainsFunc(s.Problems, func(problem sourceProblem) bool { return problem.Kind == problemRestoredLedger })
}

// keepsStored reports whether the command passes the conflict of problem to KeepStored.
func (r *importRun) keepsStored(problem sourceProblem) bool {
	return r.options.Resolutions[problem.getConflict(r.source.Name).WithoutDetail()] == merge.KeepStored
}

// mayDismissProblem reports whether KeepStored closes problem in the run current. An interrupted run that has expired or
// changes bindings may have no other remedy, and a complete export at least checks the lists.
func (s *sourceState) mayDismissProblem(problem sourceProblem, current run) bool {
	found := s.findRun(problem.RunNumber)
	mayLackRemedy := problem.RunNumber != 0 && (found == nil || found.ChangesBindings && !found.isUndone())
	return problem.Kind == problemRestoredLedger || mayLackRemedy && len(current.CompleteTypes) > 0
}

func (p sourceProblem) isInterruptedResolution() bool {
	return p.Kind == problemInterruptedImport && p.Export.Sequence == 0
}

func (p sourceProblem) getConflict(source string) merge.Conflict {
	conflict := problemConflicts[p.Kind]
	conflict.Key = formatSourceKey(source)
	if p.RunNumber != 0 {
		conflict.Resource = formatRunID(source, p.RunNumber)
	}
	return conflict
}

// VisitConflicts calls visit, one call at a time, for each open conflict of a source, or of all if source is empty.
func (c *Cluster) VisitConflicts(
	ctx context.Context,
	options bulk.Options,
	source string,
	visit func(string, merge.Conflict) error,
) error {
	store := &bulk.StateStore{Cluster: c.Cluster, Options: options}
	sources, err := readSources(ctx, store, source)
	for _, registered := range sources {
		if err == nil {
			err = visitConflicts(ctx, store,
				registered.Name,
				func(conflict merge.Conflict) error { return visit(registered.Name, conflict) },
			)
		}
	}
	return err
}

// readSources returns the source called name, or all if name is empty.
func readSources(ctx context.Context, s *bulk.StateStore, name string) ([]registeredSource, error) {
	state, _, err := bulk.ReadState[registry](ctx, s, registryKey)
	if err != nil || name == "" {
		return state.Sources, err
	}
	if index := state.findSource(name); index >= 0 {
		return state.Sources[index : index+1], nil
	}
	return nil, fmt.Errorf("the cluster has no source %q", name)
}

func visitConflicts(ctx context.Context, s *bulk.StateStore, source string, visit func(merge.Conflict) error) error {
	state, _, err := bulk.ReadState[sourceState](ctx, s, formatSourceKey(source))
	for _, problem := range state.Problems {
		if err == nil {
			err = visit(problem.getConflict(source))
		}
	}
	if err != nil {
		return err
	}
	erasures, err := s.ReadErasures(ctx)
	if err != nil {
		return err
	}
	var mutex sync.Mutex // guards the calls of visit
	return visitShards(ctx, s.Options, state.Shards, func(ctx context.Context, shard int) (int, error) {
		stored, encodedBytes, err := bulk.ReadState[ledgerShard](ctx, s, formatShardKey(source, shard))
		removeErasedCharts(&stored, erasures)
		conflicts := listBindingConflicts(source, stored.Bindings)
		for _, key := range slices.Sorted(maps.Keys(stored.Ledgers)) {
			conflicts = append(conflicts, stored.Ledgers[key].Conflicts...)
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, conflict := range conflicts {
			if err == nil {
				err = visit(conflict)
			}
		}
		return encodedBytes, err
	})
}
