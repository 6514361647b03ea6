package chart

import (
	"slices"

	"pickett.example/maskstore/internal/records/envelope"
)

// AddListType returns types with resourceType, unless that is the Patient itself or none of ResourceTypes.
func AddListType(types envelope.ListTypes, resourceType string) envelope.ListTypes {
	if index, isFound := slices.BinarySearch(ResourceTypes, resourceType); isFound && resourceType != "Patient" {
		return types.Add(index)
	}
	return types
}

// HasListType reports whether types has resourceType.
func HasListType(types envelope.ListTypes, resourceType string) bool {
	index, isFound := slices.BinarySearch(ResourceTypes, resourceType)
	return isFound && types.Has(index)
}

// NewErasedProvenance returns the provenance of the Patient of an erased chart, which names every type. Import skips
// that chart, so none of its absent lists is an answer, even after a client has stored a Patient again.
func NewErasedProvenance() []byte {
	var types envelope.ListTypes
	for _, resourceType := range ResourceTypes {
		types = AddListType(types, resourceType)
	}
	return types.AppendMarks([]byte(envelope.ErasedProvenance))
}
