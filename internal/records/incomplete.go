package records

import (
	"fmt"

	"pickett.example/maskstore/internal/util/sentinel"
)

// ErrIncomplete is maskstore.ErrIncomplete.
var ErrIncomplete = sentinel.New("the list may lack resources, because no export covers it or an import could not store them")

type incompleteListingError string

func (e incompleteListingError) Error() string { return string(e) }

func (incompleteListingError) Unwrap() error { return ErrIncomplete }

// NewIncompleteListingError returns an error that matches only ErrIncomplete. omitted describes the records whose reads have failed.
func NewIncompleteListingError(omitted string, cause error) error {
	return incompleteListingError(fmt.Sprintf("the listing is incomplete: cannot read %s: %v", omitted, cause))
}
