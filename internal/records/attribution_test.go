package records

import (
	"reflect"
	"testing"
	"time"

	"pickett.example/maskstore/internal/records/envelope"
)

func TestAttributionKeepsItsAuthorsWithAndWithoutAnEditTime(t *testing.T) {
	for _, editedAt := range []time.Time{{}, time.Unix(1_800_000_000, 0)} {
		// The second list has the size of an encoded time.
		for _, authors := range [][]Author{{{Client: "writer"}}, {{"abc", "defg"}}, {{"a", ""}, {"b", "c"}}} {
			plaintext := envelope.Plaintext{Writer: "writer"}
			plaintext.Extension = encodeAttribution(plaintext, 7, authors, editedAt)
			expected := attribution{base: 7, authors: authors, editedAt: editedAt}
			if actual := decodeAttribution(plaintext); !reflect.DeepEqual(actual, expected) {
				t.Errorf("the attribution is %+v, expected %+v", actual, expected)
			}
		}
	}
}
