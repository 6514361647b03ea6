package fhirimport

import "testing"

// checkChartWithoutPatient checks the result of CoversChartWithoutPatient for a list of allergies from sources.
func (c *testCluster) checkChartWithoutPatient(expected bool, sources ...string) {
	c.t.Helper()
	actual, err := CoversChartWithoutPatient(sources, allergyType, c.readValue)
	if err != nil || actual != expected {
		c.t.Errorf("the sources %q cover the chart: %t, error %v; expected %t", sources, actual, err, expected)
	}
}

// s3late-2
func TestOnlyAnUnfilteredExportWithoutPatientsCoversAChartWithoutAPatient(t *testing.T) {
	t.Parallel()
	const allergies = "$export?_type=AllergyIntolerance"
	for request, expected := range map[string]bool{
		allergies:                    true,
		"$export?_format=json":       true,
		allergies + "&" + foodFilter: false,
		allergies + ",Patient":       false,
		"Group/1/" + allergies:       false,
	} {
		c := newMemoryCluster(t)
		next := c.newRequestImport(1, request, formatAllergy("a", 0, "egg"), formatAllergy("b", 1, "soy"))
		c.killBeforeWrite(next, formatKey(1))
		c.checkChartWithoutPatient(false, "north")
		c.checkConflicts(next)
		c.checkChartWithoutPatient(expected, "north")
		c.checkChartWithoutPatient(false, "north", "south")
	}
}
