package fhir

import (
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Request has the parameters of the request that started an export. The manifest of a POST request has none,
// so the absence of a parameter proves nothing.
type Request struct {
	Types []string  // _type
	Since time.Time // _since, or zero
	Until time.Time // _until, or zero
	// HasStatusFilter means that a _typeFilter selects by a status. The export then lacks each resource whose status has ended.
	HasStatusFilter bool
}

// statusFilterPattern matches a search parameter such as status, clinical-status or status:not.
var statusFilterPattern = regexp.MustCompile(`[?&]([a-z]+-)?status[:=]`)

func parseRequest(requestURL string) (request Request, err error) {
	_, query, _ := strings.Cut(requestURL, "?")
	// Servers repeat the URL as they received it, often with the plus sign of a time zone unescaped.
	parameters, err := url.ParseQuery(strings.ReplaceAll(query, "+", "%2B"))
	if err != nil {
		return request, err
	}
	if parameters.Has("_elements") {
		return request, errors.New("the parameter _elements leaves out elements of the resources; export without it")
	}
	if parameters.Has("patient") {
		return request, errors.New("the parameter patient leaves out the source's other patients; " +
			"pass the files without the manifest, with --exported-at and --allow-gap")
	}
	for resourceType := range strings.SplitSeq(strings.Join(parameters["_type"], ","), ",") {
		resourceType = strings.Trim(resourceType, " +")
		if IsValidType(resourceType) {
			request.Types = append(request.Types, resourceType)
		} else if resourceType != "" {
			return request, fmt.Errorf("_type has %.64q, expected a FHIR type such as AllergyIntolerance", resourceType)
		}
	}
	request.HasStatusFilter = slices.ContainsFunc(parameters["_typeFilter"], statusFilterPattern.MatchString)
	if request.Since, err = parseTimeParameter(parameters, "_since"); err != nil {
		return request, err
	}
	request.Until, err = parseTimeParameter(parameters, "_until")
	return request, err
}

func parseTimeParameter(parameters url.Values, name string) (time.Time, error) {
	if count := len(parameters[name]); count > 1 {
		return time.Time{}, fmt.Errorf("%s appears %d times, expected it at most once", name, count)
	}
	if parameters.Get(name) == "" {
		return time.Time{}, nil
	}
	return parseRequiredTime(name, parameters.Get(name))
}
