// Package plan turns an export and the ledgers of earlier imports into the changes of each list.
//
// Neither need fit in memory. One external sort brings together all that is known about a resource,
// which finds those that are outdated, moved or removed. Another groups the resources by list.
package plan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/order"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/progress"
	"pickett.example/maskstore/internal/util/spill"
)

const (
	defaultSortBufferBytes = 128 << 20
	maxSamplePatientCount  = 32
)

// Options configure Load.
type Options struct {
	fhir.Options
	// IsComplete means that the export has all of the source's resources of RequestedTypes or, without those, of the types in it.
	IsComplete         bool
	RequestedTypes     []string // the export's _type; empty if it is unknown
	EmptyTypes         []string // of which the source has no resource
	TemporaryDirectory string   // empty means the system's
	SortBufferBytes    int      // 0 means 128 MiB
	OmitOversized      bool     // omit a Bundle above wire.MaxValueBytes instead of refusing the input
}

// Summary describes a valid input.
type Summary struct {
	ResourceCount   int64 `json:"resources"`  // in the patients' lists
	DuplicateCount  int64 `json:"duplicates"` // repeated resources, of which the newest is kept
	DeletionCount   int64 `json:"deletions"`
	MedicationCount int64 `json:"medications"`
	ExcludedCount   int64 `json:"excluded"`   // lines with one of Options.ExcludedStatuses
	IncompleteCount int64 `json:"incomplete"` // see fhir.Resource.IsIncomplete
	LogEventCount   int64 `json:"logEvents"`
	// WithoutPatient counts, by type, the resources that belong to no patient and so to no Bundle.
	WithoutPatient map[string]int64 `json:"withoutPatient"`
	OversizedKeys  []string         `json:"oversizedKeys"` // omitted under Options.OmitOversized
	RecordCount    int64            `json:"records"`
	ValueBytes     int64            `json:"valueBytes"` // without the Medications
}

// Plan is a validated export. Call AddLedger for each ledger of the source, then DecideChanges, and then VisitLists.
type Plan struct {
	Options Options
	Export  fhir.Export
	Summary Summary
	// CompleteTypes are the types of which the export has every resource.
	CompleteTypes map[string]bool
	// Types are those of which the export may change a resource.
	Types map[string]bool
	// ExportedTypes are those of Types that the server has evidently exported, which a deletion does not show.
	ExportedTypes map[string]bool
	// NamesPatients means that a resource has a patient, even if no list takes that resource.
	NamesPatients bool
	// Shards has the shard of every list that VisitLists visits.
	Shards ShardSet
	// SamplePatients has some Patient resources of the export, by key.
	SamplePatients map[string][]byte
	SampleKeys     []string // of some lists of the export
	// Claims has what the export says about each patient, by GetPatientShard.
	Claims *ShardQueue[identity.Claim]

	byName, byList    *spill.Sorter
	history           History
	fileTimes         map[string]int64 // by type, the lowest known fhir.Resource.ModifiedAt of its resources
	comparison        Comparison
	hasPatientRemoval atomic.Bool
	linkedPatientKeys sync.Map                      // see IsLinkedPatient
	oversizedRows     map[string]map[fhir.Name]bool // by key, the names in the ledgers of Summary.OversizedKeys
	statedLinks       map[string][]statedLink       // by key
}

// NewPlan returns a Plan without an export. The caller must close it.
func NewPlan(options Options) *Plan {
	bufferBytes := cmp.Or(options.SortBufferBytes, defaultSortBufferBytes)
	return &Plan{
		Types:          map[string]bool{},
		ExportedTypes:  map[string]bool{},
		Options:        options,
		fileTimes:      map[string]int64{},
		oversizedRows:  map[string]map[fhir.Name]bool{},
		statedLinks:    map[string][]statedLink{},
		Summary:        Summary{WithoutPatient: map[string]int64{}, OversizedKeys: []string{}},
		SamplePatients: map[string][]byte{},
		CompleteTypes:  map[string]bool{},
		Claims:         NewShardQueue[identity.Claim](options),
		byName:         spill.NewSorter(options.TemporaryDirectory, bufferBytes/4),
		byList:         spill.NewSorter(options.TemporaryDirectory, bufferBytes/4*3),
	}
}

// Load reads and validates an export, or returns a *fhir.InputError. The caller must close the Plan.
func Load(ctx context.Context, options Options) (*Plan, error) {
	p := NewPlan(options)
	var err error
	if p.Export, err = fhir.ReadExport(ctx, options.Options, p.addResource); err == nil {
		err = p.checkUnsupportedTypes()
	}
	if err == nil {
		p.addCompleteTypes()
		p.Summary.LogEventCount = p.Export.LogEventCount
		err = p.checkGroups(ctx)
	}
	if err == nil {
		err = p.addLinkVisits()
	}
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

// checkUnsupportedTypes refuses an export that may lack some resources of a type. An issue may name Patient
// as part of the request's path, and a missing Patient only makes its chart unknown.
func (p *Plan) checkUnsupportedTypes() error {
	for _, resourceType := range slices.Sorted(maps.Keys(p.Export.UnsupportedTypes)) {
		if p.ExportedTypes[resourceType] && resourceType != "Patient" {
			return fmt.Errorf("the export is partial: it has %s resources, and an issue with the code not-supported that names that type; "+
				"export again, or import only the other files, with --allow-gap in place of --complete and --since", resourceType)
		}
	}
	return nil
}

// addCompleteTypes adds the types that the options declare complete, apart from those that the server may have left out.
func (p *Plan) addCompleteTypes() {
	completeTypes := slices.Clone(p.Options.EmptyTypes)
	for _, resourceType := range p.Options.RequestedTypes {
		if p.Options.IsComplete && !p.MayOmitType(resourceType) {
			completeTypes = append(completeTypes, resourceType)
		}
	}
	for _, resourceType := range completeTypes {
		if !fhir.Name(resourceType).IsMedication() { // only a deletion removes a Medication
			p.CompleteTypes[resourceType] = true
			p.Types[resourceType], p.ExportedTypes[resourceType] = true, true
		}
	}
}

// MayOmitType reports whether the export has no resource of resourceType, and the server has not supported all of the request.
func (p *Plan) MayOmitType(resourceType string) bool {
	return p.Export.UnsupportedTypes != nil && !p.ExportedTypes[resourceType]
}

// HasFiles is also true for a manifest that lists no file, as that of an incremental export without changes.
func (p *Plan) HasFiles() bool {
	return p.Options.ManifestFiles != nil || len(p.Options.Paths)+len(p.Options.DeletedPaths) > 0
}

// HasExport is false if the plan has no files and no empty types, as when a run only resolves conflicts.
func (p *Plan) HasExport() bool { return p.HasFiles() || len(p.Options.EmptyTypes) > 0 }

// Close deletes the temporary files.
func (p *Plan) Close() error {
	return errors.Join(p.Claims.Close(), p.byName.Close(), p.byList.Close())
}

// RequiresEmptyType reports whether only Options.EmptyTypes makes the export complete for resourceType.
func (p *Plan) RequiresEmptyType(resourceType string) bool {
	isRequested := len(p.Options.RequestedTypes) == 0 || slices.Contains(p.Options.RequestedTypes, resourceType)
	return slices.Contains(p.Options.EmptyTypes, resourceType) && (!p.Options.IsComplete || !isRequested)
}

func (p *Plan) addResource(resource fhir.Resource) error {
	if resourceType := resource.Name.GetType(); resource.Text != nil && p.RequiresEmptyType(resourceType) {
		return fmt.Errorf("the export has %s, so that type is not empty, and no record was written; omit --empty-type %s",
			resource.Name, resourceType)
	}
	state := order.SourceState{
		Presence:  order.Present,
		Digest:    resource.Digest,
		UpdatedAt: resource.UpdatedAt,

		VersionNumber: resource.VersionNumber,
	}
	named := item{kind: kindResource, state: state, keys: resource.Keys}
	named.state.Export.ModifiedAt = resource.ModifiedAt
	if resource.Text == nil || len(resource.Keys) > 0 || fhir.MayBeListed(resource.Name.GetType()) {
		p.Types[resource.Name.GetType()] = true
		if resource.Text != nil {
			p.ExportedTypes[resource.Name.GetType()] = true
		}
	}
	switch {
	case resource.Text == nil:
		named.state.Presence = order.Deleted
		p.Summary.DeletionCount++
	case resource.Name.IsMedication():
		named.keys, named.text = []string{FormatUnlistedKey(p.Options.Source, resource.Name)}, resource.Text
		p.Summary.MedicationCount++
	default:
		if len(resource.Keys) == 0 && !resource.IsIncomplete {
			p.Summary.WithoutPatient[resource.Name.GetType()]++
		}
		if p.Options.IsComplete {
			if len(p.Options.RequestedTypes) == 0 { // otherwise the server may have added some resources of another type
				p.CompleteTypes[resource.Name.GetType()] = true
			}
			if oldest := p.fileTimes[resource.Name.GetType()]; oldest == 0 || resource.ModifiedAt != 0 && resource.ModifiedAt < oldest {
				p.fileTimes[resource.Name.GetType()] = resource.ModifiedAt
			}
		}
	}
	listKeys := resource.Keys
	switch {
	case resource.IsExcluded:
		named.flags |= flagExcluded
		named.text = []byte(strings.Join(fhir.ListIdentifiers(resource.Text), identifierSeparator))
		p.Summary.ExcludedCount++
		listKeys = nil // decideResource gives those lists a removal
	case resource.IsIncomplete:
		named.flags |= flagIncomplete
		p.Summary.IncompleteCount++
		listKeys = nil // decideResource gives those lists a conflict
	case resource.MayHaveOtherPatients:
		named.flags |= flagMayHaveOtherPatients
	}
	for index, key := range listKeys {
		if len(p.SamplePatients) < maxSamplePatientCount && resource.Name.GetType() == "Patient" {
			p.SamplePatients[key] = resource.Text
		}
		if len(p.SampleKeys) < maxSamplePatientCount && !slices.Contains(p.SampleKeys, key) {
			p.SampleKeys = append(p.SampleKeys, key)
		}
		listed := item{kind: kindResource, state: state, keys: resource.MappedPatients, text: resource.Text}
		listed.state.Patient = p.Options.PatientMap.GetSourcePatient(resource.Patients[index])
		listed.state.SameAs = p.Options.PatientMap.GetSameAs(listed.state.Patient)
		if err := p.addToList(key, resource.Name, listed, resource.Position); err != nil {
			return err
		}
	}
	if len(resource.Keys) > 0 {
		p.NamesPatients = true
		named.owner = fhir.HashPatientID(resource.Patients[0])
	}
	p.addStatedLinks(resource)
	if err := p.addClaims(resource); err != nil {
		return err
	}
	return p.byName.Add(
		spill.Entry{Key: string(resource.Name), Value: named.encode(), Origin: uint64(resource.Position)},
	)
}

func (p *Plan) addToList(key string, name fhir.Name, listed item, position fhir.Position) error {
	p.Shards.AddShard(GetShard(key))
	if listed.kind != kindVisit && listed.state.Presence != order.Present && chart.IsPatientKey(key) {
		p.hasPatientRemoval.Store(true)
	}
	return p.byList.Add(
		spill.Entry{Key: formatListSortKey(key, name), Value: listed.encode(), Origin: uint64(position)},
	)
}

// MayRemovePatients reports whether a change of VisitLists may remove an entry from a Patient list.
func (p *Plan) MayRemovePatients() bool { return p.hasPatientRemoval.Load() }

// checkGroups finds the problems that appear only after sorting, and completes p.Summary.
func (p *Plan) checkGroups(ctx context.Context) error {
	var group errgroup.Group
	nameProblems, listProblems := fhir.NewInputError(p.Options.Options), fhir.NewInputError(p.Options.Options)
	group.Go(func() error {
		return p.visitResources(ctx, nameProblems, func(resource *resourceGroup) error {
			p.Summary.DuplicateCount += resource.duplicateCount
			if resource.hasUnorderedDeletion() {
				nameProblems.AddProblem(resource.position, fmt.Errorf("%s is also in a file of deletions, and no "+
					"meta.lastUpdated orders the two, so its id may be reused; import each export separately", resource.name))
			}
			return nil
		})
	})
	group.Go(func() error { return p.checkListSizes(ctx, listProblems) })
	if err := group.Wait(); err != nil {
		return err
	}
	return cmp.Or(nameProblems.GetError(), listProblems.GetError())
}

func (p *Plan) checkListSizes(ctx context.Context, problems *fhir.InputError) error {
	bar := progress.NewBar(p.Options.Progress, "checking", -1, "records")
	defer bar.Exit() //nolint:errcheck // a progress bar's output is optional
	var previous spill.Entry
	var key string
	var resourceCount, valueBytes int
	finishList := func() {
		switch {
		case resourceCount == 0:
		case valueBytes <= wire.MaxValueBytes:
			_ = bar.Add(1)
			p.Summary.RecordCount++
			p.Summary.ResourceCount += int64(resourceCount)
			p.Summary.ValueBytes += int64(valueBytes)
		case p.Options.OmitOversized:
			p.Summary.OversizedKeys = append(p.Summary.OversizedKeys, key)
			p.oversizedRows[key] = map[fhir.Name]bool{}
		default:
			problems.AddProblem(fhir.Position(previous.Origin), fmt.Errorf(
				"the Bundle %s has %d bytes in %d resources, and the limit is %d bytes; --omit-oversized imports the other records",
				key,
				valueBytes,
				resourceCount,
				wire.MaxValueBytes,
			))
		}
	}
	for entry, err := range p.byList.All(ctx) {
		if err != nil {
			return err
		}
		nextKey, name := parseListSortKey(entry.Key)
		if nextKey != key {
			finishList()
			key, resourceCount, valueBytes = nextKey, 0, 0
		}
		if entry.Key != previous.Key {
			resourceCount++
			valueBytes = fhir.AddEntryBytes(
				valueBytes,
				fhir.FormatFullURL(p.Options.Source, name),
				decodeItem(entry.Value).text,
			)
		}
		previous = entry
	}
	finishList()
	return nil
}
