package gateway

import (
	"net/http"
	"regexp"
	"slices"
	"strings"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/records"
)

const (
	anyEntityTag = "*"
	weakPrefix   = "W/"
	// AbsencePrefix precedes the version in the ETag of a 404, so that the ETag of a DELETE does not match it.
	AbsencePrefix = records.AbsencePrefix
	// entityTagSyntax is that of RFC 9110, section 8.8.3. A tag may contain commas.
	entityTagSyntax = `(?:W/)?"[^\x00-\x20"\x7f]*"`
)

var (
	entityTagPattern     = regexp.MustCompile(entityTagSyntax + `|\*`)
	entityTagListPattern = regexp.MustCompile(`^(?:\*|[ \t,]*(?:` + entityTagSyntax + `[ \t]*(?:,[ \t,]*|$))+)$`)
)

// conditions holds the entity tags of a request's preconditions, with their quotes. A list is nil if its header is absent.
type conditions struct{ ifMatch, ifNoneMatch []string }

func parseConditions(request *http.Request) (parsed conditions, refusal *problem) {
	if parsed.ifMatch, refusal = parseEntityTags(request.Header, "If-Match"); refusal != nil {
		return conditions{}, refusal
	}
	if parsed.ifNoneMatch, refusal = parseEntityTags(request.Header, "If-None-Match"); refusal != nil {
		return conditions{}, refusal
	}
	// RFC 9110 would ignore this header, and so write blindly for a caller that relies on it.
	isWrite := request.Method != http.MethodGet && request.Method != http.MethodHead
	if isWrite && parsed.ifMatch == nil && request.Header["If-Unmodified-Since"] != nil {
		return conditions{}, problemUnsupportedCondition.withDetail("If-Unmodified-Since is not supported, because a record has no modification date; use If-Match")
	}
	return parsed, nil
}

// parseEntityTags also refuses an empty list, which is what a caller with an unset variable sends.
func parseEntityTags(header http.Header, name string) ([]string, *problem) {
	if header[name] == nil {
		return nil, nil
	}
	list := strings.Join(header[name], ",")
	if !entityTagListPattern.MatchString(list) {
		return nil, problemInvalidRequest.withDetail("%s is %q, expected * or a list of ETags with their double quotes", name, list)
	}
	return entityTagPattern.FindAllString(list, -1), nil
}

func (c conditions) isEmpty() bool { return c.ifMatch == nil && c.ifNoneMatch == nil }

func (c conditions) requiresOnlyExistence() bool {
	return slices.Contains(c.ifMatch, anyEntityTag) && c.ifNoneMatch == nil
}

// namesVersion reports whether the caller has seen the version that satisfies c. If-None-Match: * names absence.
func (c conditions) namesVersion() bool {
	return c.ifMatch != nil && c.ifMatch[0] != anyEntityTag || slices.Contains(c.ifNoneMatch, anyEntityTag)
}

// satisfiesIfMatch uses the strong comparison.
func (c conditions) satisfiesIfMatch(current maskstore.Version, exists bool) bool {
	if !exists {
		return c.ifMatch == nil || slices.Contains(c.ifMatch, formatAbsenceETag(current))
	}
	return c.ifMatch == nil || c.ifMatch[0] == anyEntityTag || slices.Contains(c.ifMatch, formatETag(current))
}

// satisfiesIfNoneMatch uses the weak comparison.
func (c conditions) satisfiesIfNoneMatch(current maskstore.Version, exists bool) bool {
	return !exists || !slices.ContainsFunc(c.ifNoneMatch, func(tag string) bool {
		return tag == anyEntityTag || strings.TrimPrefix(tag, weakPrefix) == formatETag(current)
	})
}

// evaluate applies RFC 9110, section 13.2.2. noneMatchFailure is the method's result for a false If-None-Match.
func (c conditions) evaluate(current maskstore.Version, exists bool, noneMatchFailure problem) *problem {
	switch {
	case !c.satisfiesIfMatch(current, exists):
		return problemPreconditionFailed.withDetail("the record is absent, or its ETag is not in If-Match")
	case !c.satisfiesIfNoneMatch(current, exists):
		return noneMatchFailure.withDetail("the record matches If-None-Match")
	}
	return nil
}

// evaluateForWrite also lets an ETag of release 0.2.0 match in If-None-Match. That lacks the
// digest, so it may name the current version: enough to refuse a write, but not to answer 304.
func (c conditions) evaluateForWrite(current maskstore.Version, exists bool) *problem {
	eTag := formatETag(current)
	earlierETag := eTag[:strings.LastIndexByte(eTag, '-')] + `"`
	if current.Sequence > 0 && (slices.Contains(c.ifNoneMatch, earlierETag) || slices.Contains(c.ifNoneMatch, weakPrefix+earlierETag)) {
		c.ifNoneMatch = []string{eTag}
	}
	return c.evaluate(current, exists, problemPreconditionFailed)
}

// convertForWrite returns the Condition of a write with the preconditions c.
func (c conditions) convertForWrite() records.Condition {
	if c.isEmpty() {
		return records.Condition{}
	}
	condition := records.Condition{
		Holds:        func(current maskstore.Version, exists bool) bool { return c.evaluateForWrite(current, exists) == nil },
		IsValueKnown: c.namesVersion(),
		IfMatch:      c.ifMatch,
		IfNoneMatch:  c.ifNoneMatch,
	}
	if len(c.ifMatch) == 1 {
		condition.OnlyVersion, _ = ParseETag(c.ifMatch[0]) // It stays zero for *, and for a tag that no version has.
	}
	return condition
}

func formatETag(version maskstore.Version) string { return `"` + version.String() + `"` }

func formatAbsenceETag(version maskstore.Version) string {
	return `"` + AbsencePrefix + version.String() + `"`
}
