package fhir

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

var errSubsetted = errors.New(
	"the resource is tagged SUBSETTED, so it lacks elements; export it without _elements or _summary",
)

// partialIssueCodes are the codes of R4's IssueType which mean, at any severity, that results may be missing.
var partialIssueCodes = []string{"incomplete", "timeout", "too-costly", "throttled", "suppressed"}

// checkCompleteness refuses a line by which a server says that its export lacks resources or elements.
// mayBeListed means that some version of the resource can be in a list.
func checkCompleteness(resourceType string, members object, mayBeListed bool) error {
	if resourceType == "OperationOutcome" {
		return checkIssues(members)
	}
	if mayBeListed && hasLabel(members, "SUBSETTED") {
		return errSubsetted
	}
	return nil
}

func checkIssues(outcome object) error {
	for _, element := range splitArray(outcome.getValue("issue")) {
		issue := splitObject(element)
		severity, code := issue.getString("severity"), issue.getString("code")
		if severity == "error" || severity == "fatal" || slices.Contains(partialIssueCodes, code) {
			details := cmp.Or(issue.getString("diagnostics"), splitObject(issue.getValue("details")).getString("text"))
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

// alterationCodes are the security labels of HL7's ObservationValue which say that content was withheld or obscured.
var alterationCodes = []string{"REDACTED", "MASKED", "ABSTRED", "AGGRED", "ANONYED", "PSEUDED"}

// hasLabel reports whether meta.tag or meta.security has one of codes.
func hasLabel(members object, codes ...string) bool {
	meta := splitObject(members.getValue("meta"))
	isListed := func(coding jsontext.Value) bool { return slices.Contains(codes, splitObject(coding).getString("code")) }
	return slices.ContainsFunc(splitArray(meta.getValue("tag")), isListed) ||
		slices.ContainsFunc(splitArray(meta.getValue("security")), isListed)
}

// lacksContent reports whether a resource is redacted, or has nothing but its name and meta, as the markers
// do that some servers export for deleted resources.
func lacksContent(resourceType string, members object) bool {
	isContent := func(m member) bool { return m.name != "resourceType" && m.name != "id" && m.name != "meta" }
	isEmpty := members.findMember("id") >= 0 && !slices.ContainsFunc(members, isContent)
	if isEmpty && resourceType == patientType { // that is also a valid Patient, so only an extension makes it a marker
		isEmpty = splitObject(members.getValue("meta")).findMember("extension") >= 0
	}
	return isEmpty || hasLabel(members, alterationCodes...)
}
