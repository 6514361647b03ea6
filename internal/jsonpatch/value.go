package jsonpatch

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/tailscale/hujson"
)

// parseValue requires valid JSON.
func parseValue(text []byte) hujson.ValueTrimmed {
	value, _ := hujson.Parse(text)
	return value.Value
}

// getDepth returns how many arrays and objects enclose the innermost part of value.
func getDepth(value hujson.ValueTrimmed) (depth int) {
	switch composite := value.(type) {
	case *hujson.Array:
		for _, element := range composite.Elements {
			depth = max(depth, getDepth(element.Value))
		}
	case *hujson.Object:
		for _, member := range composite.Members {
			depth = max(depth, getDepth(member.Value.Value))
		}
	default:
		return 0
	}
	return depth + 1
}

// removeTrailingComma drops the whitespace that preceded the comma after what is now the last element
// of composite. The library would write both, which its own dialect of JSON allows.
func removeTrailingComma(composite hujson.ValueTrimmed) {
	if array, isArray := composite.(*hujson.Array); isArray && len(array.Elements) > 0 {
		array.Elements[len(array.Elements)-1].AfterExtra = nil
	} else if object, isObject := composite.(*hujson.Object); isObject && len(object.Members) > 0 {
		object.Members[len(object.Members)-1].Value.AfterExtra = nil
	}
}

// isEqual is the RFC's comparison. The library's rounds numbers to 53 bits, and finds null unequal to itself.
func isEqual(a, b hujson.ValueTrimmed) bool {
	if a.Kind() != b.Kind() {
		return false
	}
	switch a.Kind() {
	case '[':
		return slices.EqualFunc(a.(*hujson.Array).Elements, b.(*hujson.Array).Elements, func(x, y hujson.Value) bool {
			return isEqual(x.Value, y.Value)
		})
	case '{':
		return areObjectsEqual(a.(*hujson.Object), b.(*hujson.Object))
	case '0':
		return normalizeNumber(string(a.(hujson.Literal))) == normalizeNumber(string(b.(hujson.Literal)))
	}
	return a.(hujson.Literal).String() == b.(hujson.Literal).String()
}

func areObjectsEqual(a, b *hujson.Object) bool {
	if len(a.Members) != len(b.Members) {
		return false
	}
	values := make(map[string]hujson.ValueTrimmed, len(a.Members))
	for _, member := range a.Members {
		values[member.Name.Value.(hujson.Literal).String()] = member.Value.Value
	}
	return !slices.ContainsFunc(b.Members, func(member hujson.ObjectMember) bool {
		value, isFound := values[member.Name.Value.(hujson.Literal).String()]
		return !isFound || !isEqual(value, member.Value.Value)
	})
}

// normalizeNumber returns one text for all equal numbers. One whose exponent exceeds 62 bits equals only its own text.
func normalizeNumber(text string) string {
	mantissa, exponentText, _ := strings.Cut(strings.ToLower(text), "e")
	magnitude, isNegative := strings.CutPrefix(mantissa, "-")
	integer, fraction, _ := strings.Cut(magnitude, ".")
	digits := strings.TrimLeft(integer+fraction, "0")
	if digits == "" {
		return "0"
	}
	exponent, err := strconv.ParseInt(cmp.Or(exponentText, "0"), 10, 62)
	if err != nil {
		return "unnormalized " + text
	}
	exponent += int64(len(digits) - len(fraction))
	if isNegative {
		digits = "-" + digits
	}
	return strings.TrimRight(digits, "0") + "e" + strconv.FormatInt(exponent, 10)
}
