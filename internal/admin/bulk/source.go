package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/admin/bulk/fhir"
	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/admin/bulk/plan"
)

const (
	registryKey = plan.StatePrefix + "sources"
	// maxPastExportCount is the number of a source's exports that import recognizes.
	maxPastExportCount = 100
	// minExportTime keeps the time of an export positive when others are placed before it.
	minExportTime = 1 << 20
	// modificationTolerance is how much older than imported files the files of a newer export can be,
	// as when several exports are copied together.
	modificationTolerance = time.Hour
)

var (
	// ErrPatientIDs means that an import would equate patient IDs that may belong to different people.
	ErrPatientIDs = errors.New("equal patient IDs may belong to different people, so no record was written; pass --patient-map or --shared-patient-ids")
	// ErrSuperseded means that a later import of the same source has started.
	ErrSuperseded = errors.New("another import of this source has started; wait until it ends")
)

// registry lists the sources in the order of their first imports.
type registry struct {
	Sources []registeredSource
}

type registeredSource struct {
	Name    string
	BaseURL string // of its absolute references; may be empty
	// DefinesPatientIDs is true of the first source, unless it has used a patient map.
	DefinesPatientIDs bool
	OwnsLegacyLists   bool // see merge.Source
}

// registerSource is one conditional write, so of two first imports that race, one is the second.
func (r *importRun) registerSource(ctx context.Context) error {
	name, baseURL := r.plan.Options.Source, r.plan.Export.BaseURL
	declaresPatientIDs := r.options.HasPatientMap || r.options.SharesPatientIDs
	var refusal error
	err := updateState(ctx, r, registryKey, func(state *registry) error {
		index := slices.IndexFunc(state.Sources, func(source registeredSource) bool { return source.Name == name })
		isNew := index < 0
		if isNew {
			index = len(state.Sources)
			state.Sources = append(state.Sources, registeredSource{Name: name, DefinesPatientIDs: index == 0, OwnsLegacyLists: !declaresPatientIDs})
		}
		source := state.Sources[index]
		switch {
		case declaresPatientIDs || !isNew && r.plan.Summary.ResourceCount == 0:
		case index > 0:
			refusal = fmt.Errorf("the source is %q, and the cluster's first source is %q: %w", name, state.Sources[0].Name, ErrPatientIDs)
		case isNew:
			refusal = r.compareLegacyPatients(ctx)
		case !source.DefinesPatientIDs:
			refusal = fmt.Errorf("source %q was imported with a patient map before: %w", name, ErrPatientIDs)
		case baseURL != "" && source.BaseURL != "" && baseURL != source.BaseURL:
			refusal = fmt.Errorf("the export's base URL is %.128q, and that of source %q is %.128q: %w", baseURL, name, source.BaseURL, ErrPatientIDs)
		}
		source.BaseURL, source.DefinesPatientIDs = cmp.Or(baseURL, source.BaseURL), source.DefinesPatientIDs && !r.options.HasPatientMap
		r.source = merge.Source{Name: name, OwnsLegacyLists: source.OwnsLegacyLists, Resolutions: r.options.Resolutions}
		if refusal != nil || !isNew && source == state.Sources[index] {
			return errUnchanged
		}
		state.Sources[index] = source
		return nil
	})
	return cmp.Or(err, refusal)
}

// compareLegacyPatients refuses a first source if most of its patients that the cluster
// already has are other people. Release 0.1.0 registered no source, so nothing else shows that.
func (r *importRun) compareLegacyPatients(ctx context.Context) error {
	var differentKeys []string
	storedCount := 0
	for key, patient := range r.plan.SamplePatients {
		readCtx, cancel := context.WithTimeout(ctx, r.options.getTimeout())
		record, err := r.records.Read(readCtx, key)
		if cancel(); err != nil {
			return describeRecordError(key, err)
		}
		if bundle := fhir.ParseBundle(record.Value); bundle != nil && len(bundle.Entries) > 0 {
			if storedCount++; fhir.AreOtherPatients(bundle.Entries[0].GetResource(), patient) {
				differentKeys = append(differentKeys, key)
			}
		}
	}
	if 2*len(differentKeys) > storedCount {
		return fmt.Errorf("%s has another name and birth date in the cluster: %w", slices.Min(differentKeys), ErrPatientIDs)
	}
	return nil
}

// sourceState is the record of one source.
type sourceState struct {
	// RunID is that of the last import to start. A lock would outlive a killed import, so instead each import supersedes the earlier ones.
	RunID        int64
	Shards       plan.ShardSet // those that may exist
	LastTime     int64         // the highest merge.Export.Time
	PastExports  []pastExport  // in the order of their first imports
	LastComplete map[string]merge.Export
}

type pastExport struct {
	Fingerprint uint64
	ModifiedAt  int64
	Time        int64
}

func (r *importRun) formatSourceKey() string { return plan.StatePrefix + r.source.Name + "/state" }

// beginRun supersedes the source's earlier imports, and places the export among theirs.
func (r *importRun) beginRun(ctx context.Context) (current sourceState, err error) {
	err = updateState(ctx, r, r.formatSourceKey(), func(state *sourceState) error {
		now := time.Now().UnixMicro()
		state.RunID = max(state.RunID+1, now) // with the clock, it also exceeds the IDs in shards that a backup read later
		r.runID, r.export = state.RunID, r.placeExport(state, now)
		current = *state
		return nil
	})
	return current, err
}

func (r *importRun) placeExport(state *sourceState, now int64) merge.Export {
	files := r.plan.Export
	export := merge.Export{Time: max(state.LastTime+1, files.LastUpdatedAt, minExportTime), Now: now}
	index := slices.IndexFunc(state.PastExports, func(past pastExport) bool { return past.Fingerprint == files.Fingerprint })
	if index >= 0 {
		export.Time, export.IsReplay = state.PastExports[index].Time, index < len(state.PastExports)-1
	} else {
		// Old files only suggest an old export. The earlier Time makes each difference a conflict, unless meta.lastUpdated decides.
		for _, past := range state.PastExports {
			if files.ModifiedAt > 0 && files.ModifiedAt < past.ModifiedAt-modificationTolerance.Microseconds() {
				export.Time = min(export.Time, past.Time-1)
			}
		}
		index = len(state.PastExports)
		state.PastExports = append(state.PastExports, pastExport{Fingerprint: files.Fingerprint, ModifiedAt: files.ModifiedAt})
	}
	export.MinTime = cmp.Or(files.LastUpdatedAt, export.Time)
	if exportedAt := r.options.ExportedAt; !exportedAt.IsZero() {
		export = merge.Export{Time: exportedAt.UnixMicro(), MinTime: exportedAt.UnixMicro(), IsExact: true, Now: now}
	}
	state.PastExports[index].Time, state.LastTime = export.Time, max(state.LastTime, export.Time)
	state.PastExports = state.PastExports[max(0, len(state.PastExports)-maxPastExportCount):]
	return export
}

// recordPlan stores what later imports need to know even if this one is interrupted.
func (r *importRun) recordPlan(ctx context.Context) error {
	return updateState(ctx, r, r.formatSourceKey(), func(state *sourceState) error {
		if state.RunID != r.runID {
			return ErrSuperseded
		}
		for index, bits := range r.plan.Shards {
			state.Shards[index] |= bits
		}
		if state.LastComplete == nil {
			state.LastComplete = map[string]merge.Export{}
		}
		for resourceType := range r.plan.CompleteTypes {
			last := state.LastComplete[resourceType]
			state.LastComplete[resourceType] = merge.Export{Time: max(last.Time, r.export.Time), MinTime: max(last.MinTime, r.export.MinTime)}
		}
		return nil
	})
}

// checkRun returns ErrSuperseded if a later import has started. It is called between storing an intent and
// writing its record. So a later import finds the intent of every write that can still take effect, and preempts it.
func (r *importRun) checkRun(ctx context.Context) error {
	state, _, err := readState[struct{ RunID int64 }](ctx, r, r.formatSourceKey())
	if err == nil && state.RunID != r.runID {
		return ErrSuperseded
	}
	return err
}
