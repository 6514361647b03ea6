package fhirimport

import (
	"context"
	"fmt"

	"pickett.example/maskstore/internal/admin/fhirimport/identity"
	"pickett.example/maskstore/internal/chart"
)

// checkClientPersons refuses the return of the patient of request to target if a client has stored another person there.
func (s *bindingStage) checkClientPersons(ctx context.Context, target identity.Chart, request chartRequest) error {
	key := chart.FormatPatientKey(request.ChartID)
	patient, err := s.store.ReadIfDecryptable(ctx, key)
	if err == nil && target.HasClientStranger(s.getMemberID(request), identity.ParsePatientRecord(patient.Value)) {
		return fmt.Errorf("the run cannot be undone, because a client has stored another person in %s; "+
			"correct that record, or import the patient with a confirmation", key)
	}
	return err
}
