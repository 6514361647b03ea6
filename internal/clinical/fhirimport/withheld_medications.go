package fhirimport

import (
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
)

// recordWithheldVersions takes the stored or the merged ledger of the list with key.
// A run merges the Medications' own records before the lists that include them.
func (r *importRun) recordWithheldVersions(key string, ledger merge.Ledger) {
	if !bulk.IsStateKey(key) {
		return
	}
	if statements := ledger.ListWithheldVersions(); len(statements) > 0 {
		r.withheldVersions.Store(key, statements)
	} else {
		r.withheldVersions.Delete(key)
	}
}

// listWithheldVersions implements merge.Source.ListWithheldVersions.
func (r *importRun) listWithheldVersions(name fhir.Name) []merge.Statement {
	value, _ := r.withheldVersions.Load(plan.FormatUnlistedKey(r.source.Name, name))
	statements, _ := value.([]merge.Statement)
	return statements
}
