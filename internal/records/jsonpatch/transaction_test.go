package jsonpatch

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
)

// formatPatch expands lines such as "test /0 1", "remove /0" and "move /0 /1".
func formatPatch(lines ...string) string {
	var operations []string
	for _, line := range lines {
		fields := append(strings.Split(line, " "), "null")
		if fields[0] == "move" || fields[0] == "copy" {
			operations = append(operations, fmt.Sprintf(`{"op":%q,"from":%q,"path":%q}`, fields[0], fields[1], fields[2]))
		} else {
			operations = append(operations, fmt.Sprintf(`{"op":%q,"path":%q,"value":%s}`, fields[0], fields[1], fields[2]))
		}
	}
	return "[" + strings.Join(operations, ",") + "]"
}

func TestTestedElementIsTrackedThroughShifts(t *testing.T) {
	const original = `[10,[11],{"0":12}]`
	for _, test := range []struct {
		patch    string
		expected string // empty if the last operation lacks a test
	}{
		{"test /0 10;remove /0;remove /0", ""},
		{"test /0 10;test /1 [11];remove /0;remove /1", ""},
		{"test /1 [11];add /0 9;remove /1", ""},
		{"test /0 10;move /0 /1/0", ""},
		{"test /0 10;test /1 [11];remove /0;remove /0", `[{"0":12}]`},
		{"test /0 10;test /1 [11];remove /1;remove /0", `[{"0":12}]`},
		{"test /1/0 11;add /0 9;remove /2/0", `[9,10,[],{"0":12}]`},
		{"test /1 [11];add /- 9;replace /1 8;remove /1", `[10,{"0":12},9]`},
		{"test  " + original + ";remove /0;remove /0", `[{"0":12}]`},
	} {
		document, _ := NewDocument([]byte(original), testMaxBytes)
		lines := strings.Split(test.patch, ";")
		expectedText, expectedRefusal := test.expected, Refusal(0)
		if expectedText == "" {
			expectedText, expectedRefusal = original, NewRefusal(UntestedIndex, len(lines)-1)
		}
		refusal := applyText(t, document, formatPatch(lines...))
		if actual := string(document.Encode()); actual != expectedText || refusal != expectedRefusal {
			t.Errorf("%s gives %s and %#x, expected %s and %#x",
				test.patch, actual, uint16(refusal), expectedText, uint16(expectedRefusal))
		}
	}
}

func TestCopiesAndMovesOfOnePatchAreBoundedInTotal(t *testing.T) {
	quarter := `"` + strings.Repeat("x", testMaxBytes/4-2) + `"`
	document, _ := NewDocument([]byte(`{"a":`+quarter+`}`), testMaxBytes)
	patch := formatPatch("copy /a /b", "move /b /c", "move /c /b", "copy /a /b", "copy /a /b")
	if actual, expected := applyText(t, document, patch), NewRefusal(TooLarge, 4); actual != expected {
		t.Errorf("the refusal is %q, expected %q", actual, expected)
	}
}

func TestHugeExponentEqualsOnlyItsOwnText(t *testing.T) {
	number := "1e" + strings.Repeat("7", 100)
	document, _ := NewDocument([]byte("["+number+"]"), testMaxBytes)
	patch := formatPatch("test /0 "+number, "test /0 "+number+"7")
	if actual, expected := applyText(t, document, patch), NewRefusal(FailedTest, 1); actual != expected {
		t.Errorf("the refusal is %q, expected %q", actual, expected)
	}
}

// TestPatchInABatchHasTheResultOfAPatchAlone also shows that a refused patch leaves no trace in the syntax tree.
func TestPatchInABatchHasTheResultOfAPatchAlone(t *testing.T) {
	const original = "{\n  \"a\" : [ 1.50 ,\n\n  [ 2 ] , { \"a\": [\n] } ] ,\r\n\t\"b\": { \"a\" : 3 , \"b\": [4]\n}\n}\n"
	const maxBytes = 2 * len(original)
	random := rand.New(rand.NewPCG(1, 2))
	drawText := func(choices ...string) string { return choices[random.IntN(len(choices))] }
	drawPath := func() string {
		return drawText("/a", "/b") + drawText("", "/0", "/1", "/-", "/a", "/b") + drawText("", "", "", "/0", "/a")
	}
	appliedCount := 0
	for range 500 {
		shared, _ := NewDocument([]byte(original), maxBytes)
		for range 20 {
			before := shared.Encode()
			var lines []string
			for range 1 + random.IntN(3) {
				lines = append(lines, drawText("add "+drawPath()+" [5]", "replace "+drawPath()+" {}", "remove "+drawPath(),
					"move "+drawPath()+" "+drawPath(), "copy "+drawPath()+" "+drawPath()))
			}
			text := `[{"op":"test","path":"","value":` + string(before) + "}," + formatPatch(lines...)[1:]
			patch, err := Parse([]byte(text))
			if err != nil {
				continue // It moves a value into itself.
			}
			alone, _ := NewDocument(shared.Encode(), maxBytes)
			refusal, expectedRefusal := shared.Apply(patch), alone.Apply(patch)
			actual, expected := shared.Encode(), alone.Encode()
			if refusal == 0 {
				appliedCount++
			} else {
				expected = before
			}
			isValid := jsontext.Value(actual).IsValid() && len(actual) <= maxBytes
			if !isValid || refusal != expectedRefusal || string(actual) != string(expected) {
				t.Fatalf("%q on %q gives %q and %#x, expected %q and %#x",
					lines, before, actual, uint16(refusal), expected, uint16(expectedRefusal))
			}
		}
	}
	if appliedCount < 500 {
		t.Errorf("%d patches applied, expected at least 500", appliedCount)
	}
}

func TestTestCoversValuesAndNotPaths(t *testing.T) {
	const original = `{"a":[1],"b":[2,1],"l":[{"id":1,"d":[1,2]},{"id":2,"d":[]}]}`
	for patch, expected := range map[string]Reason{
		"test /a/0 1;move /b /a;remove /a/0":                UntestedIndex,
		"test /a [1];move /b /a;remove /a/0":                UntestedIndex,
		"test /a [1];copy /b /a;replace /a/0":               UntestedIndex,
		"test /a [1];remove /a;move /b /a;remove /a/0":      UntestedIndex,
		"test /a [1];move /b /a/0;remove /a/0/0":            UntestedIndex,
		"test /a [1];move /b /a/0;move /a /c;remove /c/0/0": UntestedIndex,
		"test /a [1];move /b /a/0;copy /a /c;remove /c/0/0": UntestedIndex,
		"move /b /a/0;test /a [[2,1],1];remove /a/0/0":      0,
		"test /b/0 2;move /b /a;remove /a/0":                0,
		"test /b [2,1];copy /b /a;remove /a/0":              0,
		"test /a [1];replace /a [3];remove /a/0":            0,
		"test /l/1/id 2;move /l/1 /l/0;replace /l/0/d":      0,
		"test /l/1/id 2;move /l/1 /l/0;replace /l/1/d":      UntestedIndex,
		"test /l/0/d/1 2;remove /l/0/d/1;replace /l/0/id":   0,
	} {
		requireLastReason(t, original, patch, expected)
	}
}

func TestArrayIndexHasOneSpelling(t *testing.T) {
	for _, patch := range []string{"test /01 [2]", "add /001", "add /+1", "add /-0", "add /01/0", "copy /01 /-", "test /- [2]"} {
		requireLastReason(t, "[1,[2]]", patch, MissingPath)
	}
}

// requireLastReason requires that the last operation of patch is refused for expected, or none if that is 0.
func requireLastReason(t *testing.T, original, patch string, expected Reason) {
	t.Helper()
	document, _ := NewDocument([]byte(original), max(2*len(original), testMaxBytes))
	lines, expectedRefusal := strings.Split(patch, ";"), Refusal(0)
	if expected != 0 {
		expectedRefusal = NewRefusal(expected, len(lines)-1)
	}
	if actual := applyText(t, document, formatPatch(lines...)); actual != expectedRefusal {
		t.Errorf("%.100s gives %#x, expected %#x", patch, uint16(actual), uint16(expectedRefusal))
	}
}
