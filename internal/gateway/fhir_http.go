package gateway

import (
	"cmp"
	"errors"
	"mime"
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/fhirapi"
)

// fhirProblems has the problem for each kind of error of package fhirapi.
var fhirProblems = map[error]problem{
	fhirapi.ErrInvalidRequest:   problemInvalidRequest,
	fhirapi.ErrNotSupported:     problemNotSupported,
	fhirapi.ErrInvalidResource:  problemInvalidResource,
	fhirapi.ErrNotFound:         problemNotFound,
	fhirapi.ErrNotInChart:       problemNotInChart,
	fhirapi.ErrUnknownPatient:   problemUnknownPatient,
	fhirapi.ErrIncompleteList:   problemIncompleteList,
	fhirapi.ErrInvalidList:      problemInvalidList,
	fhirapi.ErrMultipleMatches:  problemMultipleMatches,
	fhirapi.ErrRepeatedCreation: problemRepeatedCreate,
	fhirapi.ErrVersionRequired:  problemVersionRequired,
	fhirapi.ErrVersionConflict:  problemPreconditionFailed,
	errUnchanged:                problemNotModified,
}

// The problems that only the FHIR API has.
var (
	// Not 404, which callers take for an absent resource, and not 501, which libraries repeat.
	problemNotSupported    = newProblem(http.StatusBadRequest, "not_supported")
	problemUnknownPatient  = newProblem(http.StatusNotFound, "unknown_patient")
	problemNotAcceptable   = newProblem(http.StatusNotAcceptable, "not_acceptable")
	problemNotInChart      = newProblem(http.StatusConflict, "not_in_chart")
	problemInvalidList     = newProblem(http.StatusConflict, "invalid_list")
	problemRepeatedCreate  = newProblem(http.StatusConflict, "repeated_create")
	problemMultipleMatches = newProblem(http.StatusPreconditionFailed, "multiple_matches")
	problemInvalidResource = newProblem(http.StatusUnprocessableEntity, "invalid_resource")
	problemVersionRequired = newProblem(http.StatusPreconditionRequired, "version_required")
)

// findFHIRProblem returns problemInternal unless err is one of fhirProblems.
func findFHIRProblem(err error) problem {
	for kind, p := range fhirProblems {
		if errors.Is(err, kind) {
			return p
		}
	}
	return problemInternal
}

// issueTypes has the code of R4's IssueType for each problem whose type is not "invalid".
var issueTypes = map[string]string{
	problemUnauthorized.Code:         "login",
	problemForbidden.Code:            "forbidden",
	problemNotFound.Code:             "not-found",
	problemUnknownPatient.Code:       "not-found",
	problemErased.Code:               "deleted",
	problemChartClosed.Code:          "suppressed",
	problemNotSupported.Code:         "not-supported",
	problemNotAcceptable.Code:        "not-supported",
	problemUnknownRoute.Code:         "not-supported",
	problemMethodNotAllowed.Code:     "not-supported",
	problemUnsupportedEncoding.Code:  "not-supported",
	problemUnsupportedMediaType.Code: "not-supported",
	problemIncompleteList.Code:       "incomplete",
	problemNotInChart.Code:           "processing",
	problemInvalidList.Code:          "processing",
	problemRepeatedCreate.Code:       "duplicate",
	problemMultipleMatches.Code:      "multiple-matches",
	problemPreconditionFailed.Code:   "conflict",
	problemVersionRequired.Code:      "required",
	problemValueTooLarge.Code:        "too-long",
	problemRequestTimeout.Code:       "timeout",
	problemOutcomeUnknown.Code:       "timeout",
	problemUnavailable.Code:          "no-store",
	problemOverloaded.Code:           "throttled",
	problemAuditUnavailable.Code:     "transient",
	problemInternal.Code:             "exception",
}

func isFHIRPath(path string) bool { return strings.HasPrefix(path+"/", fhirPrefix) }

// writeOutcome is writeProblem for the FHIR API.
func writeOutcome(response http.ResponseWriter, p *problem) {
	issue := fhirapi.Issue{Severity: "error", Type: cmp.Or(issueTypes[p.Code], "invalid"), Code: p.Code, Diagnostics: p.Detail}
	writeProblemHeader(response, p, fhirapi.MediaType)
	_, _ = response.Write(issue.EncodeOutcome())
}

func (c *call) writeFHIR(status int, body []byte) {
	c.response.Header().Set("Content-Type", fhirapi.MediaType+"; charset=utf-8")
	c.response.Header().Set("Content-Length", strconv.Itoa(len(body)))
	c.response.WriteHeader(status)
	_, _ = c.Write(body)
}

func (c *call) setResourceETag(resource fhirapi.Resource) {
	c.response.Header().Set("ETag", weakPrefix+`"`+resource.VersionID+`"`)
}

func (c *call) writeFHIRResult(result fhirapi.Result, baseURL string) {
	c.setResourceETag(result.Resource)
	c.response.Header().Set("Location", baseURL+"/"+result.Resource.Type+"/"+result.Resource.ID)
	status := http.StatusOK
	if result.IsCreated {
		status = http.StatusCreated
	}
	c.writeFHIR(status, result.Resource.JSON)
}

// hostPattern also bounds the size of a search result, which repeats the host in each entry.
var hostPattern = regexp.MustCompile(`^[\w.:\[\]-]{1,260}$`)

// getFHIRBaseURL returns the URL by which the caller has reached the API.
func (c *call) getFHIRBaseURL() (string, *problem) {
	if !hostPattern.MatchString(c.request.Host) {
		return "", problemInvalidRequest.withDetail("Host is %.64q, expected a host name or an address", c.request.Host)
	}
	scheme := "http://"
	if c.usesTLS() || isForwardedFromHTTPS(c.request.Header) {
		scheme = "https://"
	}
	return scheme + c.request.Host + strings.TrimSuffix(fhirPrefix, "/"), nil
}

// forwardedHTTPSPattern matches a header Forwarded of RFC 7239 whose first element has the protocol https.
var forwardedHTTPSPattern = regexp.MustCompile(`(?i)^([^,]*;)?\s*proto="?https"?\s*([;,]|$)`)

// isForwardedFromHTTPS reports whether the first proxy has received the request by HTTPS. Further proxies append to its header.
func isForwardedFromHTTPS(header http.Header) bool {
	protocol, _, _ := strings.Cut(header.Get("X-Forwarded-Proto"), ",")
	return strings.EqualFold(strings.TrimSpace(protocol), "https") || forwardedHTTPSPattern.MatchString(header.Get("Forwarded"))
}

// checkFHIRConditions refuses each precondition that the API does not evaluate. A read may have
// If-None-Match and If-Modified-Since, which browsers add, and which a whole response also satisfies.
func (c *call) checkFHIRConditions() *problem {
	unsupported := []string{"If-Match", "If-Unmodified-Since"}
	switch c.request.Method {
	case http.MethodPost:
		unsupported = append(unsupported, "If-None-Match")
	case http.MethodPut:
		unsupported = []string{"If-None-Match", "If-None-Exist"}
		if c.request.Header["If-Match"] == nil { // see RFC 9110, section 13.1.4
			unsupported = append(unsupported, "If-Unmodified-Since")
		}
	}
	for _, name := range unsupported {
		if c.request.Header[name] != nil {
			return problemNotSupported.withDetail("%s has the header %s; the API evaluates only If-Match "+
				"of an update and If-None-Exist of a create", c.request.Method, name)
		}
	}
	return nil
}

func (c *call) checkAcceptsJSON() *problem {
	if c.request.URL.Query().Has("_format") { // That overrides Accept, and fhirapi.ParseRequest checks it.
		return nil
	}
	accept := strings.Join(c.request.Header["Accept"], ",")
	for mediaRange := range strings.SplitSeq(cmp.Or(accept, "*/*"), ",") {
		mediaType, _, _ := mime.ParseMediaType(mediaRange)
		if fhirapi.IsJSONMediaType(mediaType) || mediaType == "*/*" || mediaType == "application/*" {
			return nil
		}
	}
	return problemNotAcceptable.withDetail("Accept is %q, expected %s", accept, fhirapi.MediaType)
}

// refuseSingleResource refuses the update of a FHIR client whose base URL is that of the records. It would
// succeed, and store the resource under a key of its own, where no chart shows it.
func (c *call) refuseSingleResource(value []byte) *problem {
	mediaType, _, _ := mime.ParseMediaType(c.request.Header.Get("Content-Type"))
	if mediaType != fhirapi.MediaType || chart.IsBundle(value) {
		return nil
	}
	return problemUnsupportedMediaType.withDetail("a record of the type %s must be a Bundle; give a FHIR client the base URL %s, "+
		"or send application/octet-stream to store this value outside the charts", fhirapi.MediaType, fhirPrefix)
}
