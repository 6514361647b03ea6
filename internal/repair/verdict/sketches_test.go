package verdict

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pickett.example/maskstore/internal/protocol/quorum"
	"pickett.example/maskstore/internal/protocol/sketch"
	"pickett.example/maskstore/internal/protocol/wire"
)

const (
	testCellCount = 48
	missedID      = wire.ShortID(1)
)

var defaultThresholds = quorum.Thresholds{GroupSize: 10, Faults: 2, WriteQuorum: 8, Vouch: 3, Exclusion: 5}

// newSketchRow returns a reply for each letter of members. The first is the target's.
//
//	a, r, i  an active, recovering or incomplete member that equals the target
//	m        an active member that has another version of missedID
//	u        an active member that equals the target, and on which missedID is undecided
//	f        an active member that has other versions of 200 records
//	F        the same, and its counters claim the most differences
//	-        no reply
func newSketchRow(members string) SketchRow {
	row := make(SketchRow, len(members))
	for member, letter := range members {
		built, random := sketch.New(testCellCount), rand.New(rand.NewPCG(1, 1))
		built.RecordCount = 4000
		for id := range wire.ShortID(built.RecordCount) {
			versionHash, otherHash := random.Uint64(), random.Uint64()
			if (letter == 'm' && id == missedID) || ((letter == 'f' || letter == 'F') && id < 200) {
				versionHash = otherHash
			}
			sketch.AddVersion(built, id, versionHash)
		}
		row[member] = &wire.Reply{Control: &wire.ControlReply{Sketch: built}}
		switch letter {
		case 'r':
			row[member].State = wire.StateRecovering
		case 'i':
			row[member].State = wire.StateIncomplete
		case 'u':
			built.UndecidedIDs = []wire.ShortID{missedID}
		case 'F':
			built.RecordCount = math.MaxUint32
		case '-':
			row[member] = nil
		}
	}
	return row
}

// describeVerdict returns what the agent does next.
func describeVerdict(v SketchVerdict) string {
	switch {
	case v.IsComplete && len(v.IDs) == 0:
		return "lists nothing"
	case v.IsComplete && slices.Equal(v.IDs, []wire.ShortID{missedID}):
		return "lists the record"
	case v.IsComplete:
		return "lists other records"
	case v.NextCellCount == 0:
		return "lists everything"
	case v.NextCellCount > 250 && v.NextCellCount < 550:
		return "enlarges the sketches"
	default:
		return "requests a wrong size"
	}
}

func TestSketchesProveARecordByTheRuleOfSummaries(t *testing.T) {
	for _, test := range []struct {
		members          string
		allowsRecovering bool
		expected         string
	}{
		{"raaaaammmm", false, "lists nothing"},
		{"raaaammmmm", false, "lists the record"},
		{"raaaa----m", true, "lists the record"},
		{"raaaaimmmm", false, "lists the record"},
		{"raaaau----", false, "lists the record"},
		{"raaaa-----", false, "lists everything"},
		{"-aaaaaaaaa", false, "lists everything"},
		{"uaaaaaaaaa", false, "lists the record"},
		{"ammmmmmmmm", false, "lists nothing"},
		{"raaaaaFF--", false, "lists nothing"},
		{"rfffffffFF", false, "enlarges the sketches"},
		{"rrrrrrmm--", true, "lists nothing"},
		{"rrrrrrmmm-", true, "lists the record"},
		{"rrrrrrffm-", true, "lists the record"},
		{"rrrrrrfff-", true, "enlarges the sketches"},
	} {
		rule := SourceRule{Thresholds: defaultThresholds, AllowsRecovering: test.allowsRecovering}
		if actual := describeVerdict(newSketchRow(test.members).FindUnprovenRecords(0, rule)); actual != test.expected {
			t.Errorf("with the members %s the agent %s, expected that it %s", test.members, actual, test.expected)
		}
	}
}

func TestSketchesDisputeARecordInWhichMoreThanBSourcesDiffer(t *testing.T) {
	for members, expected := range map[string]string{
		"aaaaaaaamm": "lists nothing",
		"aaaaaaammm": "lists the record",
		"aaaaaaaaFF": "lists nothing",
		"aaaaaaamFF": "lists the record",
		"afffffffFF": "enlarges the sketches",
		"aaaaaFFFFF": "lists everything",
	} {
		if actual := describeVerdict(newSketchRow(members).FindDisputedRecords(0, defaultThresholds.Faults)); actual != expected {
			t.Errorf("with the members %s the agent %s, expected that it %s", members, actual, expected)
		}
	}
}
