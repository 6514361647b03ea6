package provenance

import (
	"testing"

	"pickett.example/maskstore/internal/records/envelope"
)

// 0.6 user-9
func TestEarlierVersionInheritsOnlyTheMarks(t *testing.T) {
	base := Provenance{ListTypes: envelope.ListTypes{}.Add(2).Add(68)}
	base.SetIncomplete("north", true)
	base.SetMark("north", 9)
	var imported Provenance
	imported.SetMark("north", 5)
	list := envelope.Plaintext{Value: []byte("{}")}
	erased := envelope.Plaintext{Value: list.Value, Provenance: []byte(envelope.ErasedProvenance)}
	for _, earlier := range []envelope.Plaintext{imported.AttachTo(list), list, erased, {Deleted: true}} {
		actual := Decode(InheritMarks(earlier, base))
		hasOwnMark := actual.GetMark("north") == Decode(earlier).GetMark("north")
		if !actual.IsIncomplete("north") || actual.ListTypes != base.ListTypes || !hasOwnMark {
			t.Errorf("the provenance is %+v, expected that of %+v with the incomplete mark and the types", actual, earlier)
		}
	}
}
