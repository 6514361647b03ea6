package fhirimport

import (
	"strings"
	"testing"
)

// The export has an allergy of patient 0, who is no member, because the member 1 has asserted it.
func TestResourceThatAMemberHasAssertedHidesNoJoin(t *testing.T) {
	t.Parallel()
	checkUnservedList(t, func(c *testCluster) {
		asserted := strings.Replace(formatAllergy("a", 0, "soy"), "{", `{"asserter":{"reference":"Patient/1"},`, 1)
		c.requireImport(c.newRequestImport(1, groupRequest, formatPatient(1, "B", 1950), asserted))
		c.requireImport(c.newRequestImport(2, addSince(groupRequest, 1), formatPatient(0, "A", 1940), formatAllergy("b", 0, "latex")))
	})
}
