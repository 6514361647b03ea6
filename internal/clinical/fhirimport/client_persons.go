package fhirimport

import (
	"context"
	"fmt"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
)

// checkClientPersons refuses the return of the patient of request to target if a client has stored another person there.
func (s *bindingStage) checkClientPersons(ctx context.Context, target identity.Chart, request chartRequest) error {
	patient, err := s.readPatientRecord(ctx, request.ChartID)
	if err == nil && target.HasClientStranger(s.getMemberID(request), request.Verdict.State.Person, patient.parseRecord()) {
		return fmt.Errorf("the run cannot be undone, because a client has stored another person in %s; "+
			"correct that record, or import the patient with a confirmation", chart.FormatPatientKey(request.ChartID))
	}
	return err
}
