package fhirapi

import (
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/util/rawjson"
)

const (
	notModifier = ":not"
	// afterParameter is in the link to the next page, and has the last id of the previous one.
	afterParameter = "_after"
	// maxParameterCount bounds the work for each entry of the list.
	maxParameterCount = 32
	unlimitedPageSize = -1
)

// typesWithMedication have the search parameter medication, which _include can follow.
var typesWithMedication = []string{"MedicationAdministration", "MedicationDispense", "MedicationRequest", "MedicationStatement"}

// Search is a search within one list.
type Search struct {
	List ListName

	query    url.Values
	idSets   [][]string // a match's id is in each
	criteria []criterion

	pageSize            int
	afterID             string
	includesMedications bool
}

// ParseSearch refuses every parameter that it does not implement, because ignoring one would change the result's meaning.
func ParseSearch(resourceType string, query url.Values) (*Search, error) {
	if err := checkServedType(resourceType); err != nil {
		return nil, err
	}
	if resourceType == medicationType {
		return nil, newError(ErrNotSupported, "a Medication cannot be searched; read it, or use _include=MedicationRequest:medication")
	}
	s := &Search{List: ListName{Type: resourceType}, query: query, pageSize: unlimitedPageSize}
	parameterCount := 0
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if parameterCount += len(query[name]); parameterCount > maxParameterCount {
			return nil, newError(ErrInvalidRequest, "the search has more than %d parameters", maxParameterCount)
		}
		for _, value := range query[name] {
			if err := s.addParameter(name, value); err != nil {
				return nil, err
			}
		}
	}
	if s.List.PatientID == "" {
		return nil, newError(ErrNotSupported, "a search must name one patient, as in MedicationRequest?patient=ID or Patient?_id=ID")
	}
	return s, nil
}

func (s *Search) addParameter(name, value string) error {
	if parameter, isToken := tokenParameters[s.List.Type][strings.TrimSuffix(name, notModifier)]; isToken {
		parsed, err := parseCriterion(name, parameter, value)
		s.criteria = append(s.criteria, parsed)
		return err
	}
	if slices.Contains(listPatientParameters(s.List.Type), strings.TrimSuffix(name, ":"+patientType)) {
		return s.setPatient(name, strings.TrimPrefix(value, patientType+"/"))
	}
	switch name {
	case "_id":
		return s.addIDs(strings.Split(value, ","))
	case "_count":
		pageSize, err := strconv.Atoi(value)
		if err != nil || pageSize < 0 {
			return newError(ErrInvalidRequest, "_count is %.32q, expected a number of 0 or more", value)
		}
		s.pageSize = pageSize
	case afterParameter:
		s.afterID = value
	case "_total": // The total is always exact.
	case "_include":
		if !slices.Contains(listIncludes(s.List.Type), strings.TrimSuffix(value, ":"+medicationType)) {
			return newError(ErrNotSupported, "_include is %.128q; %s supports %q", value, s.List.Type, listIncludes(s.List.Type))
		}
		s.includesMedications = true
	default:
		names := slices.Concat([]string{"_id", "_count"}, listPatientParameters(s.List.Type), listTokenParameters(s.List.Type))
		return newError(ErrNotSupported, "the search parameter is %.64q; %s supports %s", name, s.List.Type, strings.Join(names, ", "))
	}
	return nil
}

func listPatientParameters(resourceType string) []string {
	if resourceType == patientType {
		return nil
	}
	return []string{"patient", "subject"}
}

func listTokenParameters(resourceType string) []string {
	return slices.Sorted(maps.Keys(tokenParameters[resourceType]))
}

func listIncludes(resourceType string) []string {
	if slices.Contains(typesWithMedication, resourceType) {
		return []string{resourceType + ":medication"}
	}
	return nil
}

func (s *Search) setPatient(parameterName, patientID string) error {
	if err := fhir.ValidateID(parameterName, patientID); err != nil {
		return newError(ErrInvalidRequest, "%v", err)
	}
	if s.List.PatientID != "" && s.List.PatientID != patientID {
		return newError(ErrNotSupported, "the request names the patients %q and %q, expected one", s.List.PatientID, patientID)
	}
	s.List.PatientID = patientID
	return nil
}

func (s *Search) addIDs(ids []string) error {
	s.idSets = append(s.idSets, ids)
	for _, id := range ids {
		target, err := ParseTarget(s.List.Type, id)
		if err != nil {
			return err
		}
		if err := s.setPatient("_id", target.List.PatientID); err != nil {
			return err
		}
	}
	return nil
}

func (l *List) findMatches(s *Search) (matches []*entry) {
	for _, e := range l.entries {
		lacksID := slices.ContainsFunc(s.idSets, func(ids []string) bool { return !slices.Contains(ids, e.id) })
		if e.resourceType != s.List.Type || lacksID {
			continue
		}
		if s.matchesCriteria(e.members) {
			matches = append(matches, e)
		}
	}
	return matches
}

func (s *Search) matchesCriteria(members rawjson.Object) bool {
	return !slices.ContainsFunc(s.criteria, func(c criterion) bool { return !c.matchesResource(members) })
}
