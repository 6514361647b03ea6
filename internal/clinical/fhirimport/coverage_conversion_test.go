package fhirimport

import (
	"slices"
	"testing"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/records/provenance"
	"pickett.example/maskstore/internal/records/stateformat"
)

// convertSources returns the number of lists that the conversion leaves incomplete.
func (c *testCluster) convertSources(isDryRun bool) (uncoveredCount int64) {
	c.t.Helper()
	sources, err := c.ListUnconvertedSources(c.t.Context(), bulk.Options{})
	requireNoError(c.t, err)
	for _, source := range sources {
		result, err := c.Convert(c.t.Context(), source, "", ImportOptions{IsDryRun: isDryRun, Options: bulk.Options{Concurrency: 1}})
		requireNoError(c.t, err)
		uncoveredCount += result.UncoveredCount
	}
	return uncoveredCount
}

func TestConversionLeavesOnlyProvenListsComplete(t *testing.T) {
	t.Parallel()
	c := newUpgradedCluster(t, openReleasedBackup(t, "format-5/records.backup", "format-5/secrets.toml"))
	unprovenIDs := []string{"group", "until", "filter", "active", "files", "gap", "left", "other-left", "omitted"}
	for _, isDryRun := range []bool{true, false} {
		if actual := c.convertSources(isDryRun); actual != int64(len(unprovenIDs)) {
			t.Errorf("%d lists are incomplete, expected %d; isDryRun = %t", actual, len(unprovenIDs), isDryRun)
		}
		for _, chartID := range append([]string{"complete", "empty", "other-omitted"}, unprovenIDs...) {
			key, isProven := chart.FormatKey(chartID, allergyType), !slices.Contains(unprovenIDs, chartID)
			c.checkMark(key, !isProven && !isDryRun)
			if isProven && provenance.Decode(c.Memory.Records[key].Plaintext).IsCovered() == isDryRun {
				t.Errorf("%s has coverage: %t, expected the opposite", key, isDryRun)
			}
		}
	}
	if sources, err := c.ListUnconvertedSources(t.Context(), bulk.Options{}); len(sources) > 0 || err != nil {
		t.Errorf("the unconverted sources are %q, error %v; expected none", sources, err)
	}
	if format := c.Memory.Records[registryKey].Value[0]; format != stateformat.Coverage {
		t.Errorf("the registry has the format %d, expected one that release 0.7.0 refuses", format)
	}
}

func TestCompleteExportConvertsAGroupWithoutAnIncompleteList(t *testing.T) {
	t.Parallel()
	c := newUpgradedCluster(t, openReleasedBackup(t, "format-5/records.backup", "format-5/secrets.toml"))
	key := chart.FormatKey("group", allergyType)
	c.Memory.InterceptWrite = func(_ string, write func() error) error {
		defer c.checkMark(key, false)
		return write()
	}
	next := c.newRequestImport(2, groupRequest,
		`{"resourceType":"Patient","id":"group","name":[{"family":"Lee","given":["Ann"]}],"birthDate":"1950-03-04"}`).sharePatientIDs()
	next.input.Source, next.Concurrency = "group", 1
	c.checkConflicts(next)
	if !provenance.Decode(c.Memory.Records[key].Plaintext).IsCovered() {
		t.Errorf("%s has no coverage after a complete export", key)
	}
}
