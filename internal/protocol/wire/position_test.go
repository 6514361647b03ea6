package wire

import (
	"errors"
	"reflect"
	"testing"
)

func TestDiskIDsOfAStatusRequestRoundTrip(t *testing.T) {
	for _, control := range []ControlRequest{{BootID: 1}, {OldDirectoryID: 2}, {AcceptedOpeningID: 3}, {OldDirectoryID: 2, AcceptedOpeningID: 3}} {
		expected, actual := Request{Kind: KindStatus, Control: &control}, Request{}
		body, _, err := SplitFrame(AppendRequest(nil, &expected))
		if err = errors.Join(err, DecodeRequest(body, &actual)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("decoded %+v, %v; expected %+v", actual.Control, err, control)
		}
	}
}
