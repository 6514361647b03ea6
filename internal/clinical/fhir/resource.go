package fhir

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"pickett.example/maskstore/internal/util/rawjson"
)

const patientType = "Patient"

// The lengths keep every key within wire.MaxKeyBytes. FHIR limits an id to 64 characters
// and has no underscore, but some servers exceed that.
const (
	maxIDBytes   = 256
	maxTypeBytes = 64
)

// The FHIR API parses every reference that it serves, and regular expressions took a quarter of a search's time.

func isUpperCase(character rune) bool { return 'A' <= character && character <= 'Z' }

func isInvalidInType(character rune) bool {
	return !isUpperCase(character) && (character < 'a' || character > 'z')
}

func isInvalidInID(character rune) bool {
	isDigit := '0' <= character && character <= '9'
	isPunctuation := character == '-' || character == '.' || character == '_'
	return !isDigit && !isPunctuation && isInvalidInType(character)
}

// IsValidType reports whether resourceType has the form of a FHIR type.
func IsValidType(resourceType string) bool {
	hasValidLength := resourceType != "" && len(resourceType) <= maxTypeBytes
	return hasValidLength && isUpperCase(rune(resourceType[0])) && !strings.ContainsFunc(resourceType, isInvalidInType)
}

// ValidateID returns an error unless id can identify a resource. name is what the error calls it.
func ValidateID(name, id string) error {
	if id == "" || len(id) > maxIDBytes || strings.ContainsFunc(id, isInvalidInID) {
		return fmt.Errorf("%s is %.64q, expected 1 to %d letters, digits, '-', '.' or '_'", name, id, maxIDBytes)
	}
	return nil
}

// Name is Type/id, which identifies a resource within its source. A resource that has no id is named by its content.
type Name string

// GetType returns the resource type.
func (n Name) GetType() string {
	resourceType, _, _ := strings.Cut(string(n), "/")
	return resourceType
}

// IsValid reports whether n is a name that an export could have.
func (n Name) IsValid() bool {
	resourceType, id, _ := strings.Cut(string(n), "/")
	return IsValidType(resourceType) && ValidateID("id", id) == nil
}

// IsMedication reports whether n is a Medication, which belongs to the lists that reference it.
func (n Name) IsMedication() bool { return n.GetType() == "Medication" }

// Description is what a merge needs to know about a resource.
type Description struct {
	Name   Name
	Digest Digest
}

// ParseDescription returns the zero Description if text is not JSON.
func ParseDescription(text []byte) Description {
	members, digest, err := canonicalizeResource(text)
	if err != nil {
		return Description{}
	}
	return describeResource(members, digest)
}

func describeResource(members rawjson.Object, digest Digest) Description {
	id := members.GetString("id")
	if id == "" {
		id = hex.EncodeToString(digest.Content[:])
	}
	return Description{Name: Name(members.GetString("resourceType") + "/" + id), Digest: digest}
}

// Resource is one resource of an export, or the deletion of one.
type Resource struct {
	Description          // of a deletion, only the Name
	Text        []byte   // nil for a deletion
	Keys        []string // of the lists that the resource belongs to
	UpdatedAt   int64    // meta.lastUpdated in Unix microseconds, or 0
	ModifiedAt  int64    // of its file; see Export
	Position    Position
	// VersionNumber is the result of ParseVersionNumber.
	VersionNumber uint64
	IsExcluded    bool // its status is among Options.ExcludedStatuses, so it leaves the lists of Keys
	// IsIncomplete means that the resource lacks content or a resolvable patient, so no list may take this version.
	IsIncomplete bool
	// MayHaveOtherPatients means that Keys may lack a subject or a participant, so the resource is no reason to remove an entry.
	MayHaveOtherPatients bool
	Patients             []string // for each of Keys, the source's ID of the patient that puts the resource there
	// MappedPatients has the source's ID for each reference of Text that a patient map has given a chart, in their order.
	// It is nil if all of them name the resource's only patient.
	MappedPatients []string

	roster    rosterLine
	inputHash uint64   // of the content before any reference was rewritten
	baseURLs  []string // of the references that import follows; empty for a relative one
}

// parseObject validates one line of a file.
func parseObject(line []byte) (rawjson.Object, Digest, error) {
	if line[0] != '{' {
		return nil, Digest{}, errors.New("the line is not a JSON object; expected NDJSON with one resource per line")
	}
	if len(line) == 1 {
		return nil, Digest{}, errors.New("invalid JSON: the line only opens an object; expected one resource per line, or --manifest")
	}
	members, digest, err := canonicalizeResource(line)
	if err != nil {
		err = fmt.Errorf("invalid JSON: %s; expected one resource per line, ended by LF or CRLF", strings.TrimPrefix(err.Error(), "jsontext: "))
	} else if exceedsMaxDepth(line) {
		err = fmt.Errorf("the line has more than %d levels of objects and arrays", maxDepth)
	}
	return members, digest, err
}

// maxDepth leaves room for the Bundles around a resource below the JSON parsers' limit of 10,000 levels.
const maxDepth = 9000

// exceedsMaxDepth requires valid JSON.
func exceedsMaxDepth(text []byte) bool {
	if len(text) <= 2*maxDepth {
		return false
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text))
	for decoder.StackDepth() <= maxDepth {
		if _, err := decoder.ReadToken(); err != nil { // the end of text
			return false
		}
	}
	return true
}

// parseResource finds the lists of line, which has the given members and digest.
func parseResource(line []byte, members rawjson.Object, digest Digest, options Options) (Resource, error) {
	resourceType, id := members.GetString("resourceType"), members.GetString("id")
	if members.FindMember("transactionTime") >= 0 {
		return Resource{}, errors.New("the line is a manifest, expected a resource; pass the file with --manifest")
	}
	if !IsValidType(resourceType) {
		return Resource{}, fmt.Errorf("resourceType is %.64q, expected a FHIR type such as AllergyIntolerance", resourceType)
	}
	if !members.IsOptionalString("id") {
		return Resource{}, errors.New("id is not a JSON string")
	}
	if id != "" || resourceType == patientType {
		if err := ValidateID("id", id); err != nil {
			return Resource{}, err
		}
	}
	if resourceType == "Bundle" && members.GetString("type") != "document" && members.GetString("type") != "message" {
		return Resource{}, errors.New("the line is a Bundle, expected one resource per line; pass a file of deletions with --deleted")
	}
	patients, err := FindPatients(resourceType, members, options.BaseURL)
	if len(patients) > 0 && !MayHavePatient(resourceType) {
		return Resource{}, fmt.Errorf("resourceType is %q, expected a type that has a patient in FHIR R4, because charts "+
			"have no other lists; convert the resource, or leave its type out of the export", resourceType)
	}
	resource := Resource{Description: describeResource(members, digest), Text: line}
	mayBeListed := len(patients) > 0 || MayBeListed(resourceType)
	resource.IsIncomplete = mayBeListed && lacksContent(resourceType, members)
	if err != nil && (!resource.IsIncomplete || id == "") { // the missing content may include the subject
		return Resource{}, err
	}
	resource.IsIncomplete = resource.IsIncomplete || (mayBeListed && hasUnresolvedPatient(resourceType, members))
	resource.MayHaveOtherPatients = mayHaveOtherPatients(resourceType, members, options.BaseURL)
	resource.VersionNumber = ParseVersionNumber(rawjson.SplitObject(members.GetValue("meta")).GetString("versionId"))
	resource.inputHash = binary.BigEndian.Uint64(digest.Content[:])
	if err := checkCompleteness(resourceType, members, mayBeListed); err != nil {
		return Resource{}, err
	}
	if resource.UpdatedAt, err = parseLastUpdated(members); err != nil {
		return Resource{}, err
	}
	medication := findMedication(members, options.BaseURL)
	for _, target := range append(patients, medication) {
		if target.Name != "" && resourceType != patientType {
			resource.baseURLs = append(resource.baseURLs, target.BaseURL)
		}
	}
	if resource.Keys, resource.Patients, err = options.PatientMap.formatKeys(patients, resourceType); err != nil {
		return Resource{}, err
	}
	if resourceType == patientType && hasUnresolvedSurvivor(members) {
		return Resource{}, errors.New("a replaced-by link has no literal reference to a Patient, so the surviving " +
			"patient's chart is unknown; add link.other.reference")
	}
	if resourceType == patientType && options.PatientMap != nil && options.BaseURL == "" {
		if err := checkRelativeLinks(line); err != nil {
			return Resource{}, err
		}
	}
	if resourceType == patientType && options.PatientMap.IsDuplicate(id) && !ReportsDeath(members) && !resource.IsIncomplete {
		resource.Keys = nil // the list has the Patient that same_as names
	}
	resource.IsExcluded = !resource.IsIncomplete && options.ExcludedStatuses.excludesResource(resourceType, members)
	isRewritten := resource.rewriteMedication(members, medication.Name)
	isRewritten = resource.rewriteDrugs(options.BaseURL) || isRewritten
	if options.PatientMap != nil && len(patients) > 0 {
		isPatient := resourceType == patientType
		baseURL := cmp.Or(options.BaseURL, patients[0].BaseURL)
		resource.Text, resource.MappedPatients = options.PatientMap.rewriteIDs(resource.Text, options.Source, baseURL, isPatient)
		if len(patients) == 1 && namesOnly(resource.MappedPatients, patients[0].GetID()) {
			resource.MappedPatients = nil
		}
		isRewritten = true
	}
	if isRewritten {
		_, resource.Digest, err = canonicalizeResource(resource.Text)
	}
	return resource, err
}

// checkRelativeLinks refuses an absolute link to a merged patient, whose ID a patient map would leave unchanged.
func checkRelativeLinks(patient []byte) error {
	for _, reference := range ListMergedPatients(patient) {
		if target := ParseReference(reference); target.isPatient() && target.BaseURL != "" {
			return fmt.Errorf("a link to a merged patient has the base URL %.128q, so the patient map may not apply to it; "+
				"pass the exporting server's with --base-url", target.BaseURL)
		}
	}
	return nil
}

// FindLastUpdated returns meta.lastUpdated of resource in Unix microseconds, or 0 if it has no valid one.
func FindLastUpdated(resource []byte) int64 {
	updatedAt, err := parseLastUpdated(rawjson.SplitObject(resource))
	if err != nil {
		return 0
	}
	return updatedAt
}

func parseLastUpdated(members rawjson.Object) (int64, error) {
	meta := rawjson.SplitObject(members.GetValue("meta"))
	if !meta.IsOptionalString("lastUpdated") {
		return 0, errors.New("meta.lastUpdated is not a JSON string")
	}
	return parseInstant("meta.lastUpdated", meta.GetString("lastUpdated"))
}

// leapSecondPattern matches the second 60, which FHIR allows and the time package does not.
var leapSecondPattern = regexp.MustCompile(`(T\d\d:\d\d):60(\.\d+)?`)

// ParseTime parses a FHIR instant. A leap second counts as the last microsecond of its minute.
func ParseTime(text string) (time.Time, error) {
	return time.Parse(time.RFC3339, leapSecondPattern.ReplaceAllString(text, "$1:59.999999"))
}

// parseInstant returns Unix microseconds, or 0 if text is empty or is a placeholder from before 1970.
func parseInstant(name, text string) (int64, error) {
	if text == "" {
		return 0, nil
	}
	instant, err := parseRequiredTime(name, text)
	if err != nil {
		return 0, err
	}
	return max(instant.UnixMicro(), 0), nil
}

// parseDeletions reads one line of a bulk export's file of deletions: a Bundle of DELETE requests.
func parseDeletions(members rawjson.Object) ([]Resource, error) {
	if resourceType := members.GetString("resourceType"); resourceType != "Bundle" {
		return nil, fmt.Errorf("resourceType is %.64q, expected a Bundle of DELETE requests in a file of deletions", resourceType)
	}
	deletedAt, err := parseLastUpdated(members)
	if err != nil {
		return nil, err
	}
	var deletions []Resource
	for index, entry := range rawjson.SplitArray(members.GetValue("entry")) {
		request := rawjson.SplitObject(rawjson.SplitObject(entry).GetValue("request"))
		method, url := request.GetString("method"), request.GetString("url")
		target := ParseReference(url)
		if method != "DELETE" || target.Name == "" {
			return nil, fmt.Errorf("entry[%d].request has the method %.16q and the url %.128q, expected DELETE and <type>/<id>", index, method, url)
		}
		deletion := Resource{Description: Description{Name: target.Name}, UpdatedAt: deletedAt}
		if target.BaseURL != "" {
			deletion.baseURLs = []string{target.BaseURL}
		}
		deletions = append(deletions, deletion)
	}
	return deletions, nil
}

// isLogEvent recognizes a line of the log.ndjson that bulk data clients write beside an export.
func isLogEvent(members rawjson.Object) bool {
	return members.FindMember("resourceType") < 0 && members.FindMember("eventId") >= 0
}
