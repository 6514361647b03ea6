package bulk

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/admin/bulk/ledger"
	"pickett.example/maskstore/internal/envelope"
)

// testdata/every-field/create.sh describes the fixtures.
func TestEveryStoredFieldSurvivesARewrite(t *testing.T) {
	checkStoredFields[registry](t, "registry")
	checkStoredFields[sourceState](t, "source")
	checkStoredFields[ledgerShard](t, "shard")
	checkStoredFields[undoPart](t, "undo-part")
	checkStoredFields[keylessDeletions](t, "keyless-deletions")

	steps, err := ledger.ReadSteps(bytes.NewReader(readFieldFixture(t, "steps.value")))
	requireNoError(t, err)
	var encoded bytes.Buffer
	requireNoError(t, ledger.WriteSteps(&encoded, steps))
	steps, err = ledger.ReadSteps(&encoded)
	requireNoError(t, err)
	checkFields(t, "steps", steps)
}

func TestEveryFieldOfTheExportHistorySurvivesARewrite(t *testing.T) {
	expected := readFieldFixture(t, "last-export.json")
	var history ExportHistory
	requireNoError(t, json.Unmarshal(expected, &history))
	if actual, err := json.Marshal(history); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("the history is %s, error %v; expected %s", actual, err, expected)
	}
}

func readFieldFixture(t *testing.T, name string) []byte {
	content, err := os.ReadFile("testdata/every-field/" + name)
	requireNoError(t, err)
	return content
}

// checkStoredFields decodes a fixture into its working type, encodes that, and decodes it again.
func checkStoredFields[T any, P storedState[T]](t *testing.T, name string) {
	state, _, err := decodeState[T, P](envelope.Plaintext{Key: name, Value: readFieldFixture(t, name+".value")})
	requireNoError(t, err)
	value, err := encodeState(P(&state))
	requireNoError(t, err)
	state, _, err = decodeState[T, P](envelope.Plaintext{Key: name, Value: value})
	requireNoError(t, err)
	checkFields(t, name, P(&state).convertToStored())
}

func checkFields(t *testing.T, name string, value any) {
	actual := listFields("", reflect.ValueOf(value))
	for line := range strings.Lines(string(readFieldFixture(t, name+".fields"))) {
		if !slices.Contains(actual, line) {
			t.Errorf("%s has lost the field %s", name, line)
		}
	}
}

// listFields returns a line with the path and the value of each exported leaf of value.
func listFields(path string, value reflect.Value) (lines []string) {
	switch value.Kind() {
	case reflect.Pointer:
		return listFields(path, value.Elem())
	case reflect.Struct:
		for field, member := range value.Fields() {
			if field.IsExported() {
				lines = append(lines, listFields(path+"."+field.Name, member)...)
			}
		}
	case reflect.Map:
		for key, element := range value.Seq2() {
			lines = slices.Concat(lines, listFields(path+".key", key), listFields(path+".value", element))
		}
	case reflect.Slice, reflect.Array:
		if value.Type().Elem().Kind() != reflect.Uint8 {
			return listFields(path, value.Index(value.Len()-1))
		}
		fallthrough
	default:
		if !value.IsZero() {
			lines = []string{fmt.Sprintf("%s = %.40s\n", path, fmt.Sprint(value))}
		}
	}
	slices.Sort(lines)
	return lines
}
