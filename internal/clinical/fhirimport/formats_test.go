package fhirimport

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/bulk/bulktest"
	"pickett.example/maskstore/internal/clinical/fhirimport/ledger"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/records/envelope"
)

// convertedFields are those of format 3 that format 4 replaces. Package ledger tests their conversion.
// The fixture's unordered statement has IsRemapped, and so is converted as a whole.
var convertedFields = []string{
	".IsDisputed", ".ConfirmingRun", ".ClientPatients", ".IncomingPersons", ".Person", ".IsWithheld", ".HasEndedDispute",
	".DisputeRun", ".OtherPatients", ".IsRemapped", ".HidesOtherPerson", ".TargetCharts", ".Unordered",
	".IsRetracted", ".HasRejectedMove", ".IsFound", ".IsLegacy", ".ReplacedValue", ".HasEmptyValue", ".IsFirstWrite",
}

// testdata/every-field/create.sh describes the fixtures.
func TestEveryStoredFieldSurvivesARewrite(t *testing.T) {
	bulktest.CheckStoredFields[registry](t, "registry")
	bulktest.CheckStoredFields[sourceState](t, "source")
	bulktest.CheckStoredFields[ledgerShard](t, "shard", convertedFields...)
	bulktest.CheckStoredFields[undoPart](t, "undo-part")

	steps, err := ledger.ReadSteps(bytes.NewReader(bulktest.ReadFieldFixture(t, "steps.value")), 3)
	requireNoError(t, err)
	var encoded bytes.Buffer
	requireNoError(t, ledger.WriteSteps(&encoded, steps))
	steps, err = ledger.ReadSteps(&encoded, bulk.StateFormat)
	requireNoError(t, err)
	bulktest.CheckFields(t, "steps", steps, convertedFields...)
}

func TestEveryWorkingFieldIsStored(t *testing.T) {
	checkRoundTrip[registry](t)
	checkRoundTrip[sourceState](t)
	checkRoundTrip[ledgerShard](t)
	checkRoundTrip[chartShard](t)
}

func checkRoundTrip[T any, P bulk.StoredState[T]](t *testing.T) {
	var expected T
	setFields(reflect.ValueOf(&expected).Elem(), new(int))
	value, err := bulk.EncodeState(P(&expected))
	requireNoError(t, err)
	actual, _, err := bulk.DecodeState[T, P](envelope.Plaintext{Key: "state", Value: value})
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("the decoded state is %+v, error %v; expected %+v", actual, err, expected)
	}
}

// setFields gives each leaf of value the next number. A slice or a map gets one element.
func setFields(value reflect.Value, count *int) {
	*count = *count%250 + 1
	number := *count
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

func TestResolutionHashIsStable(t *testing.T) {
	conflict := merge.Conflict{Key: "k", Resource: "r", Reason: merge.ReasonBothChanged, Digests: "d", Alternatives: "a"}
	if actual, expected := hashResolution(conflict, merge.TakeSource), xxh3.HashString("{k r both-changed d a } 2"); actual != expected {
		t.Errorf("hashResolution = %x, expected %x", actual, expected)
	}
}
