package fhirapi

import (
	"encoding/json"
	"slices"

	"pickett.example/maskstore/internal/clinical/fhir"
)

// capabilitiesDate is the day on which the API last changed.
const capabilitiesDate = "2027-01-09"

// EncodeCapabilities returns the CapabilityStatement of the server at baseURL as JSON.
func EncodeCapabilities(baseURL string) []byte {
	var resources []jsonObject
	for _, resourceType := range append(fhir.ListPatientTypes(), medicationType) {
		resources = append(resources, describeCapabilities(resourceType))
	}
	text, _ := json.Marshal(jsonObject{ // cannot fail for strings and booleans
		"resourceType":   "CapabilityStatement",
		"status":         "active",
		"date":           capabilitiesDate,
		"kind":           "instance",
		"software":       jsonObject{"name": "maskstore"},
		"implementation": jsonObject{"description": "maskstore gateway", "url": baseURL},
		"fhirVersion":    "4.0.1",
		"format":         []string{"json", MediaType},
		"rest": []jsonObject{{
			"mode":          "server",
			"documentation": "Every search must name one patient. An unsupported search parameter is an error.",
			"security":      jsonObject{"description": "Every request needs a bearer token of the gateway."},
			"resource":      resources,
		}},
	})
	return text
}

func describeCapabilities(resourceType string) jsonObject {
	interactions := []jsonObject{{"code": "read"}}
	description := jsonObject{"type": resourceType, "versioning": "versioned", "readHistory": false}
	if resourceType != medicationType {
		interactions = append(interactions, jsonObject{"code": "search-type"})
		parameters := []jsonObject{{"name": "_id", "type": "token"}}
		for _, name := range listPatientParameters(resourceType) {
			parameters = append(parameters, jsonObject{"name": name, "type": "reference"})
		}
		for _, name := range listTokenParameters(resourceType) {
			parameters = append(parameters, jsonObject{"name": name, "type": "token"})
		}
		description["searchParam"] = parameters
	}
	if includes := listIncludes(resourceType); includes != nil {
		description["searchInclude"] = includes
	}
	if slices.Contains(writableTypes, resourceType) {
		interactions = append(interactions, jsonObject{"code": "create"}, jsonObject{"code": "update"})
		description["versioning"] = "versioned-update"
		description["updateCreate"] = false
		description["conditionalCreate"] = true
	}
	description["interaction"] = interactions
	return description
}
