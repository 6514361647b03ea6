package gateway

import (
	_ "embed"
	"net/http"
	"slices"
	"strings"

	"pickett.example/maskstore/internal/records"
)

const (
	recordsPrefix = "/v1/records/"
	chartsPrefix  = "/v1/charts/"
	watchPrefix   = "/v1/watch/"
	historyPrefix = "/v1/history/"
	changesPath   = "/v1/changes"
	batchReadPath = "/v1/batch-read"
	fhirPrefix    = "/fhir/"
	openAPIPath   = "/v1/openapi.yaml"
)

//go:embed openapi.yaml
var openAPIDocument []byte

// route is one path of the API.
type route struct {
	// pattern is as in openapi.yaml. A parameter in braces stands for the rest of the path, slashes included.
	pattern string
	methods []string
	// serve responds, or returns the reason for refusing the request before any operation has started.
	serve func(h *handler, c *call, parameter string) *problem
}

// routes is the whole API. TestNoRouteExceedsAScope requires a case for each method of each route.
var routes = []route{
	{
		recordsPrefix + "{key}",
		[]string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodPatch, http.MethodDelete},
		(*handler).serveRecord,
	},
	{batchReadPath, []string{http.MethodPost}, func(h *handler, c *call, _ string) *problem { return h.serveBatchRead(c) }},
	{fhirPrefix + "{path}", []string{http.MethodGet, http.MethodHead, http.MethodPost, http.MethodPut}, (*handler).serveFHIR},
	{chartsPrefix + "{id}", []string{http.MethodGet}, (*handler).serveChart},
	{watchPrefix + "{key}", []string{http.MethodGet}, (*handler).serveWatch},
	{historyPrefix + "{key}", []string{http.MethodGet}, (*handler).serveHistory},
	{lastKnownPrefix + "{key}", []string{http.MethodGet}, (*handler).serveLastKnown},
	{changesPath, []string{http.MethodGet}, (*handler).serveChanges},
	{openAPIPath, []string{http.MethodGet, http.MethodHead}, (*handler).serveOpenAPIDocument},
}

func (r route) matchPath(path string) (parameter string, matches bool) {
	if prefix, _, hasParameter := strings.Cut(r.pattern, "{"); hasParameter {
		return strings.CutPrefix(path, prefix)
	}
	return "", path == r.pattern
}

// routeCall does not use http.ServeMux, which redirects paths that contain "//", "/./" or "/../". All of these are valid in a key.
func (h *handler) routeCall(c *call) *problem {
	hasQuery := c.request.URL.RawQuery != "" || c.request.URL.ForceQuery
	path := c.request.URL.Path
	if hasQuery && !isFHIRPath(path) && !strings.HasPrefix(path, historyPrefix) && path != changesPath {
		return problemInvalidRequest.withDetail("the URL has a query string; write a question mark in a key as %%3F")
	}
	for _, r := range routes {
		parameter, matches := r.matchPath(c.request.URL.Path) // percent-decoded exactly once
		if !matches {
			continue
		}
		if !slices.Contains(r.methods, c.request.Method) {
			return refuseMethod(c, strings.Join(r.methods, ", "))
		}
		return r.serve(h, c, parameter)
	}
	var patterns []string
	for _, r := range routes {
		patterns = append(patterns, r.pattern)
	}
	// Not 404: callers take that status to mean that the record does not exist.
	return problemUnknownRoute.withDetail("expected one of the paths %s", strings.Join(patterns, ", "))
}

func refuseMethod(c *call, allowedMethods string) *problem {
	c.response.Header().Set("Allow", allowedMethods)
	return problemMethodNotAllowed.withDetail("the method is %s, expected one of: %s", c.request.Method, allowedMethods)
}

func (*handler) serveOpenAPIDocument(c *call, _ string) *problem {
	c.response.Header().Set("Content-Type", "application/yaml")
	_, _ = c.response.Write(openAPIDocument)
	return nil
}

func (h *handler) serveRecord(c *call, key string) *problem {
	if refusal := c.parseKeyAndConditions(key); refusal != nil {
		return refusal
	}
	switch c.request.Method {
	case http.MethodPut:
		return h.serveWrite(c, operationPut, key, h.servePut)
	case http.MethodPatch:
		return h.serveWrite(c, operationPatch, key, h.servePatch)
	case http.MethodDelete:
		return h.serveWrite(c, operationDelete, key, h.serveDelete)
	}
	return h.serveGet(c, key)
}

// parseKeyAndConditions checks the key of the path, and sets c.conditions.
func (c *call) parseKeyAndConditions(key string) (refusal *problem) {
	if refusal = checkKey(c.request, key); refusal != nil {
		return refusal
	}
	c.conditions, refusal = parseConditions(c.request)
	c.chargeBytes(stringHeaderBytes * (cap(c.conditions.ifMatch) + cap(c.conditions.ifNoneMatch)))
	return refusal
}

// serveWrite calls serve unless the headers suffice to refuse the write.
func (h *handler) serveWrite(c *call, operation, key string, serve func(*call, string) *problem) (refusal *problem) {
	if refusal = h.authorizeKey(c, operation, key); refusal != nil {
		return refusal
	}
	if err := records.ValidateWritableKey(key); err != nil {
		return convertError(err)
	}
	if c.requestID, refusal = parseRequestID(c.request.Header); refusal != nil {
		return refusal
	}
	return serve(c, key)
}
