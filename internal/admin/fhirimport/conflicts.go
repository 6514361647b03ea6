package fhirimport

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"pickett.example/maskstore/internal/admin/bulk"
	"pickett.example/maskstore/internal/admin/fhirimport/merge"
)

// The values of merge.Reason for a whole source. See docs/import-conflicts.md.
const (
	ReasonInterruptedImport merge.Reason = "interrupted-import" // the lists may lack changes of a run
	ReasonInterruptedUndo   merge.Reason = "interrupted-undo"   // the lists may still have changes of a run
	ReasonRestoredLedger    merge.Reason = "restored-ledger"    // the ledger may lack the imports since a backup
	ReasonLegacyLists       merge.Reason = "legacy-lists"       // the lists of release 0.1.0 have not been searched
)

// sourceProblem is an open conflict that concerns no one list.
type sourceProblem struct {
	Reason    merge.Reason
	RunNumber int64        // may be 0
	Export    merge.Export // of an interrupted import
	// Types are those that an interrupted import changes, and CompleteTypes those of which it removes the rest.
	Types, CompleteTypes []string
}

func (s *sourceState) addProblem(problem sourceProblem) {
	s.removeProblems(func(other sourceProblem) bool {
		return other.Reason == problem.Reason && other.RunNumber == problem.RunNumber
	})
	s.Problems = append(s.Problems, problem)
}

func (s *sourceState) removeProblems(isSolved func(sourceProblem) bool) {
	s.Problems = slices.DeleteFunc(s.Problems, isSolved)
}

// mayDismissProblem reports whether KeepStored closes problem in the run current. An interrupted run that can no longer
// be undone may have no other remedy, and a complete export at least checks the lists.
func (s *sourceState) mayDismissProblem(problem sourceProblem, current run) bool {
	isExpired := problem.RunNumber != 0 && s.findRun(problem.RunNumber) == nil
	return problem.Reason == ReasonRestoredLedger || isExpired && len(current.CompleteTypes) > 0
}

func (p sourceProblem) isInterruptedResolution() bool {
	return p.Reason == ReasonInterruptedImport && p.Export.Sequence == 0
}

func (p sourceProblem) getConflict(source string) merge.Conflict {
	conflict := merge.Conflict{Key: formatSourceKey(source), Reason: p.Reason}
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
	var mutex sync.Mutex // guards the calls of visit
	return visitShards(ctx, s.Options, state.Shards, func(ctx context.Context, shard int) error {
		stored, _, err := bulk.ReadState[ledgerShard](ctx, s, formatShardKey(source, shard))
		mutex.Lock()
		defer mutex.Unlock()
		for _, key := range slices.Sorted(maps.Keys(stored.Ledgers)) {
			for _, conflict := range stored.Ledgers[key].Conflicts {
				if err == nil {
					err = visit(conflict)
				}
			}
		}
		return err
	})
}
