package fhirimport

import (
	"bytes"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/jsonpatch"
)

// patchList applies operations to the allergies of patient 0, as a client's write does.
func (c *testCluster) patchList(operations string) {
	c.t.Helper()
	patch, err := jsonpatch.Parse([]byte(`[{"op":"test","path":"/entry/0/resource/id","value":"a"},` + operations + `]`))
	requireNoError(c.t, err)
	document := records.NewDocument(c.Memory.Records[formatKey(0)], nil)
	if refusal := document.Apply(patch); refusal != 0 {
		c.t.Fatalf("the patch got the refusal %v", refusal)
	}
	patched, err := document.GetPlaintext()
	requireNoError(c.t, err)
	c.Memory.EditValue(formatKey(0), false, func([]byte) []byte { return patched.Value })
	record := c.Memory.Records[formatKey(0)]
	record.Provenance = patched.Provenance
	c.Memory.Records[formatKey(0)] = record
}

func formatMeasuredAllergy(id, code, number string) string {
	return strings.Replace(formatAllergy(id, 0, code), `"code"`, `"measure":`+number+`,"code"`, 1)
}

// KB12
func TestPatchThatRemovesATrailingZeroIsAnEdit(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatMeasuredAllergy("a", "latex", "0.50"), formatMeasuredAllergy("b", "soy", "0.50")))
	c.patchList(`{"op":"replace","path":"/entry/0/resource/measure","value":0.5}`)
	c.checkConflicts(c.newImport("north", formatMeasuredAllergy("b", "peanut", "0.50")))
	c.checkConflicts(c.newImport("north", formatMeasuredAllergy("a", "rubber", "0.50")), bothChanged)
	c.CheckLists("latex peanut")
	if value := c.Memory.Records[formatKey(0)].Value; !bytes.Contains(value, []byte(`"measure":0.5,`)) {
		t.Errorf("the list is %s, expected the patched number", value)
	}
}

func TestReformattingIsNoEditBesideAPatchThatKeepsEveryNotation(t *testing.T) {
	for _, operations := range []string{
		`{"op":"replace","path":"/entry/0/resource/measure","value":0.50}`,
		`{"op":"replace","path":"/entry/0/resource/measure","value":1},{"op":"replace","path":"/entry/0/resource/measure","value":0.50}`,
		`{"op":"replace","path":"/entry/0/resource","value":` + formatMeasuredAllergy("a", "latex", "0.5") + `}`,
	} {
		c := newMemoryCluster(t)
		c.checkConflicts(c.newImport("north", formatMeasuredAllergy("a", "latex", "0.50")))
		c.patchList(operations)
		c.replaceText("0.50", "0.5")
		c.checkConflicts(c.newImport("north", formatMeasuredAllergy("a", "rubber", "0.50")))
		c.CheckLists("rubber")
	}
}

// KB12
func TestClientsPatchRecordsAChangeOfNotation(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.checkConflicts(c.newImport("north", formatMeasuredAllergy("a", "latex", "0.50")))
	const patch = `[{"op":"test","path":"/entry/0/resource/id","value":"a"},{"op":"replace","path":"/entry/0/resource/measure","value":0.5}]`
	_, err := c.Client.Patch(t.Context(), formatKey(0), []byte(patch))
	requireNoError(t, err)
	c.checkConflicts(c.newImport("north", formatMeasuredAllergy("a", "rubber", "0.50")), bothChanged)
}
