package plan

import (
	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/chart"
)

// addStatedLinks notes the merges that resource states, even if no list takes it. See journal/merged-patients.md.
func (p *Plan) addStatedLinks(resource fhir.Resource) {
	if resource.Name.GetType() != "Patient" || resource.Text == nil {
		return
	}
	references := fhir.ListMergedPatients(resource.Text)
	if len(references) == 0 {
		return
	}
	key := chart.FormatPatientKey(p.Options.PatientMap.GetChartID(fhir.Reference{Name: resource.Name}.GetID()))
	if p.statedLinks[key] == nil {
		p.statedLinks[key] = map[fhir.Name][]string{}
	}
	p.statedLinks[key][resource.Name] = append(p.statedLinks[key][resource.Name], references...)
	p.linkedPatientKeys.Store(key, true)
}

// addLinkVisits makes VisitLists visit each list that has a stated link.
func (p *Plan) addLinkVisits() error {
	for key := range p.statedLinks {
		if err := p.AddVisit(key); err != nil {
			return err
		}
	}
	return nil
}

// IsLinkedPatient reports whether the export or an open conflict says that the Patient list with key is merged with another.
func (p *Plan) IsLinkedPatient(key string) bool {
	_, isLinked := p.linkedPatientKeys.Load(key)
	return isLinked
}

// HasLinkedPatients reports whether IsLinkedPatient is true of any key.
func (p *Plan) HasLinkedPatients() bool {
	for range p.linkedPatientKeys.Range {
		return true
	}
	return false
}
