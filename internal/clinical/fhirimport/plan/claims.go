package plan

import (
	"strings"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
)

// addClaims adds the claim of each patient of resource to its chart.
func (p *Plan) addClaims(resource fhir.Resource) error {
	if sourceID, isPatient := strings.CutPrefix(string(resource.Name), "Patient/"); isPatient && resource.Text != nil {
		// Nothing compares a duplicate's Patient, but the chart now belongs to somebody.
		patient := fhir.HashPatientID(sourceID)
		if p.Options.PatientMap.IsDuplicate(sourceID) {
			claim := p.FindMappedClaim(patient, sourceID)
			claim.SourceID = sourceID
			claim.Persons, claim.HasOwnResource = []identity.Person{{}}, true
			return p.Claims.Add(GetPatientShard(patient), claim)
		}
	}
	for index, key := range resource.Keys {
		patient := fhir.HashPatientID(resource.Patients[index])
		claim := identity.Claim{
			SourceID: resource.Patients[index],
			ChartID:  chart.ParsePatientID(key),
			SameAs:   p.Options.PatientMap.GetSameAs(patient),

			HasOwnResource: !fhir.MayBeShared(resource.Name.GetType()),
		}
		if resource.Name.GetType() == "Patient" {
			claim.Persons = []identity.Person{identity.ParsePerson(resource.Text)}
		}
		if err := p.Claims.Add(GetPatientShard(patient), claim); err != nil {
			return err
		}
	}
	return nil
}

// FindMappedClaim returns what the patient map says about a patient who has no resource in the export. Its ChartID is
// empty if the map says nothing. sourceID may be empty. It must be called before DecideChanges.
func (p *Plan) FindMappedClaim(patient fhir.SourcePatient, sourceID string) identity.Claim {
	switch patientMap := p.Options.PatientMap; {
	case patientMap != nil:
		return identity.Claim{ChartID: patientMap.GetPatientID(patient), SameAs: patientMap.GetSameAs(patient)}
	case p.NamesPatients:
		return identity.Claim{ChartID: sourceID}
	}
	return identity.Claim{} // a run without resources needs no map, so the absence of one says nothing
}
