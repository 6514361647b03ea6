package fhirapi

import (
	"net/url"
	"slices"
	"strings"
)

// MediaType is that of every response.
const MediaType = "application/fhir+json"

// IsJSONMediaType reports whether mediaType, which has no parameters, names FHIR's JSON format.
func IsJSONMediaType(mediaType string) bool {
	return slices.Contains([]string{MediaType, "application/json", "application/json+fhir"}, mediaType)
}

// Interaction is a kind of request.
type Interaction uint8

// The supported interactions.
const (
	InteractionCapabilities Interaction = iota
	InteractionRead
	InteractionSearch
	InteractionCreate
	InteractionUpdate
)

// Request is the meaning of a method and a URL.
type Request struct {
	Interaction Interaction
	Target      Target  // of a read or an update; of a create, only the Type
	Search      *Search // of a search
}

// ParseRequest interprets path, which is relative to the API's base URL and is percent-decoded.
func ParseRequest(method, path, rawQuery string) (request Request, err error) {
	query, err := parseQuery(rawQuery)
	if err != nil {
		return Request{}, err
	}
	segments := strings.Split(strings.TrimSuffix(path, "/"), "/")
	isRead := method == "GET" || method == "HEAD"
	switch {
	case slices.ContainsFunc(segments, isUnsupportedSegment):
		return Request{}, newInteractionError(method, path)
	case isRead && len(segments) == 1 && segments[0] == "metadata":
		query.Del("mode")
	case isRead && len(segments) == 1:
		return parseSearchRequest(segments[0], query)
	case isRead && len(segments) == 3 && segments[0] == patientType:
		query.Add("patient", segments[1])
		return parseSearchRequest(segments[2], query)
	case isRead && len(segments) == 2:
		request.Interaction = InteractionRead
		request.Target, err = ParseTarget(segments[0], segments[1])
	case method == "POST" && len(segments) == 1:
		request = Request{Interaction: InteractionCreate, Target: Target{Type: segments[0]}}
		err = checkWritableType(segments[0])
	case method == "PUT" && len(segments) == 2:
		request.Interaction = InteractionUpdate
		if err = checkWritableType(segments[0]); err == nil {
			request.Target, err = ParseTarget(segments[0], segments[1])
		}
	default:
		return Request{}, newInteractionError(method, path)
	}
	if err == nil && len(query) > 0 {
		err = newError(ErrNotSupported, "the query is %.128q, but only a search has parameters", query.Encode())
	}
	return request, err
}

func parseSearchRequest(resourceType string, query url.Values) (Request, error) {
	search, err := ParseSearch(resourceType, query)
	return Request{Interaction: InteractionSearch, Search: search}, err
}

func isUnsupportedSegment(segment string) bool {
	return segment == "" || segment[0] == '$' || slices.Contains([]string{"_history", "_search"}, segment)
}

func newInteractionError(method, path string) error {
	return newError(ErrNotSupported, "the request is %s %.128q, expected GET metadata, GET TYPE?patient=ID, "+
		"GET TYPE/ID, POST TYPE or PUT TYPE/ID", method, path)
}

// parseQuery leaves out the parameters that only select the response's format.
func parseQuery(rawQuery string) (url.Values, error) {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return nil, newError(ErrInvalidRequest, "parse the query: %v", err)
	}
	for _, format := range query["_format"] {
		// Callers rarely encode the plus sign of the media type.
		if format != "json" && !IsJSONMediaType(strings.ReplaceAll(format, " ", "+")) {
			return nil, newError(ErrNotSupported, "_format is %.64q, expected json", format)
		}
	}
	query.Del("_format")
	query.Del("_pretty")
	return query, nil
}
