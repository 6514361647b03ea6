package fhirapi

import (
	"bytes"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/util/rawjson"
)

// These bound the time that the API and import take for a resource. No resource of R4 comes near them.
const (
	maxDepth       = 32
	maxMemberCount = 256
)

// parseResource returns the members of a request's body, without white space.
func parseResource(resourceType string, body []byte) (rawjson.Object, error) {
	text, err := jsontext.AppendFormat(nil, bytes.TrimPrefix(body, []byte("\uFEFF")), jsontext.PreserveRawStrings(true))
	if err != nil {
		return nil, newError(ErrInvalidRequest, "the body is not valid JSON: %s", strings.TrimPrefix(err.Error(), "jsontext: "))
	}
	if err := checkLimits(text); err != nil {
		return nil, err
	}
	members := rawjson.SplitObject(text)
	if actual := members.GetString("resourceType"); actual != resourceType {
		return nil, newError(ErrInvalidRequest, "the body's resourceType is %.64q, expected %s as in the URL", actual, resourceType)
	}
	if fhir.HasLabel(members, "SUBSETTED") {
		return nil, newError(ErrInvalidResource, "it is tagged SUBSETTED, so it lacks elements")
	}
	return members, nil
}

// checkLimits requires valid JSON.
func checkLimits(text []byte) error {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text))
	for decoder.PeekKind() != 0 {
		token, _ := decoder.ReadToken()
		if token.Kind() == '0' && checkPrimitive("decimal", jsontext.Value(token.String())) != "" {
			return newError(ErrInvalidResource, "the number %.32s is out of range", token.String())
		}
		if decoder.StackDepth() > maxDepth {
			return newError(ErrInvalidResource, "it has more than %d levels of nesting", maxDepth)
		}
		if kind, tokenCount := decoder.StackIndex(decoder.StackDepth()); kind == '{' && tokenCount > 2*maxMemberCount {
			return newError(ErrInvalidResource, "an object has more than %d members", maxMemberCount)
		}
	}
	return nil
}

// validateResource checks sent against the schema. It accepts whatever previous, the resource that sent replaces,
// already has or lacks, because import does not validate, and a clinician must be able to stop any prescription.
func validateResource(resourceType string, sent, previous rawjson.Object) error {
	if err := validateObject(resourceType, resourceType, sent, previous); err != nil {
		return newError(ErrInvalidResource, "%v", err)
	}
	return nil
}

// validateObject checks the object at path. previous is nil if the object replaces none.
func validateObject(path, dataType string, members, previous rawjson.Object) error {
	elements := schema[dataType]
	for _, member := range members {
		previousValue := previous.GetValue(member.Name)
		if bytes.Equal(previousValue, member.Value) {
			continue
		}
		name, isExtension := strings.CutPrefix(member.Name, "_") // That member has the extensions of a primitive value.
		e, isKnown := elements[name]
		if !isKnown && slices.Contains(openTypes, dataType) {
			continue
		}
		if !isKnown || (isExtension && schema[e.dataType] != nil) {
			return fmt.Errorf("%s has the member %.64q, which R4 does not define", path, member.Name)
		}
		if names := listElementMembers(elements, members, e.name); len(names) > 1 {
			return fmt.Errorf("%s has %s, expected one of them", path, strings.Join(names, " and "))
		}
		if isExtension {
			e = element{dataType: "Element", isArray: e.isArray}
		}
		allowsNull := members.FindMember(name) >= 0 && members.FindMember("_"+name) >= 0
		if err := e.validateMember(path+"."+member.Name, member.Value, previousValue, allowsNull); err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(elements)) {
		e := elements[name]
		if !e.isRequired || len(listElementMembers(elements, members, e.name)) > 0 {
			continue
		}
		if previous == nil || len(listElementMembers(elements, previous, e.name)) > 0 {
			return fmt.Errorf("%s lacks the required element %s", path, e.name)
		}
	}
	return nil
}

// listElementMembers returns the distinct names, without an underscore, under which members has the element elementName.
func listElementMembers(elements map[string]element, members rawjson.Object, elementName string) (names []string) {
	for _, member := range members {
		name := strings.TrimPrefix(member.Name, "_")
		if elements[name].name == elementName && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// validateMember checks a member's value. allowsNull means that null may align an array with the array of its extensions.
func (e element) validateMember(path string, value, previous jsontext.Value, allowsNull bool) error {
	if !e.isArray {
		return e.validateValue(path, value, previous)
	}
	items := rawjson.SplitArray(value)
	if value.Kind() != '[' || len(items) == 0 {
		return fmt.Errorf("%s is %.64s, expected a non-empty array", path, value)
	}
	previousItems := rawjson.SplitArray(previous)
	for index, previousIndex := range alignElements(previousItems, items) {
		item, previousItem := items[index], getElement(previousItems, previousIndex)
		if bytes.Equal(previousItem, item) || (allowsNull && item.Kind() == 'n') {
			continue
		}
		if err := e.validateValue(fmt.Sprintf("%s[%d]", path, index), item, previousItem); err != nil {
			return err
		}
	}
	return nil
}

func (e element) validateValue(path string, value, previous jsontext.Value) error {
	if schema[e.dataType] == nil {
		if expected := checkPrimitive(e.dataType, value); expected != "" {
			return fmt.Errorf("%s is %.64s, expected %s", path, value, expected)
		}
	} else {
		members := rawjson.SplitObject(value)
		if len(members) == 0 {
			return fmt.Errorf("%s is %.64s, expected a non-empty object", path, value)
		}
		if err := validateObject(path, e.dataType, members, rawjson.SplitObject(previous)); err != nil {
			return err
		}
	}
	if e.binding.system != "" && !e.binding.containsValue(value) {
		return fmt.Errorf("%s is %.128s, expected %v", path, value, e.binding)
	}
	return nil
}

// containsValue accepts a code or a CodeableConcept. A search by status finds every value that it accepts.
func (v valueSet) containsValue(value jsontext.Value) bool {
	c := criterion{tokenParameter: tokenParameter{valueSet: v}, tokens: map[token]bool{}}
	for _, code := range v.codes {
		c.tokens[token{v.system, code, true}] = true
	}
	return c.matchesElement(value)
}

// checkPrimitive returns a description of dataType unless value has that type.
func checkPrimitive(dataType string, value jsontext.Value) (expected string) {
	var isValid bool
	switch dataType {
	case "boolean":
		expected = "true or false"
		isValid = value.Kind() == 't' || value.Kind() == 'f'
	case "decimal":
		expected = "a number"
		_, err := strconv.ParseFloat(string(value), 64)
		isValid = err == nil
	case "integer":
		expected = "an integer"
		_, err := strconv.ParseInt(string(value), 10, 32)
		isValid = err == nil
	case "unsignedInt":
		expected = "an integer of 0 or more"
		_, err := strconv.ParseUint(string(value), 10, 31)
		isValid = err == nil
	case "positiveInt":
		expected = "an integer of 1 or more"
		number, err := strconv.ParseUint(string(value), 10, 31)
		isValid = err == nil && number > 0
	case "time":
		expected = "a time of day such as 14:05:00"
		isValid = timePattern.MatchString(rawjson.DecodeString(value))
	case "dateTime":
		expected = "a date or time such as 2027, 2027-01, 2027-01-31 or 2027-01-31T14:05:00-05:00"
		isValid = isDateTime(rawjson.DecodeString(value))
	default:
		expected = "a non-empty string"
		isValid = rawjson.DecodeString(value) != ""
	}
	if isValid {
		return ""
	}
	return expected
}

const (
	timeSyntax = `([01]\d|2[0-3]):[0-5]\d:([0-5]\d|60)(\.\d+)?`
	zoneSyntax = `(Z|[+-]((0\d|1[0-3]):[0-5]\d|14:00))`
)

var (
	timePattern     = regexp.MustCompile(`^` + timeSyntax + `$`)
	dateTimePattern = regexp.MustCompile(`^\d{4}(-\d\d(-\d\d(T` + timeSyntax + zoneSyntax + `)?)?)?$`)
)

func isDateTime(text string) bool {
	const firstInstant = "0001-01-01T00:00:00Z"
	_, err := fhir.ParseTime(text + firstInstant[min(len(text), len(firstInstant)):])
	return err == nil && dateTimePattern.MatchString(text) && !strings.HasPrefix(text, "0000")
}
