package rawjson

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

func FuzzSplittingAgreesWithADecoder(f *testing.F) {
	for _, seed := range []string{
		` { "a" : [ 1 , -2.50e3,true , null,{ } ,[ ],"" ] ,` + "\r\n\t" + `"b":{"c":"}]\\","d":"\\\"{"}} `,
		`{"r":"1","x":["r","r",{"\u0072" : "2"}],"y":"r","z":{"r":{"r":"\"r\":\"3\""}},"\"r":"4","":0}`,
		`[[],[[0]],"é"]`, `0`, `{"a":`, `{"r`, `{"r":"`, `["\`, `[}`, `{"a"}]`, ``,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		replaced := ReplaceMemberStrings(text, "r", func(value string) string { return value + `"` })
		var expected, actual any
		if json.Unmarshal(text, &expected) != nil {
			SplitObject(text) // Invalid text must not cause a panic.
			SplitArray(text)
			return
		}
		compareWithDecoder(t, text)
		appendToMembers(expected, "r", `"`)
		if err := json.Unmarshal(replaced, &actual); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("ReplaceMemberStrings returned %s, expected %v", replaced, expected)
		}
	})
}

func compareWithDecoder(t *testing.T, value jsontext.Value) {
	var actual, expected []jsontext.Value
	switch value.Kind() {
	case '[':
		actual = SplitArray(value)
		_ = json.Unmarshal(value, &expected)
	case '{':
		var members map[string]jsontext.Value
		_ = json.Unmarshal(value, &members)
		for name, member := range members {
			actual = append(actual, SplitObject(value).GetValue(name))
			expected = append(expected, member)
			if len(SplitObject(value)) != len(members) || !bytes.Equal(FindValue(value, name), member) {
				t.Fatalf("the members of %s are %q, and %q is %s", value, SplitObject(value), name, FindValue(value, name))
			}
		}
	}
	if !slices.EqualFunc(actual, expected, slices.Equal) {
		t.Fatalf("the parts of %s are %s, expected %s", value, actual, expected)
	}
	for _, part := range actual {
		compareWithDecoder(t, part)
	}
}

func appendToMembers(value any, name, suffix string) {
	switch value := value.(type) {
	case []any:
		for _, element := range value {
			appendToMembers(element, name, suffix)
		}
	case map[string]any:
		if text, isString := value[name].(string); isString {
			value[name] = text + suffix
		}
		for _, member := range value {
			appendToMembers(member, name, suffix)
		}
	}
}
