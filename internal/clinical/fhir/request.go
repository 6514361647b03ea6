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

// SelectsGroup reports whether the export has only the members of a Group.
func (r Request) SelectsGroup() bool { return r.groupID != "" }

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

// HashScope is HashSelection with the filters of Patients, which a server may apply to their compartments too, and
// without those of resourceType if one of them keeps the active resources: the filters of a type are alternatives.
// So equal results for Patient and another type mean that the export has that type's active resources of each exported patient.
func (r Request) HashScope(resourceType string) uint64 {
	filters := r.selectFilters(patientType)
	if resourceType != patientType && !r.hasMatchingFilter(resourceType, activeStatusPattern, endedStatusPattern) {
		filters = append(filters, r.selectFilters(resourceType)...)
	}
	return r.hashFilters(filters)
}

// SelectsOnlyActive reports whether the filters of resourceType keep the status active, but may omit other current
// resources, such as an order on hold, a relapse, or an allergy without a clinicalStatus.
func (r Request) SelectsOnlyActive(resourceType string) bool {
	return r.hasMatchingFilter(resourceType, activeStatusPattern, endedStatusPattern) && !r.hasMatchingFilter(resourceType, endedStatusPattern)
}

// hasMatchingFilter reports whether each parameter of some filter of resourceType matches one of patterns.
func (r Request) hasMatchingFilter(resourceType string, patterns ...*regexp.Regexp) bool {
	lacksMatch := func(parameter string) bool {
		return !slices.ContainsFunc(patterns, func(pattern *regexp.Regexp) bool { return pattern.MatchString(parameter) })
	}
	return slices.ContainsFunc(r.selectFilters(resourceType), func(filter string) bool {
		_, query, _ := strings.Cut(filter, "?")
		return !slices.ContainsFunc(strings.Split(query, "&"), lacksMatch)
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

// activeStatusPattern matches a search parameter that selects the status active, and perhaps others.
var activeStatusPattern = regexp.MustCompile(`^(clinical-)?status=([^=]*[,|])?active(,[^=]*)?$`)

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
	"_since", "_until", "_type", "_typeFilter",
	"_outputFormat", "_format", "_pretty", "allowPartialManifests", "includeAssociatedData", "organizeOutputBy",
	"_till", "_container", "_isparallel", "_maxCount", // of the Azure FHIR server
	"_exportId", "_mdm", // of HAPI FHIR
}

var errSelectsPatients = errors.New("selecting patients leaves out the source's other patients; " +
	"pass the files without the manifest, with --exported-at and --allow-gap")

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
	if parameters.Has("patient") {
		return errSelectsPatients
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
	if request.Since, err = parseTimeParameter(parameters, "_since"); err != nil {
		return request, err
	}
	request.Until, err = parseTimeParameter(parameters, "_until")
	return request, err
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
