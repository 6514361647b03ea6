package fhirapi

import (
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"pickett.example/maskstore/internal/util/rawjson"
)

// tokenParameter is a search parameter of R4's type token.
type tokenParameter struct {
	paths []string // of the elements, with dots between the members
	// valueSet, unless zero, has all codes of the element. A search for another would be empty because of a typing error.
	valueSet valueSet
}

func newParameter(paths ...string) tokenParameter { return tokenParameter{paths: paths} }

func newBoundParameter(path string, codes valueSet) tokenParameter {
	return tokenParameter{paths: []string{path}, valueSet: codes}
}

// tokenParameters has the supported parameters by type and name, as R4 defines them.
var tokenParameters = map[string]map[string]tokenParameter{
	"AllergyIntolerance": {
		"category":            newBoundParameter("category", allergyCategories),
		"clinical-status":     newBoundParameter("clinicalStatus", allergyClinicalStatuses),
		"code":                newParameter("code", "reaction.substance"),
		"criticality":         newBoundParameter("criticality", allergyCriticalities),
		"identifier":          newParameter("identifier"),
		"verification-status": newBoundParameter("verificationStatus", allergyVerificationStatuses),
	},
	"Condition": {
		"category":            newParameter("category"),
		"clinical-status":     newBoundParameter("clinicalStatus", conditionClinicalStatuses),
		"code":                newParameter("code"),
		"identifier":          newParameter("identifier"),
		"verification-status": newBoundParameter("verificationStatus", conditionVerificationStatuses),
	},
	"MedicationRequest": {
		"category":   newParameter("category"),
		"code":       newParameter("medicationCodeableConcept"),
		"identifier": newParameter("identifier"),
		"intent":     newBoundParameter("intent", prescriptionIntents),
		"status":     newBoundParameter("status", prescriptionStatuses),
	},
	"DiagnosticReport": {"category": newParameter("category"), "code": newParameter("code")},
	"Observation":      {"category": newParameter("category"), "code": newParameter("code")},
	"Procedure":        {"category": newParameter("category"), "code": newParameter("code")},
}

// token is one value of a tokenParameter: CODE, SYSTEM|CODE, |CODE or SYSTEM|.
type token struct {
	system, code string
	hasSystem    bool // with an empty system, the element must have none
}

// parseTokens splits text at its commas. A backslash escapes the next character.
func parseTokens(text string) (tokens []token) {
	var current token
	var part []byte
	for index := 0; index <= len(text); index++ {
		switch {
		case index == len(text) || text[index] == ',':
			current.code = string(part)
			tokens = append(tokens, current)
			current = token{}
			part = part[:0]
		case text[index] == '|' && !current.hasSystem:
			current = token{system: string(part), hasSystem: true}
			part = part[:0]
		case text[index] == '\\' && index+1 < len(text):
			index++
			fallthrough
		default:
			part = append(part, text[index])
		}
	}
	return tokens
}

// criterion is one occurrence of a tokenParameter. It holds if an element has one of the tokens.
type criterion struct {
	tokenParameter
	tokens    map[token]bool
	isNegated bool
}

func parseCriterion(name string, parameter tokenParameter, text string) (criterion, error) {
	c := criterion{tokenParameter: parameter, tokens: map[token]bool{}, isNegated: strings.HasSuffix(name, notModifier)}
	codes := parameter.valueSet
	for _, t := range parseTokens(text) {
		if t.system == "" && t.code == "" {
			return criterion{}, newError(ErrInvalidRequest, "%s is %.128q, expected CODE or SYSTEM|CODE", name, text)
		}
		hasOtherSystem := t.hasSystem && t.system != codes.system
		if codes.system != "" && (hasOtherSystem || !slices.Contains(codes.codes, t.code)) {
			return criterion{}, newError(ErrInvalidRequest, "%s is %.128q, expected %v", name, text, codes)
		}
		c.tokens[t] = true
	}
	return c, nil
}

func (c criterion) matchesResource(members rawjson.Object) bool {
	hasToken := slices.ContainsFunc(c.paths, func(path string) bool {
		return slices.ContainsFunc(members.CollectValues(path), c.matchesElement)
	})
	return hasToken != c.isNegated
}

// matchesElement accepts a code, an Identifier or a CodeableConcept.
func (c criterion) matchesElement(element jsontext.Value) bool {
	if element.Kind() == '"' {
		return c.matchesCode(c.valueSet.system, rawjson.DecodeString(element))
	}
	members := rawjson.SplitObject(element)
	if members.FindMember("value") >= 0 {
		return c.matchesCode(members.GetString("system"), members.GetString("value"))
	}
	return slices.ContainsFunc(members.CollectValues("coding"), func(value jsontext.Value) bool {
		coding := rawjson.SplitObject(value)
		return c.matchesCode(coding.GetString("system"), coding.GetString("code"))
	})
}

func (c criterion) matchesCode(system, code string) bool {
	return c.tokens[token{code: code}] || c.tokens[token{system, code, true}] || c.tokens[token{system, "", true}]
}

// matchesWholeSystem reports whether a token is SYSTEM|, which is also what a caller with an unset variable sends.
func (c criterion) matchesWholeSystem() bool {
	for t := range c.tokens {
		if t.code == "" {
			return true
		}
	}
	return false
}
