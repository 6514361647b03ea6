package bulktest

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/records/envelope"
)

// ReadFieldFixture returns a file of testdata/every-field.
func ReadFieldFixture(t *testing.T, name string) []byte {
	content, err := os.ReadFile("testdata/every-field/" + name)
	RequireNoError(t, err)
	return content
}

// CheckStoredFields decodes a fixture into its working type, encodes that, and decodes it again.
func CheckStoredFields[T any, P bulk.StoredState[T]](t *testing.T, name string, convertedFields ...string) {
	state, _, err := bulk.DecodeState[T, P](envelope.Plaintext{Key: name, Value: ReadFieldFixture(t, name+".value")})
	RequireNoError(t, err)
	value, err := bulk.EncodeState(P(&state))
	RequireNoError(t, err)
	state, _, err = bulk.DecodeState[T, P](envelope.Plaintext{Key: name, Value: value})
	RequireNoError(t, err)
	CheckFields(t, name, P(&state).ConvertToStored(), convertedFields...)
}

// CheckFields expects value to have every field that the fixture called name lists, except for those
// whose paths contain one of convertedFields.
func CheckFields(t *testing.T, name string, value any, convertedFields ...string) {
	actual := listFields("", reflect.ValueOf(value))
	for line := range strings.Lines(string(ReadFieldFixture(t, name+".fields"))) {
		isConverted := slices.ContainsFunc(convertedFields, func(field string) bool { return strings.Contains(line, field) })
		if !isConverted && !slices.Contains(actual, line) {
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
		if value.Len() == 0 {
			return nil
		}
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
