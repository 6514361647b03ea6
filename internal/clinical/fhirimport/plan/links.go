package plan

import (
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhir"
)

// statedLink is a link of the Patient called name.
type statedLink struct {
	name      fhir.Name
	reference string
	mappedID  string // the source's ID of the target, if a patient map has rewritten reference
	isMapped  bool   // the export has a patient map
}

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
	for _, reference := range references {
		link := statedLink{name: resource.Name, reference: reference, isMapped: p.Options.PatientMap != nil}
		previousCount := len(p.statedLinks[key])
		for _, link.mappedID = range resource.MappedPatients { // A map can give several targets one chart.
			if p.Options.PatientMap.GetChartID(link.mappedID) == fhir.ParseLocalPatient(reference, "") {
				p.statedLinks[key] = append(p.statedLinks[key], link)
			}
		}
		if link.mappedID = ""; len(p.statedLinks[key]) == previousCount {
			p.statedLinks[key] = append(p.statedLinks[key], link)
		}
	}
	p.linkedPatientKeys.Store(key, true)
}

// listStatedLinks returns merge.Checks.StatedLinks of the list with key.
func (p *Plan) listStatedLinks(key string) (references map[fhir.Name][]string) {
	for _, link := range p.statedLinks[key] {
		sourceID := link.mappedID
		if !link.isMapped {
			sourceID = fhir.ParseLocalPatient(link.reference, p.getBaseURL())
		}
		if sourceID != "" && p.isReferenceBlocked(link.name, sourceID) {
			link.reference = fhir.FormatUnmappedPatient(p.Options.Source, sourceID)
		}
		if references == nil {
			references = map[fhir.Name][]string{}
		}
		references[link.name] = append(references[link.name], link.reference)
	}
	return references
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
