package fhir

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/clinical/chart"
)

// Request has the parameters of the request that started an export. The manifest of a POST request has none,
// so the absence of a parameter proves nothing.
type Request struct {
	Types []string  // _type
	Since time.Time // _since, or zero
	Until time.Time // _until or _till, or zero
	// Patients has the patients of the parameter patient, or is nil. The export then has all resources of only those.
	Patients map[SourcePatient]bool
	// HasMutableFilter means that a resource can leave a _typeFilter, as when its status ends. The export then lacks that change.
	HasMutableFilter bool
	// PossiblePatientID is the segment that follows "patient" at the end of the path. The two segments either end the
	// server's base URL, or select one patient on a server that ignores letter case. It is empty for every other path.
	PossiblePatientID string

	operationURL  string // without the query
	hasParameters bool
	groupID       string   // empty unless the export has only the members of a Group
	filters       []string // the queries of _typeFilter, sorted
}

// HasURL reports whether the request is known. Newer versions of the Bulk Data guide let a manifest omit it.
func (r Request) HasURL() bool { return r.operationURL != "" }

// SetURL supplies the request that a manifest omits, or the parameters that the manifest of a POST request omits.
// baseURL is as in LoadManifest.
func (r *Request) SetURL(requestURL, baseURL string) error {
	stated, err := parseRequest(requestURL, baseURL)
	switch {
	case err != nil:
		return err
	case r.hasParameters:
		return errors.New("the manifest's request has parameters, so omit the flag")
	case r.HasURL() && stated.operationURL != r.operationURL:
		return fmt.Errorf("the URL is %.256q, expected the manifest's request %.256q with the parameters", requestURL, r.operationURL)
	}
	*r = stated
	return nil
}

// HasFilter reports whether the request has a _typeFilter.
func (r Request) HasFilter() bool {
	return slices.ContainsFunc(r.filters, func(filter string) bool { return filter != "" })
}

// HasBaseURL reports whether the request went to the server at baseURL.
func (r Request) HasBaseURL(baseURL string) bool {
	return strings.HasPrefix(r.operationURL, baseURL+"/")
}

// HashSelection identifies which of the source's resources of resourceType the request selects. It is never 0.
// Sources' states store the result, so it must not change.
func (r Request) HashSelection(resourceType string) uint64 {
	return r.hashFilters(r.selectFilters(resourceType))
}

// HashPatients identifies the patients that the request selects, or returns 0 for all of the server's.
// A server may apply a filter of Patients to their other resources too. Sources' states store the result.
func (r Request) HashPatients() uint64 {
	if r.groupID == "" && len(r.selectFilters(patientType)) == 0 {
		return 0
	}
	return max(r.HashSelection(patientType), 2)
}

// maxCriterionCount bounds the marks that a filter adds to each list.
const maxCriterionCount = 8

// DescribeFilter returns "" if the request selects every resource of resourceType that has not ended. Otherwise it
// returns a question mark, followed by searches whose matches it selects. Sources' states store the result.
func (r Request) DescribeFilter(resourceType string) string {
	filters := r.selectFilters(resourceType)
	if len(filters) == 0 || resourceType == patientType || r.hasMatchingFilter(resourceType, endedStatusPattern) {
		return ""
	}
	var criteria []string
	for _, filter := range filters { // They are alternatives.
		_, query, _ := strings.Cut(filter, "?")
		parameters := slices.DeleteFunc(strings.Split(query, "&"), endedStatusPattern.MatchString)
		if name, value, _ := strings.Cut(parameters[0], "="); len(parameters) == 1 {
			criteria = append(criteria, FormatCriteria(name, value)...)
		}
	}
	return "?" + strings.Join(criteria[:min(len(criteria), maxCriterionCount)], "&")
}

// FormatCriteria returns NAME=CODE for each alternative in the value of a search parameter, without its system.
// It returns nil if the parameter has a modifier or an escape.
func FormatCriteria(name, value string) (criteria []string) {
	if strings.Contains(name, ":") || strings.Contains(value, `\`) {
		return nil
	}
	for token := range strings.SplitSeq(value, ",") {
		if system, code, hasSystem := strings.Cut(token, "|"); hasSystem && code != "" && isHL7System(system) {
			token = code
		}
		criteria = append(criteria, name+"="+token)
	}
	return criteria
}

// isHL7System reports whether system is one of HL7's, whose codes a search usually names without it.
func isHL7System(system string) bool {
	return strings.HasPrefix(system, "http://terminology.hl7.org/") || strings.HasPrefix(system, "http://hl7.org/fhir/")
}

// ListFilterCriteria returns the results of FormatCriteria in filter, a result of DescribeFilter.
func ListFilterCriteria(filter string) []string {
	return strings.FieldsFunc(strings.TrimPrefix(filter, "?"), func(character rune) bool { return character == '&' })
}

// hasMatchingFilter reports whether each parameter of some filter of resourceType matches pattern.
func (r Request) hasMatchingFilter(resourceType string, pattern *regexp.Regexp) bool {
	return slices.ContainsFunc(r.selectFilters(resourceType), func(filter string) bool {
		_, query, _ := strings.Cut(filter, "?")
		return len(slices.DeleteFunc(strings.Split(query, "&"), pattern.MatchString)) == 0
	})
}

func (r Request) selectFilters(resourceType string) []string {
	return slices.DeleteFunc(slices.Clone(r.filters), func(filter string) bool { return !strings.HasPrefix(filter, resourceType+"?") })
}

func (r Request) hashFilters(filters []string) uint64 {
	return max(xxh3.HashString(strings.Join(append([]string{r.groupID}, filters...), "\n")), 1)
}

// coreDefinitionPrefix begins the absolute URI of a resource type, which version 4 of the Bulk Data guide allows in _type.
const coreDefinitionPrefix = "http://hl7.org/fhir/StructureDefinition/"

// filterSeparatorPattern matches the comma between two queries of _typeFilter, but none within a query.
var filterSeparatorPattern = regexp.MustCompile(`,[ +]*([A-Z][A-Za-z]*\?)`)

// endedStatusPattern matches a search parameter that excludes only statuses that have ended.
var endedStatusPattern = regexp.MustCompile(
	`^([a-z]+-)?status:not=((entered-in-error|refuted|inactive|resolved|stopped|cancelled|completed)(,|$))+$`)

// selectingTypes have no patient, but a server may offer an export of the patients that relate to one of their resources.
var selectingTypes = []string{
	"HealthcareService", "InsurancePlan", "Location", "Organization", "OrganizationAffiliation", "Practitioner",
	"PractitionerRole", "ResearchStudy",
}

// constantFilterPattern matches no query, or one whose parameters name the kind of a resource, which rarely changes.
var constantFilterPattern = regexp.MustCompile(`^([A-Za-z]+\?((category|class|intent|type)(:[a-z-]+)?=[^&?]*(&|$))*)?$`)

// knownParameters are those that parseRequest interprets, and those that are known not to restrict an export.
var knownParameters = []string{
	"_since", "_until", "_type", "_typeFilter", "patient",
	"_outputFormat", "_format", "_pretty", "allowPartialManifests", "includeAssociatedData", "organizeOutputBy",
	"_till", "_container", "_isparallel", "_maxCount", // of the Azure FHIR server
	"_exportId", "_mdm", // of HAPI FHIR
}

var errSelectsPatients = errors.New("selecting patients leaves out the source's other patients; " +
	"name them in the parameter patient of the regular request instead")

// operationPattern matches the end of an export's path, with the two segments that may name a resource.
// An implementation guide may define its own operation, such as $davinci-data-export.
var operationPattern = regexp.MustCompile(`(?i)(?:(?:([^/]*)/)?([^/]*)/)?(?:_history/[^/]+/)?\$[a-z-]*export$`)

// parsePath sets what the path of r.operationURL selects. It accepts only an export of a whole server, of all patients
// or of a Group. baseURL is the server's, or empty if that is unknown.
func (r *Request) parsePath(baseURL string) error {
	if !r.HasURL() {
		return nil
	}
	operation := r.operationURL
	if baseURL != "" && r.HasBaseURL(baseURL) {
		operation = "." + strings.TrimPrefix(operation, baseURL)
	}
	parsed, err := url.Parse(operation)
	if err != nil {
		return err
	}
	segments := operationPattern.FindStringSubmatch(path.Clean(parsed.Path))
	if segments != nil && !strings.EqualFold(segments[2], "Group") {
		switch parent, child := segments[1], segments[2]; {
		case parent == patientType:
			return errSelectsPatients
		case strings.EqualFold(parent, patientType):
			r.PossiblePatientID = child
			return nil
		case strings.EqualFold(parent, "Group"):
			r.groupID = child
			return nil
		case !slices.Contains(chart.ResourceTypes, parent) && !slices.Contains(selectingTypes, parent): // so the segment belongs to the base URL
			return nil
		}
	}
	return fmt.Errorf("the path is %.128q, expected it to end in $export, Patient/$export or Group/<id>/$export "+
		"after the server's --base-url", parsed.Path)
}

// checkParameters refuses each parameter that may leave out resources or elements in a way that import cannot track.
func checkParameters(parameters url.Values) error {
	if parameters.Has("_elements") {
		return errors.New("the parameter _elements leaves out elements of the resources; export without it")
	}
	if slices.ContainsFunc(parameters["allowPartialManifests"], func(value string) bool { return !strings.EqualFold(value, "false") }) {
		return errors.New("with allowPartialManifests, the manifest may be only the last page of the export; export without it, " +
			"or, once the saved manifest lists the files of all pages, remove the parameter from it")
	}
	for _, resourceType := range parameters["organizeOutputBy"] {
		if err := checkOrganization("organizeOutputBy", resourceType); err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(parameters)) {
		if !slices.Contains(knownParameters, name) {
			return fmt.Errorf("the parameter %.64q is unknown, and may restrict the export; export without it, or, if "+
				"the server's manual rules that out, remove it from the saved manifest", name)
		}
	}
	return nil
}

// checkOrganization refuses output that is organized by another type than Patient, because a server may then omit each
// resource that references none of that type. name is that of the parameter or of the manifest's member.
func checkOrganization(name, resourceType string) error {
	if resourceType == "" || resourceType == patientType {
		return nil
	}
	return fmt.Errorf("%s is %.64q, so the export may lack each resource that references no such resource; "+
		"export without it, or with the value Patient", name, resourceType)
}

func parseRequest(requestURL, baseURL string) (request Request, err error) {
	operation, query, _ := strings.Cut(requestURL, "?")
	request.operationURL, request.hasParameters = operation, query != ""
	if err := request.parsePath(baseURL); err != nil {
		return request, err
	}
	// Servers repeat the URL as they received it, often with the plus sign of a time zone unescaped.
	parameters, err := url.ParseQuery(strings.ReplaceAll(query, "+", "%2B"))
	if err != nil {
		return request, err
	}
	if err := checkParameters(parameters); err != nil {
		return request, err
	}
	parameters["_until"] = append(parameters["_until"], parameters["_till"]...)
	for resourceType := range strings.SplitSeq(strings.Join(parameters["_type"], ","), ",") {
		resourceType = strings.TrimPrefix(strings.Trim(resourceType, " +"), coreDefinitionPrefix)
		if IsValidType(resourceType) {
			request.Types = append(request.Types, resourceType)
		} else if resourceType != "" {
			return request, fmt.Errorf("_type has %.64q, expected a FHIR type such as AllergyIntolerance", resourceType)
		}
	}
	filters := filterSeparatorPattern.ReplaceAllString(strings.Join(parameters["_typeFilter"], ","), "\n$1")
	request.filters = slices.Sorted(strings.SplitSeq(strings.TrimLeft(filters, " +"), "\n"))
	for _, filter := range request.filters {
		if resourceType, _, _ := strings.Cut(filter, "?"); filter != "" && (!IsValidType(resourceType) || resourceType == filter) {
			return request, fmt.Errorf("_typeFilter has %.64q, expected a type, a question mark and a search", filter)
		}
	}
	request.HasMutableFilter = slices.ContainsFunc(request.filters, func(filter string) bool { return !constantFilterPattern.MatchString(filter) })
	if request.Patients, err = parsePatients(parameters["patient"]); err != nil {
		return request, err
	}
	if request.Since, err = parseTimeParameter(parameters, "_since"); err != nil {
		return request, err
	}
	request.Until, err = parseTimeParameter(parameters, "_until")
	return request, err
}

// parsePatients returns nil if the parameter patient has no values.
func parsePatients(values []string) (map[SourcePatient]bool, error) {
	if len(values) == 0 {
		return nil, nil
	}
	patients := map[SourcePatient]bool{}
	for text := range strings.SplitSeq(strings.Join(values, ","), ",") {
		target := ParseReference(strings.Trim(text, " +"))
		if !target.isPatient() {
			return nil, fmt.Errorf("the parameter patient has %.64q, expected a reference such as Patient/7", text)
		}
		patients[HashPatientID(target.GetID())] = true
	}
	return patients, nil
}

func parseTimeParameter(parameters url.Values, name string) (time.Time, error) {
	if count := len(parameters[name]); count > 1 {
		return time.Time{}, fmt.Errorf("%s appears %d times, expected it at most once", name, count)
	}
	if parameters.Get(name) == "" {
		return time.Time{}, nil
	}
	return parseRequiredTime(name, parameters.Get(name))
}
