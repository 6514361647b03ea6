package fhirimport

import (
	"bytes"
	"testing"

	"pickett.example/maskstore/internal/admin/bulk/bulktest"
	"pickett.example/maskstore/internal/admin/fhirimport/ledger"
)

// testdata/every-field/create.sh describes the fixtures.
func TestEveryStoredFieldSurvivesARewrite(t *testing.T) {
	bulktest.CheckStoredFields[registry](t, "registry")
	bulktest.CheckStoredFields[sourceState](t, "source")
	bulktest.CheckStoredFields[ledgerShard](t, "shard")
	bulktest.CheckStoredFields[undoPart](t, "undo-part")

	steps, err := ledger.ReadSteps(bytes.NewReader(bulktest.ReadFieldFixture(t, "steps.value")))
	requireNoError(t, err)
	var encoded bytes.Buffer
	requireNoError(t, ledger.WriteSteps(&encoded, steps))
	steps, err = ledger.ReadSteps(&encoded)
	requireNoError(t, err)
	bulktest.CheckFields(t, "steps", steps)
}
