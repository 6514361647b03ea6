package token

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Permission is what a Rule allows.
type Permission uint8

// The permissions. Write includes Read, because the result of a condition or of a patch's test reveals the value.
const (
	Read Permission = iota + 1
	Write
	// LastKnown allows the downtime read. No other permission includes it, because its values may be stale.
	LastKnown
)

var permissionNames = map[Permission]string{Read: "read", Write: "write", LastKnown: "last-known"}

func (p Permission) String() string { return permissionNames[p] }

func (p Permission) includes(other Permission) bool { return p == other || p == Write && other == Read }

const (
	separator      = "/"
	anySegment     = "*"  // one segment that is not empty
	anyKeySuffix   = "**" // the rest of a key, which is not empty
	ruleSyntaxHelp = "expected read:PATTERN, write:PATTERN or last-known:PATTERN, such as read:Patient/*/MedicationRequest"
)

// Rule gives a permission for the keys that match a pattern. Its text is PERMISSION:PATTERN.
type Rule struct {
	permission Permission
	segments   []string
}

// ParseRule refuses every pattern that looks like a prefix but would not act as one, or that would match Patient/70 with Patient/7.
func ParseRule(text string) (Rule, error) {
	name, pattern, _ := strings.Cut(text, ":")
	rule := Rule{segments: strings.Split(pattern, separator)}
	for _, permission := range []Permission{Read, Write, LastKnown} {
		if strings.EqualFold(name, permission.String()) {
			rule.permission = permission
		}
		if strings.Contains(pattern, ","+permission.String()+":") || strings.Contains(pattern, " "+permission.String()+":") {
			return Rule{}, fmt.Errorf("%q contains several rules; give each rule separately", text)
		}
	}
	switch {
	case rule.permission == 0 || pattern == "":
		return Rule{}, fmt.Errorf("the rule is %q, %s", text, ruleSyntaxHelp)
	case !utf8.ValidString(pattern) || strings.ContainsFunc(pattern, unicode.IsControl):
		return Rule{}, fmt.Errorf("the pattern %q contains a control character or invalid UTF-8", pattern)
	case pattern != strings.TrimSpace(pattern):
		return Rule{}, fmt.Errorf("the pattern %q starts or ends with a space", pattern)
	case strings.HasSuffix(pattern, separator):
		return Rule{}, fmt.Errorf("the pattern %q ends with a slash; append %s to match the keys with that prefix", pattern, anyKeySuffix)
	}
	for index, segment := range rule.segments {
		isWildcard := segment == anySegment || (segment == anyKeySuffix && index == len(rule.segments)-1)
		if !isWildcard && strings.Contains(segment, anySegment) {
			return Rule{}, fmt.Errorf("the pattern has the segment %q; %s must be a whole segment, and %s the last one",
				segment, anySegment, anyKeySuffix)
		}
	}
	return rule, nil
}

func (r Rule) String() string {
	return r.permission.String() + ":" + strings.Join(r.segments, separator)
}

// MarshalText implements encoding.TextMarshaler.
func (r Rule) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// matchesKey compares bytes and normalizes nothing, as the store does: Patient/7/../8 is no key of Patient/8.
func (r Rule) matchesKey(key string) bool {
	hasSegment := true
	for _, expected := range r.segments {
		if !hasSegment {
			return false
		}
		if expected == anyKeySuffix {
			return key != ""
		}
		var segment string
		segment, key, hasSegment = strings.Cut(key, separator)
		if segment != expected && (expected != anySegment || segment == "") {
			return false
		}
	}
	return !hasSegment
}

// Scope allows what any of its rules allows.
type Scope []Rule

// fullScope is that of a token in the token file.
var fullScope = Scope{{Write, []string{anyKeySuffix}}, {LastKnown, []string{anyKeySuffix}}}

// ParseScope parses at least one rule.
func ParseScope(rules []string) (Scope, error) {
	if len(rules) == 0 {
		return nil, fmt.Errorf("the scope has no rule, %s", ruleSyntaxHelp)
	}
	var scope Scope
	for _, text := range rules {
		rule, err := ParseRule(text)
		if err != nil {
			return nil, err
		}
		scope = append(scope, rule)
	}
	return scope, nil
}

// AllowsAccess reports whether s gives permission for key.
func (s Scope) AllowsAccess(permission Permission, key string) bool {
	return slices.ContainsFunc(s, func(rule Rule) bool { return rule.permission.includes(permission) && rule.matchesKey(key) })
}
