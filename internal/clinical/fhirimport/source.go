package fhirimport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

const registryKey = bulk.StatePrefix + "sources"

var (
	// ErrPatientIDs means that an import would equate patient IDs that may belong to different people.
	ErrPatientIDs = errors.New("equal patient IDs may belong to different people, so no record was written; pass --patient-map or --shared-patient-ids")
	// ErrSuperseded means that a later import or undo of the same source has started.
	ErrSuperseded = errors.New("another import or undo of this source has started, or an erasure; wait until it ends")
)

// registry lists the sources in the order of their first imports.
type registry struct {
	Sources               []registeredSource
	admitsEarlierReleases bool // the record has an earlier format, which the next write replaces
}

type registeredSource struct {
	Name    string
	BaseURL string // of its absolute references; may be empty
	// DefinesPatientIDs is true of the first source, unless it has used a patient map.
	DefinesPatientIDs bool
	OwnsLegacyLists   bool   // see merge.Source
	Site              string // whose hosts may change the source; may be empty
}

// findSource returns -1 if no source is called name.
func (r *registry) findSource(name string) int {
	return slices.IndexFunc(r.Sources, func(source registeredSource) bool { return source.Name == name })
}

// registerSource is one conditional write, so of two first imports that race, one is the second.
// With isCheck it writes nothing, because the import may yet be refused.
func (r *importRun) registerSource(ctx context.Context, isCheck bool) error {
	name, baseURL := r.plan.Options.Source, r.plan.Export.BaseURL
	declaresPatientIDs := r.options.HasPatientMap || r.options.SharesPatientIDs
	var refusal error
	err := bulk.UpdateState(ctx, r.store, registryKey, func(state *registry) error {
		index := state.findSource(name)
		isNew := index < 0
		if isNew {
			index = len(state.Sources)
			state.Sources = append(state.Sources, registeredSource{Name: name, DefinesPatientIDs: index == 0, OwnsLegacyLists: !declaresPatientIDs})
		}
		r.wasUnregistered, r.hasOtherSources = isNew, len(state.Sources) > 1
		source := state.Sources[index]
		refusal = r.checkSite(source)
		switch {
		case isNew && !r.plan.HasExport():
			refusal = fmt.Errorf("the cluster has no source %q", name)
		case refusal != nil, declaresPatientIDs:
		case baseURL != "" && source.BaseURL != "" && baseURL != source.BaseURL:
			refusal = fmt.Errorf("the export's base URL is %.128q, and that of source %q is %.128q: %w", baseURL, name, source.BaseURL, ErrPatientIDs)
		case !isNew && !r.plan.NamesPatients:
			if isCheck && source.DefinesPatientIDs && r.plan.HasExport() { // this export would end that refusal
				refusal = r.checkUndoneSource(ctx, state)
			}
		case index > 0:
			refusal = fmt.Errorf("the source is %q, and the cluster's first source is %q: %w", name, state.Sources[0].Name, ErrPatientIDs)
		case !source.DefinesPatientIDs:
			refusal = fmt.Errorf("source %q was imported with a patient map before: %w", name, ErrPatientIDs)
		case isCheck:
			refusal = cmp.Or(r.checkUndoneSource(ctx, state), r.comparePatients(ctx, isNew))
		}
		source.Site = r.selectSite(source)
		r.previousBaseURL = source.BaseURL
		r.definesPatientIDs = source.DefinesPatientIDs
		source.BaseURL, source.DefinesPatientIDs = cmp.Or(baseURL, source.BaseURL), source.DefinesPatientIDs && !r.options.HasPatientMap
		r.source.Name, r.source.OwnsLegacyLists, r.source.Resolutions = name, source.OwnsLegacyLists, r.options.Resolutions
		if refusal != nil || isCheck || !isNew && source == state.Sources[index] && !state.admitsEarlierReleases {
			return bulk.ErrUnchanged
		}
		state.Sources[index] = source
		return nil
	})
	return cmp.Or(err, refusal)
}

// checkBaseURL refuses a base URL that is new for the source, and that only the export's references and deletions show.
// They may be about another server's resources, whose IDs mean other patients.
func (r *importRun) checkBaseURL() error {
	baseURL := r.plan.Export.BaseURL
	isOwnURL := r.plan.Options.BaseURL != "" || (r.options.Request != nil && r.options.Request.HasBaseURL(baseURL))
	if baseURL == "" || baseURL == r.previousBaseURL || isOwnURL {
		return nil
	}
	for resourceType, entryCount := range r.result.EntryCounts {
		// Patients and Medications need no references, so they show no base URL of the earlier exports.
		if entryCount > 0 && resourceType != "Patient" && resourceType != "Medication" {
			return fmt.Errorf("the export's references or deletions have the base URL %.128q, unlike the source's earlier "+
				"ones, so they may name another server, and no list was written; pass the exporting server's with --base-url", baseURL)
		}
	}
	return nil
}

// checkLostSource opens the conflict of a restored ledger if the source has runs, but the registry has lost it.
// A restore takes the sources from the registry and the backup, so it has not opened that conflict.
func (r *importRun) checkLostSource(ctx context.Context) error {
	if !r.wasUnregistered || len(r.state.Runs) == 0 {
		return nil
	}
	// Another command may have registered the source and recorded its run since the first read.
	sources, _, err := bulk.ReadState[registry](ctx, r.store, registryKey)
	if err != nil || sources.findSource(r.source.Name) >= 0 {
		return err
	}
	return r.updateSource(ctx, func(state *sourceState) error {
		runID := state.RunID
		state.addRestoreProblem(problemRestoredLedger)
		state.RunID = runID // this command continues
		return nil
	})
}

// checkUndoneSource refuses the first source if all its exports were undone, and the patient IDs may be another's.
func (r *importRun) checkUndoneSource(ctx context.Context, sources *registry) error {
	if len(sources.Sources) == 1 {
		return nil
	}
	name := sources.Sources[0].Name
	state, _, err := bulk.ReadState[sourceState](ctx, r.store, formatSourceKey(name))
	if err == nil && len(state.PastExports) == 0 {
		return fmt.Errorf("source %q has no import that was not undone, and the cluster has other sources: %w", name, ErrPatientIDs)
	}
	return err
}

// revertBaseURL removes the base URLs of the undone runs from the registry.
func (r *importRun) revertBaseURL(ctx context.Context) error {
	return bulk.UpdateState(ctx, r.store, registryKey, func(state *registry) error {
		for index, source := range state.Sources {
			if baseURL := r.state.getBaseURL(source.BaseURL); source.Name == r.source.Name && baseURL != source.BaseURL {
				state.Sources[index].BaseURL = baseURL
				return nil
			}
		}
		if state.admitsEarlierReleases {
			return nil
		}
		return bulk.ErrUnchanged
	})
}

// comparePatients refuses the first source if most of its patients that the cluster already has are other people.
// A known source may have corrected one patient's identity, which is a conflict of that patient's binding.
func (r *importRun) comparePatients(ctx context.Context, isNewSource bool) error {
	var differentKeys []string
	storedCount := 0
	for key, patient := range r.plan.SamplePatients {
		record, err := r.readSample(ctx, key)
		if err != nil {
			return err
		}
		if bundle := fhir.ParseBundle(record.Value); bundle != nil && len(bundle.Entries) > 0 {
			person := identity.ParsePerson(patient)
			isSame := func(entry *fhir.Entry) bool { return !person.IsUnrelated(identity.ParsePerson(entry.GetResource())) }
			if storedCount++; !slices.ContainsFunc(bundle.Entries, isSame) {
				differentKeys = append(differentKeys, key)
			}
		}
	}
	if 2*len(differentKeys) > storedCount && (isNewSource || len(differentKeys) > 1) {
		return fmt.Errorf("%s has another name and birth date in the cluster: %w", slices.Min(differentKeys), ErrPatientIDs)
	}
	return nil
}

// readSample returns no value for a record that does not decrypt, which the merge reports.
func (r *importRun) readSample(ctx context.Context, key string) (records.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, r.options.GetTimeout())
	defer cancel()
	record, err := r.Records.Read(ctx, key)
	if errors.Is(err, records.ErrUndecryptable) {
		return records.Record{}, nil
	}
	return record, bulk.DescribeRecordError(key, err)
}

// CommandStart is the moment before an import reads its input, which can take long.
type CommandStart struct {
	time  int64 // Unix microseconds
	runID int64 // of the source's state at that time
}

// ReadCommandStart returns ImportOptions.Start for an import of source.
func (c *Cluster) ReadCommandStart(ctx context.Context, options bulk.Options, source string) (CommandStart, error) {
	startedAt := time.Now().UnixMicro()
	state, _, err := bulk.ReadState[stateHeader](ctx, &bulk.StateStore{Cluster: c.Cluster, Options: options}, formatSourceKey(source))
	return CommandStart{startedAt, state.RunID}, err
}

// beginCommand supersedes the source's earlier commands, unless check fails. Only r.state keeps what check changes.
func (r *importRun) beginCommand(ctx context.Context, check func(*sourceState) error) error {
	var refusal, err error
	if r.erasures, err = r.store.ReadErasures(ctx); err != nil {
		return err
	}
	key := formatSourceKey(r.source.Name)
	err = r.store.UpdateRecord(ctx, key, func(current records.Record) (next envelope.Plaintext, err error) {
		if r.state, _, err = bulk.DecodeState[sourceState](current.Plaintext); err != nil {
			return next, err
		}
		if start := r.options.Start; start.time != 0 && r.state.RunID != start.runID && r.state.StartedAt > start.time && !r.options.IsDryRun {
			return next, ErrSuperseded
		}
		r.state.boundUntimedExports()
		r.state.StartedAt = cmp.Or(r.options.Start.time, time.Now().UnixMicro())
		// With the clock, the ID also exceeds those in shards that a backup read later than the state.
		r.state.RunID, r.legacyScan = max(r.state.RunID+1, time.Now().UnixMicro()), r.state.LegacyScan
		r.needsFence = r.state.IsUnfinished && !r.options.IsDryRun
		next.Value, err = bulk.EncodeState(&r.state)
		if refusal = check(&r.state); refusal != nil {
			return next, bulk.ErrUnchanged
		}
		return next, err
	})
	return cmp.Or(err, refusal)
}

// updateSource applies change to the source's state, and adds the shards that the plan will write.
func (r *importRun) updateSource(ctx context.Context, change func(*sourceState) error) error {
	if r.options.IsDryRun {
		return change(&r.state)
	}
	isFirstWrite := !r.hasBegunWriting
	r.hasBegunWriting = true
	err := bulk.UpdateState(ctx, r.store, formatSourceKey(r.source.Name), func(state *sourceState) error {
		if state.RunID != r.state.RunID {
			return ErrSuperseded
		}
		state.Shards.AddShards(r.plan.Shards)
		state.IsUnfinished = true
		err := change(state)
		r.state = *state
		return err
	})
	if err != nil || !isFirstWrite {
		return err
	}
	return r.checkErasures(ctx)
}

// finishCommand applies change to the source's state, and reports the problems that remain.
func (r *importRun) finishCommand(ctx context.Context, change func(*sourceState)) error {
	err := r.updateSource(ctx, func(state *sourceState) error {
		change(state)
		// Each command visits the lists that such a run left unfinished, and reports their conflicts.
		state.removeProblems(sourceProblem.isInterruptedResolution)
		state.IsUnfinished = false
		return nil
	})
	for _, problem := range r.state.Problems {
		if err == nil {
			err = r.reportConflict(problem.getConflict(r.source.Name))
		}
	}
	return err
}

// checkRun returns ErrSuperseded if a later command has started. It is called between storing an intent and
// writing its record. So a later command finds the intent of every write that can still take effect, and preempts it.
func (r *importRun) checkRun(ctx context.Context) error {
	state, _, err := bulk.ReadState[stateHeader](ctx, r.store, formatSourceKey(r.source.Name))
	if err == nil && state.RunID != r.state.RunID {
		return ErrSuperseded
	}
	return err
}
