package fhir

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/util/rawjson"
)

var errSubsetted = errors.New(
	"the resource is tagged SUBSETTED, so it lacks elements; export it without _elements or _summary",
)

// partialIssueCodes are the codes of R4's IssueType which mean, at any severity, that results may be missing.
var partialIssueCodes = []string{"incomplete", "timeout", "too-costly", "throttled", "suppressed"}

// harmlessWarningCodes are the only codes with which a warning omits no resource of an exported type.
var harmlessWarningCodes = []string{"informational", "not-supported"}

// checkCompleteness refuses a line by which a server says that its export lacks resources or elements.
// mayBeListed means that some version of the resource can be in a list.
func checkCompleteness(resourceType string, members rawjson.Object, mayBeListed bool) error {
	if resourceType == "OperationOutcome" {
		return checkIssues(members)
	}
	if mayBeListed && HasLabel(members, "SUBSETTED") {
		return errSubsetted
	}
	return nil
}

func checkIssues(outcome rawjson.Object) error {
	for _, element := range rawjson.SplitArray(outcome.GetValue("issue")) {
		issue := rawjson.SplitObject(element)
		severity, code := issue.GetString("severity"), issue.GetString("code")
		isFailure := severity == "error" || severity == "fatal" || (severity == "warning" && !slices.Contains(harmlessWarningCodes, code))
		if isFailure || slices.Contains(partialIssueCodes, code) {
			details := cmp.Or(issue.GetString("diagnostics"), rawjson.SplitObject(issue.GetValue("details")).GetString("text"))
			return fmt.Errorf(
				"the export is partial: its OperationOutcome has the severity %.16q and the code %.32q: %.200q; "+
					"export again, or import only the other files, with --allow-gap in place of --complete and --since",
				severity,
				code,
				details,
			)
		}
	}
	return nil
}

// typeNamePattern matches a chart's type with the rest of a longer type's name, such as DeviceMetric.
// An escape of JSON or of a URL can put a letter before it.
var typeNamePattern = regexp.MustCompilePOSIX(`(` + strings.Join(chart.ResourceTypes, "|") + `)(Definition|Metric)?`)

// addUnsupportedTypes adds the issues of an OperationOutcome to Export.UnsupportedTypes.
func (r *reader) addUnsupportedTypes(outcome rawjson.Object) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, issue := range rawjson.SplitArray(outcome.GetValue("issue")) {
		if rawjson.SplitObject(issue).GetString("code") != "not-supported" {
			continue
		}
		if r.export.UnsupportedTypes == nil {
			r.export.UnsupportedTypes = map[string]bool{}
		}
		for _, name := range typeNamePattern.FindAllString(string(issue), -1) {
			if slices.Contains(chart.ResourceTypes, name) {
				r.export.UnsupportedTypes[name] = true
			}
		}
	}
}

// alterationCodes are the security labels of HL7's ObservationValue which say that content was withheld or obscured.
var alterationCodes = []string{"REDACTED", "MASKED", "ABSTRED", "AGGRED", "ANONYED", "PSEUDED"}

// HasLabel reports whether meta.tag or meta.security has one of codes.
func HasLabel(members rawjson.Object, codes ...string) bool {
	meta := rawjson.SplitObject(members.GetValue("meta"))
	isListed := func(coding jsontext.Value) bool {
		return slices.Contains(codes, rawjson.SplitObject(coding).GetString("code"))
	}
	return slices.ContainsFunc(rawjson.SplitArray(meta.GetValue("tag")), isListed) ||
		slices.ContainsFunc(rawjson.SplitArray(meta.GetValue("security")), isListed)
}

// lacksContent reports whether a resource is redacted, or has nothing but its name, meta and subject, as the
// markers do that some servers export for deleted resources.
func lacksContent(resourceType string, members rawjson.Object) bool {
	isContent := func(m rawjson.Member) bool {
		// A server's marker has a meta. Without one, a resource that only names its subject is taken as it is.
		isMarkerSubject := slices.Contains(subjectMembers, m.Name) && members.FindMember("meta") >= 0
		return m.Name != "resourceType" && m.Name != "id" && m.Name != "meta" && !isMarkerSubject
	}
	isEmpty := members.FindMember("id") >= 0 && !slices.ContainsFunc(members, isContent)
	if isEmpty && resourceType == patientType { // that is also a valid Patient, so only an extension makes it a marker
		isEmpty = rawjson.SplitObject(members.GetValue("meta")).FindMember("extension") >= 0
	}
	return isEmpty || HasLabel(members, alterationCodes...)
}
