package fhirapi

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/util/rawjson"
)

type creation struct {
	list      ListName
	members   rawjson.Object
	condition *Search // of If-None-Exist, or nil
	// identity is the same in all copies. The new id derives from it, so that a copy finds the first one's resource.
	identity     string
	hasRequestID bool
}

// ParseCreation returns the Write that adds the resource in body to its patient's list. ifNoneExist has the values of that header.
func ParseCreation(resourceType string, body []byte, ifNoneExist []string, sender Sender) (Write, error) {
	members, err := parseResource(resourceType, body)
	if err != nil {
		return nil, err
	}
	members = slices.DeleteFunc(members, func(m rawjson.Member) bool { return m.Name == "id" })
	if err := validateResource(resourceType, members, nil); err != nil {
		return nil, err
	}
	patientID, err := findPatientID(resourceType, members)
	if err != nil {
		return nil, err
	}
	c := &creation{list: ListName{patientID, resourceType}, members: members, hasRequestID: sender.RequestID != ""}
	if c.hasRequestID {
		c.identity = fmt.Sprintf("%q %s", sender.RequestID, body)
	} else {
		c.identity = sender.formatTag(body)
	}
	if ifNoneExist != nil {
		if c.condition, err = parseCondition(c.list, strings.Join(ifNoneExist, "&"), members); err != nil {
			return nil, fmt.Errorf("If-None-Exist: %w", err)
		}
	}
	return c, nil
}

// parseCondition returns the search of If-None-Exist, which covers only list. Some clients put a URL before the query.
func parseCondition(list ListName, text string, members rawjson.Object) (*Search, error) {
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
	if err != nil {
		return nil, err
	}
	if len(search.criteria) == 0 || slices.ContainsFunc(search.criteria, criterion.matchesWholeSystem) {
		// Any other allergy of the patient would count as this one, and the caller would take it for stored.
		return nil, newError(ErrInvalidRequest, "the search is %.128q, expected a parameter such as identifier or code, with a value", text)
	}
	if len(search.idSets) > 0 || !search.matchesCriteria(members) {
		// A repetition would not find the resource, and whatever the search finds would be another one.
		return nil, newError(ErrInvalidRequest, "the resource does not match the search %.128q; "+
			"percent-encode its values in UTF-8, and put a backslash before a comma that is part of one", text)
	}
	return search, nil
}

func (c *creation) ListName() ListName { return c.list }

func (c *creation) Tag() string {
	if c.hasRequestID { // It names one resource for as long as that stays in the list.
		return ""
	}
	return c.identity
}

// formatID returns the id of the resource if it is created at the time now.
func (c *creation) formatID(now time.Time) string {
	if c.hasRequestID {
		return c.list.formatID(c.list.Type, c.identity)
	}
	return c.list.formatID(c.list.Type, fmt.Sprintf("%s %d", c.identity, now.Truncate(time.Minute).Unix()))
}

// findEarlierCopy returns the entry that another copy of c has added, or nil. That copy's gateway may have a later time than now.
func (c *creation) findEarlierCopy(list *List, now time.Time) *entry {
	isCopyID := map[string]bool{c.formatID(now): true}
	for offset := -repetitionMinutes; !c.hasRequestID && offset <= repetitionMinutes; offset++ {
		isCopyID[c.formatID(now.Add(time.Duration(offset)*time.Minute))] = true
	}
	if index := slices.IndexFunc(list.entries, func(e *entry) bool { return isCopyID[e.id] }); index >= 0 {
		return list.entries[index]
	}
	return nil
}

func (c *creation) Apply(list *List, now time.Time) ([]byte, Result, error) {
	earlier := c.findEarlierCopy(list, now)
	if earlier != nil && c.hasRequestID {
		return nil, Result{Resource: list.renderResource(earlier), IsCreated: true}, nil
	}
	if c.condition != nil {
		switch matches := list.findMatches(c.condition); {
		case list.isIncomplete && earlier == nil:
			return nil, Result{}, newError(ErrIncompleteList, "one of them may match If-None-Exist, and a match may be outdated")
		case list.isIncomplete: // Only the request's own copy is certain.
		case len(matches) == 1:
			return nil, Result{Resource: list.renderResource(matches[0])}, nil
		case len(matches) > 1:
			return nil, Result{}, newError(ErrMultipleMatches, "If-None-Exist selects %d resources, expected at most 1", len(matches))
		case earlier == nil && list.hasUncomparedDrug(c.condition):
			return nil, Result{}, newError(ErrInvalidRequest,
				"If-None-Exist cannot compare code with the drug in another resource's medicationReference; use an identifier")
		}
	}
	if earlier != nil {
		return c.repeatResult(list, earlier, now)
	}
	if list.record.HasTag {
		return nil, Result{}, newError(ErrRepeatedCreation, "the list no longer has its resource, or the gateways' clocks differ; %s", repetitionAdvice)
	}
	stored, err := c.encodeEntry(list, c.formatID(now), now)
	if err != nil {
		return nil, Result{}, err
	}
	list.bundle.Entries = append(list.bundle.Entries, stored)
	value, result, err := list.encodeChange(stored)
	result.IsCreated = true
	return value, result, err
}

// repeatResult is Apply for a create without a request ID, after an equal one has added earlier. If that has
// been edited, as by stopping an order, the create may be a new order, which a success would silently drop.
func (c *creation) repeatResult(list *List, earlier *entry, now time.Time) ([]byte, Result, error) {
	stored, err := c.encodeEntry(list, earlier.id, now)
	if err != nil {
		return nil, Result{}, err
	}
	if stored.GetDescription().Digest.Content != earlier.stored.GetDescription().Digest.Content {
		return nil, Result{}, newError(ErrRepeatedCreation, "it added %s/%s, which has been edited since; %s",
			c.list.Type, earlier.id, repetitionAdvice)
	}
	return nil, Result{Resource: list.renderResource(earlier), IsCreated: true}, nil
}

func (c *creation) encodeEntry(list *List, id string, now time.Time) (*fhir.Entry, error) {
	fullURL := ownBaseURL + "/" + c.list.Type + "/" + id
	references := list.newStoredReferences(newEntry(fhir.NewEntry(fullURL, nil)))
	if err := references.checkMedications(c.members); err != nil {
		return nil, err
	}
	resource := encodeResource(c.list.Type, id, mergeMeta(nil, c.members), now, getContent(c.members))
	return fhir.NewEntry(fullURL, replaceReferences(resource, references.convertToStored)), nil
}
