package token

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
)

func TestAmbiguousRulesAreRefusedWithTheirCause(t *testing.T) {
	for text, expected := range map[string]string{
		"":                    "expected read:PATTERN",
		"Patient/7/**":        "expected read:PATTERN",
		"read:":               "expected read:PATTERN",
		"delete:a":            "expected read:PATTERN",
		"read,write:a":        "expected read:PATTERN",
		"read:a,write:b":      "several rules",
		"read:a read:b":       "several rules",
		"read: a":             "space",
		"read:a\nb":           "control character",
		"read:\xff":           "invalid UTF-8",
		"read:Patient/7/":     "append **",
		"read:Patient/7*":     "whole segment",
		"read:Patient/7**":    "whole segment",
		"read:Patient/**/a":   "the last one",
		"read:Patient/7/****": "whole segment",
	} {
		if _, err := ParseRule(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ParseRule(%q) returned %v, expected an error with %q", text, err, expected)
		}
	}
}

func TestPatternsMatchLikeTheirRegularExpressions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawPath := func(segments ...string) string {
		path := make([]string, 1+random.IntN(3))
		for index := range path {
			path[index] = segments[random.IntN(len(segments))]
		}
		return strings.Join(path, "/")
	}
	matchCount := 0
	for range 1000 {
		pattern := drawPath("7", "70", "", "..", "a:b", "*", "*", "**")
		rule, err := ParseRule("READ:" + pattern)
		if err != nil {
			continue
		}
		expression := regexp.MustCompile("^" + strings.NewReplacer(`\*\*`, ".+", `\*`, "[^/]+").Replace(regexp.QuoteMeta(pattern)) + "$")
		for range 100 {
			key := drawPath("7", "70", "", "..", "a:b", "*", "**")
			isAllowed := Scope{rule}.AllowsAccess(Read, key)
			if isAllowed != expression.MatchString(key) || (Scope{rule}).AllowsAccess(Write, key) {
				t.Fatalf("%v allows reading %q: %t; expected the result of %v, and no write", rule, key, isAllowed, expression)
			}
			if isAllowed {
				matchCount++
			}
		}
	}
	if matchCount < 1000 {
		t.Errorf("%d keys matched, expected at least 1,000", matchCount)
	}
}
