package fhirimport

import (
	"cmp"
	"context"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/ledger"
	"pickett.example/maskstore/internal/clinical/fhirimport/listcoverage"
)

// convertEvidence returns the periods that the evidence of release 0.7.0 shows. covered is the coverage of the same runs.
// Only a manifest of a whole server without a filter proves a list, because that release recorded no Group's members.
func convertEvidence(evidence ledger.Evidence, covered map[string][]ledger.Period) (periods listcoverage.Periods) {
	for _, proof := range evidence.Proofs {
		added := listcoverage.Periods{}
		for _, resourceType := range chart.ResourceTypes {
			if !listcoverage.TypeSet(proof.Types).Contains(listcoverage.NewTypeSet(resourceType)) {
				continue
			}
			selections := decodeCoverage(covered)
			selection := cmp.Or(selections.findSelection(resourceType), selections.findSelection(otherTypes))
			period := listcoverage.Period{
				Since: proof.Since, Until: max(proof.End.Time, proof.Until), ExactUntil: proof.End.Time, IsEmptyType: proof.IsEmptyType,
			}
			period.LacksMemberHistory = true
			if proof.ScopeHash == 0 && selection == (fhir.Request{}).HashSelection(resourceType) {
				period.Scope = listcoverage.WholeServer
			}
			added[resourceType] = []listcoverage.Period{period}
		}
		periods = periods.Merge(added)
	}
	return periods
}

// ListUnconvertedSources returns the sources whose lists have no coverage yet, because only earlier releases have imported them.
func (c *Cluster) ListUnconvertedSources(ctx context.Context, options bulk.Options) (names []string, err error) {
	store := &bulk.StateStore{Cluster: c.Cluster, Options: options}
	sources, err := readSources(ctx, store, "")
	if err != nil {
		return nil, err
	}
	for _, source := range sources {
		state, _, err := bulk.ReadState[sourceState](ctx, store, formatSourceKey(source.Name))
		if err != nil {
			return nil, err
		}
		if !state.HasCoverage {
			names = append(names, source.Name)
		}
	}
	return names, nil
}

// Convert stores the coverage of every list of source, as each import does. It is a run without an export.
// Of options it uses Options, IsDryRun and the callbacks. temporaryDirectory may be empty.
func (c *Cluster) Convert(ctx context.Context, source, temporaryDirectory string, options ImportOptions) (ImportResult, error) {
	empty := newEmptyPlan(source, temporaryDirectory)
	defer empty.Close()
	return c.RunImport(ctx, source, options, func(locked *Cluster) (ImportResult, error) { return locked.Import(ctx, empty, options) })
}
