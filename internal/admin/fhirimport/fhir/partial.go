package fhir

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

var errSubsetted = errors.New(
	"the resource is tagged SUBSETTED, so it lacks elements; export it without _elements or _summary",
)

// partialIssueCodes are the codes of R4's IssueType which mean, at any severity, that results may be missing.
var partialIssueCodes = []string{"incomplete", "timeout", "too-costly", "throttled", "suppressed"}

// checkCompleteness refuses a line by which a server says that its export lacks resources or elements.
// isStored means that the resource would be written to a list.
func checkCompleteness(resourceType string, members object, isStored bool) error {
	if resourceType == "OperationOutcome" {
		return checkIssues(members)
	}
	meta := splitObject(members.getValue("meta"))
	for _, name := range []string{"tag", "security"} {
		for _, coding := range splitArray(meta.getValue(name)) {
			if isStored && splitObject(coding).getString("code") == "SUBSETTED" {
				return errSubsetted
			}
		}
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
