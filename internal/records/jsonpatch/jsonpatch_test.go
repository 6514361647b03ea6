package jsonpatch

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
)

const testMaxBytes = 4096

func applyText(t *testing.T, document *Document, text string) Refusal {
	t.Helper()
	patch, err := Parse([]byte(text))
	if err != nil {
		t.Fatalf("Parse(%s): %v", text, err)
	}
	return document.Apply(patch)
}

func TestPatchChangesOnlyWhatItNames(t *testing.T) {
	for _, test := range []struct{ document, patch, expected string }{
		{`{"a":1}`, `[]`, `{"a":1}`},
		{"\ufeff{\r\n  \"dose\": 1.50, \"x\": \"<\\u00e9>\", \"l\": [ 1e2 ]\r\n}\n", `[{"op":"add","path":"/l/-","value":0.10}]`,
			"\ufeff{\r\n  \"dose\": 1.50, \"x\": \"<\\u00e9>\", \"l\": [ 1e2,0.10 ]\r\n}\n"},
		{`{"a":1}`, "\ufeff[{\"op\":\"add\",\"path\":\"/b\",\"value\":null,\"comment\":1}]\r\n", `{"a":1,"b":null}`},
		{`{"a":1}`, `[{"op":"add","path":"/a","value":2}]`, `{"a":2}`},
		{`[1,3]`, `[{"op":"add","path":"/1","value":2},{"op":"add","path":"/3","value":4}]`, `[1,2,3,4]`},
		{`[{"l":[]}]`, `[{"op":"add","path":"/0/l/-","value":2}]`, `[{"l":[2]}]`},
		{`{"a/b":{"~":1}}`, `[{"op":"remove","path":"/a~1b/~0"}]`, `{"a/b":{}}`},
		{`{"7":1,"8":2}`, `[{"op":"remove","path":"/7"}]`, `{"8":2}`},
		{`[1,2]`, `[{"op":"test","path":"/1","value":2},{"op":"remove","path":"/1"}]`, `[1]`},
		{`[1,2]`, `[{"op":"test","path":"","value":[1,2]},{"op":"replace","path":"/0","value":0}]`, `[0,2]`},
		{`[{"id":1,"s":0}]`, `[{"op":"test","path":"/0/id","value":1},{"op":"replace","path":"/0/s","value":5}]`, `[{"id":1,"s":5}]`},
		{`{"a":1}`, `[{"op":"replace","path":"","value":[]}]`, `[]`},
		{`{"a":1.0}`, `[{"op":"copy","from":"","path":"/b"}]`, `{"a":1.0,"b":{"a":1.0}}`},
		{`{"a":1.0,"b":[]}`, `[{"op":"move","from":"/a","path":"/b/0"}]`, `{"b":[1.0]}`},
		{`{"a":1,"b":2}`, `[{"op":"move","from":"/a","path":"/a"}]`, `{"a":1,"b":2}`},
		{`[1,2,3]`, `[{"op":"test","path":"/0","value":1},{"op":"move","from":"/0","path":"/2"}]`, `[2,3,1]`},
		{`{"a":[null,100,-0,"\u0041"],"b":{}}`, `[{"op":"test","path":"","value":{"b":{},"a":[null,1.00e2,0.0,"A"]}}]`,
			`{"a":[null,100,-0,"\u0041"],"b":{}}`},
	} {
		document, _ := NewDocument([]byte(test.document), testMaxBytes)
		if refusal := applyText(t, document, test.patch); refusal != 0 || string(document.Encode()) != test.expected {
			t.Errorf("%s on %q gives %q and refusal %#x, expected %q", test.patch, test.document, document.Encode(), uint16(refusal), test.expected)
		}
	}
}

func TestRefusedPatchChangesNothing(t *testing.T) {
	const original = `{"l": [{"id": 9007199254740993, "m": [1, 2]}], "n": null}`
	const addition, doubling = `{"op":"add","path":"/x","value":1},`, `{"op":"copy","from":"/l","path":"/l/-"},`
	for _, test := range []struct {
		operations string
		expected   Refusal
	}{
		{addition + `{"op":"remove","path":"/y"}`, NewRefusal(MissingPath, 1)},
		{`{"op":"replace","path":"/y","value":1}`, NewRefusal(MissingPath, 0)},
		{`{"op":"add","path":"/y/z","value":1}`, NewRefusal(MissingPath, 0)},
		{`{"op":"add","path":"/l/2","value":1}`, NewRefusal(MissingPath, 0)},
		{`{"op":"add","path":"/l/x","value":1}`, NewRefusal(MissingPath, 0)},
		{`{"op":"move","from":"/n","path":"/y/z"}`, NewRefusal(MissingPath, 0)},
		{`{"op":"test","path":"/y","value":null}`, NewRefusal(MissingPath, 0)},
		{addition + `{"op":"test","path":"/l/0/id","value":9007199254740992}`, NewRefusal(FailedTest, 1)},
		{`{"op":"test","path":"/l/0/m","value":[1,"2"]}`, NewRefusal(FailedTest, 0)},
		{`{"op":"test","path":"/l/0/m/0","value":1e999999999999}`, NewRefusal(FailedTest, 0)},
		{`{"op":"remove","path":"/l/0"}`, NewRefusal(UntestedIndex, 0)},
		{`{"op":"replace","path":"/l/0/id","value":1}`, NewRefusal(UntestedIndex, 0)},
		{`{"op":"add","path":"/l/0/id","value":1}`, NewRefusal(UntestedIndex, 0)},
		{`{"op":"move","from":"/l/0","path":"/x"}`, NewRefusal(UntestedIndex, 0)},
		{`{"op":"test","path":"/l/0/m/0","value":1},{"op":"remove","path":"/l/0/m/1"}`, NewRefusal(UntestedIndex, 1)},
		{`{"op":"add","path":"/x","value":"` + strings.Repeat("x", testMaxBytes) + `"}`, NewRefusal(TooLarge, 0)},
		{strings.Repeat(doubling, 40) + `{"op":"remove","path":"/l"}`, NewRefusal(TooLarge, 6)},
		{`{"op":"add","path":"/x","value":` + strings.Repeat("[", maxDepth) + strings.Repeat("]", maxDepth) + `}`, NewRefusal(TooDeep, 0)},
	} {
		document, _ := NewDocument([]byte(original), testMaxBytes)
		if actual := applyText(t, document, "["+test.operations+"]"); actual != test.expected || string(document.Encode()) != original {
			t.Errorf("%.100s gives %q and %.100q, expected %q and no change", test.operations, actual, document.Encode(), test.expected)
		}
	}
}

func TestResultMayHaveExactlyTheLargestSize(t *testing.T) {
	document, _ := NewDocument([]byte(`[]`), len(`[1,2]`))
	for index, expected := range []Refusal{0, 0, NewRefusal(TooLarge, 0)} {
		if actual := applyText(t, document, fmt.Sprintf(`[{"op":"add","path":"/-","value":%d}]`, index+1)); actual != expected {
			t.Errorf("addition %d gives %#x, expected %#x", index, uint16(actual), uint16(expected))
		}
	}
}

func TestMalformedPatchIsRefusedWithoutItsText(t *testing.T) {
	for _, text := range []string{
		``, `null`, `{"secret":1}`, `["secret"]`, `[null]`, `[secret`, `[{"op":"secret","path":""}]`, `[{"op":"remove"}]`,
		`[{"op":"remove","path":"secret"}]`, `[{"op":"remove","path":"/secret~2"}]`, `[{"op":"remove","path":""}]`,
		`[{"op":"add","path":"/secret"}]`, `[{"op":"copy","path":"/secret"}]`, `[{"op":"move","from":"/secret","path":"/secret/a"}]`,
		`[{"op":"add","path":"/a","value":{"secret":1,"secret":2}}]`, `[{"op":"add","path":"/a","value":1},]`,
		"[" + strings.Repeat(`{"op":"remove","path":"/a"},`, MaxOperationCount) + `{"op":"remove","path":"/a"}]`,
	} {
		if _, err := Parse([]byte(text)); !errors.Is(err, ErrInvalid) || strings.Contains(err.Error(), "secret") {
			t.Errorf("Parse(%.60q) returned %v, expected ErrInvalid without the patch's text", text, err)
		}
	}
}

func TestDocumentMustBeUnambiguousJSON(t *testing.T) {
	for _, text := range []string{``, `penicillin`, `[1,]`, `[] // comment`, `{"a":1,"a":2}`, `[] []`, "\"\xff\""} {
		if _, isValid := NewDocument([]byte(text), testMaxBytes); isValid {
			t.Errorf("NewDocument accepts %q", text)
		}
	}
}

func FuzzResultIsValidOrUnchanged(f *testing.F) {
	f.Add(`{"l": [1, {"a": 2} ] }`, `[{"op":"test","path":"/l/0","value":1},{"op":"move","from":"/l/0","path":"/l/0/b"}]`)
	f.Add("[ 1 ,\n\n 2 ]", `[{"op":"test","path":"/1","value":2},{"op":"remove","path":"/1"},{"op":"copy","from":"","path":"/0"}]`)
	f.Add(`{"a" : 1 , "b" : 2 }`, `[{"op":"remove","path":"/b"},{"op":"replace","path":"/a","value":{"c":[]}}]`)
	f.Fuzz(func(t *testing.T, original, text string) {
		document, isValid := NewDocument([]byte(original), len(original)+64)
		patch, err := Parse([]byte(text))
		if !isValid || err != nil {
			return
		}
		refusal, result := document.Apply(patch), string(document.Encode())
		isJSON := jsontext.Value(strings.TrimPrefix(result, "\ufeff")).IsValid()
		if refusal != 0 && result != original || !isJSON || len(result) != document.root.countBytes() || len(result) > len(original)+64 {
			t.Errorf("result is %q with refusal %#x", result, uint16(refusal))
		}
	})
}
