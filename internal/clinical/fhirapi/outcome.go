package fhirapi

import "encoding/json"

// errorCodeSystem is the system of the gateway's stable error codes.
const errorCodeSystem = "urn:maskstore:error"

// Issue is the only issue of an OperationOutcome.
type Issue struct {
	Severity    string
	Type        string // a code of R4's IssueType
	Code        string // the gateway's error code
	Diagnostics string
}

// jsonObject is for the documents that this package composes itself.
type jsonObject = map[string]any

// EncodeOutcome returns the OperationOutcome as JSON. Its id is the type, because @medplum/core classifies errors by that id.
func (i Issue) EncodeOutcome() []byte {
	text, _ := json.Marshal(jsonObject{ // cannot fail for strings
		"resourceType": "OperationOutcome",
		"id":           i.Type,
		"issue": []jsonObject{{
			"severity":    i.Severity,
			"code":        i.Type,
			"details":     jsonObject{"coding": []jsonObject{{"system": errorCodeSystem, "code": i.Code}}},
			"diagnostics": i.Diagnostics,
		}},
	})
	return text
}
