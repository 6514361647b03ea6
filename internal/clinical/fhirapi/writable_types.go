package fhirapi

import "slices"

// ListWritableTypes returns the types of which the API creates and updates resources.
func ListWritableTypes() []string { return slices.Clone(writableTypes) }
