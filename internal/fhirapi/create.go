package fhirapi

import (
	"fmt"
	"strings"
	"time"

	"pickett.example/maskstore/internal/admin/fhirimport/fhir"
	"pickett.example/maskstore/internal/rawjson"
)

type creation struct {
	target    Target
	members   rawjson.Object
	condition *Search // of If-None-Exist, or nil
}

// ParseCreation returns the Write that adds the resource in body to its patient's list. ifNoneExist has the values of
// that header. The new id depends only on requestID and body, so their repetition finds the first one's resource.
func ParseCreation(resourceType string, body []byte, ifNoneExist []string, requestID string) (Write, error) {
	members, err := parseResource(resourceType, body)
	if err != nil {
		return nil, err
	}
	if err := validateResource(resourceType, members, nil); err != nil {
		return nil, err
	}
	patientID, err := findPatientID(resourceType, members)
	if err != nil {
		return nil, err
	}
	list := ListName{patientID, resourceType}
	id := list.formatID(resourceType, fmt.Sprintf("%q %s", requestID, body))
	c := &creation{target: Target{List: list, Type: resourceType, ID: id}, members: members}
	if ifNoneExist != nil {
		if c.condition, err = parseCondition(list, strings.Join(ifNoneExist, "&")); err != nil {
			return nil, fmt.Errorf("If-None-Exist: %w", err)
		}
	}
	return c, nil
}

// parseCondition returns the search of If-None-Exist, which covers only list. Some clients put a URL before the query.
func parseCondition(list ListName, text string) (*Search, error) {
	if prefix, rawQuery, hasPrefix := strings.Cut(text, "?"); hasPrefix && !strings.Contains(prefix, "=") {
		if prefix != "" && !strings.HasSuffix("/"+prefix, "/"+list.Type) {
			return nil, newError(ErrInvalidRequest, "the search is of %.128q, expected %s", prefix, list.Type)
		}
		text = rawQuery
	}
	query, err := parseQuery(text)
	if err != nil {
		return nil, err
	}
	query.Add("patient", list.PatientID)
	search, err := ParseSearch(list.Type, query)
	if err == nil && len(search.criteria)+len(search.idSets) == 0 {
		// Any other allergy of the patient would count as this one, and the caller would take it for stored.
		err = newError(ErrInvalidRequest, "the search is %.128q, expected a parameter such as identifier or code", text)
	}
	return search, err
}

func (c *creation) ListName() ListName { return c.target.List }

func (c *creation) Apply(list *List, now time.Time) ([]byte, Result, error) {
	if e, err := list.findEntry(c.target); err == nil {
		return nil, Result{Resource: list.renderResource(e), IsCreated: true}, nil
	}
	if c.condition != nil {
		switch matches := list.findMatches(c.condition); {
		case len(matches) == 1:
			return nil, Result{Resource: list.renderResource(matches[0])}, nil
		case len(matches) > 1:
			return nil, Result{}, newError(ErrMultipleMatches, "If-None-Exist selects %d resources, expected at most 1", len(matches))
		case list.isIncomplete:
			return nil, Result{}, newError(ErrIncompleteList, "one of them may match If-None-Exist")
		}
	}
	fullURL := ownBaseURL + "/" + c.target.Type + "/" + c.target.ID
	references := list.newStoredReferences(&entry{stored: fhir.NewEntry(fullURL, nil), fullURL: fullURL})
	resource := encodeResource(c.target.Type, c.target.ID, mergeMeta(nil, c.members), now, getContent(c.members))
	if err := references.checkMedications(c.members); err != nil {
		return nil, Result{}, err
	}
	stored := fhir.NewEntry(fullURL, replaceReferences(resource, references.convertToStored))
	list.bundle.Entries = append(list.bundle.Entries, stored)
	value, result, err := list.encodeChange(stored)
	result.IsCreated = true
	return value, result, err
}
