// Package fhirimport merges FHIR bulk exports into the patients' lists. All its writes are conditional.
package fhirimport

import "pickett.example/maskstore/internal/clinical/bulk"

// Cluster is a connection for imports.
type Cluster struct {
	*bulk.Cluster
}
