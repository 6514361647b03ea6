package jsonpatch

import "testing"

func TestMoveOverwritesItsSource(t *testing.T) {
	for text, expected := range map[string]bool{
		`[{"op":"move","from":"/entry","path":"/archived"}]`:                                          true,
		`[{"op":"copy","from":"/entry","path":"/archived"}]`:                                          false,
		`[{"op":"move","from":"/entry/0","path":"/archived"}]`:                                        false,
		`[{"op":"test","path":"/entry","value":[]},{"op":"move","from":"/entry","path":"/archived"}]`: false,
	} {
		patch, err := Parse([]byte(text))
		if actual := patch.OverwritesUntested("/entry"); err != nil || actual != expected {
			t.Errorf("%s: OverwritesUntested is %t and the error %v, expected %t", text, actual, err, expected)
		}
	}
}
