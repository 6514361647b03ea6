package jsonpatch

import (
	"bytes"
	"cmp"
	"strconv"
	"strings"
)

// isEqual is the comparison of RFC 6902, section 4.6. It does not round numbers.
func isEqual(a, b span) bool {
	switch kind := a.getKind(); {
	case kind != b.getKind(), a.isComposite() && a.countItems() != b.countItems():
		return false
	case kind == '[':
		return areArraysEqual(a, b)
	case kind == '{':
		return areObjectsEqual(a, b)
	case kind == '0':
		return bytes.Equal(a.getText(), b.getText()) || normalizeNumber(string(a.getText())) == normalizeNumber(string(b.getText()))
	case kind == '"':
		return a.decodeString() == b.decodeString()
	}
	return true
}

// areArraysEqual requires equal lengths.
func areArraysEqual(a, b span) bool {
	other := sourceItem{end: b.start}
	for element := range a.listItems() {
		if other = b.readItem(other.end + 1); !isEqual(element.value, other.value) {
			return false
		}
	}
	return true
}

// areObjectsEqual requires equal lengths.
func areObjectsEqual(a, b span) bool {
	starts := make(map[string]int, a.countItems())
	for item := range a.listItems() {
		starts[item.name.decodeString()] = item.value.start
	}
	for item := range b.listItems() {
		if start, isFound := starts[item.name.decodeString()]; !isFound || !isEqual(span{a.source, start}, item.value) {
			return false
		}
	}
	return true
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
