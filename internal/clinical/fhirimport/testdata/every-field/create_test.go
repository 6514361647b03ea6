package bulk

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/admin/bulk/merge"
	"pickett.example/maskstore/internal/protocol/wire"
)

// TestCreateFixtures runs in the source tree of release 0.4.0; see create.sh.
func TestCreateFixtures(t *testing.T) {
	writeFile := func(name string, content []byte) {
		requireNoError(t, os.WriteFile(filepath.Join(os.Getenv("OUTPUT_DIRECTORY"), name), content, 0o644))
	}
	for name, state := range map[string]any{
		"registry": new(registry), "source": new(sourceState), "shard": new(ledgerShard), "undo-part": new(undoPart),
		"keyless-deletions": new(keylessDeletions), "steps": new([]merge.Step),
	} {
		setFields(reflect.ValueOf(state).Elem(), new(int))
		value, err := encodeState(state)
		requireNoError(t, err)
		if name == "steps" {
			var encoded bytes.Buffer
			requireNoError(t, gob.NewEncoder(&encoded).Encode(state))
			value = encoded.Bytes()
		}
		writeFile(name+".value", value)
		writeFile(name+".fields", []byte(strings.Join(listFields("", reflect.ValueOf(state)), "")))
	}
	var history ExportHistory
	setFields(reflect.ValueOf(&history).Elem(), new(int))
	content, err := json.Marshal(history)
	requireNoError(t, err)
	writeFile("last-export.json", content)
}

// setFields gives each leaf of value the next number. A slice or a map gets one element.
func setFields(value reflect.Value, count *int) {
	*count = *count%250 + 1
	number := *count
	switch target := value.Addr().Interface().(type) {
	case *time.Time:
		*target = time.Unix(int64(number), 0).UTC()
		return
	case *wire.Version: // a backup has no other fields of a version
		*target = wire.Version{Counter: 1, UnixNano: 2, Origin: 3, Sequence: 4}
		return
	}
	switch value.Kind() {
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		setFields(value.Elem(), count)
	case reflect.Struct:
		for field, member := range value.Fields() {
			if field.IsExported() {
				setFields(member, count)
			}
		}
	case reflect.Map:
		key, element := reflect.New(value.Type().Key()).Elem(), reflect.New(value.Type().Elem()).Elem()
		setFields(key, count)
		setFields(element, count)
		value.Set(reflect.MakeMap(value.Type()))
		value.SetMapIndex(key, element)
	case reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fallthrough
	case reflect.Array:
		for index := range value.Len() {
			setFields(value.Index(index), count)
		}
	case reflect.Bool:
		value.SetBool(true)
	case reflect.String:
		value.SetString(fmt.Sprint("text", number))
	default:
		value.Set(reflect.ValueOf(number).Convert(value.Type()))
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
