package fhirapi

import (
	"errors"
	"fmt"
)

// Every error of this package wraps one of these. Its text is for the caller of the API, and may quote patient data.
var (
	ErrInvalidRequest   = errors.New("invalid request")
	ErrNotSupported     = errors.New("not supported")
	ErrInvalidResource  = errors.New("invalid resource")
	ErrNotFound         = errors.New("resource not found")
	ErrNotInChart       = errors.New("the resource may be in another chart")
	ErrUnknownPatient   = errors.New("unknown patient")
	ErrIncompleteList   = errors.New("the list may lack resources, because no export covers it or an import could not store them")
	ErrInvalidList      = errors.New("the stored list is invalid")
	ErrMultipleMatches  = errors.New("several resources match")
	ErrRepeatedCreation = errors.New("an equal create has recently taken effect")
	ErrVersionRequired  = errors.New("an update must name the version that it replaces")
	ErrVersionConflict  = errors.New("the resource has changed")
)

func newError(kind error, format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", kind, fmt.Sprintf(format, arguments...))
}
