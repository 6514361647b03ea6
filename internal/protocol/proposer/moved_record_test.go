package proposer

import (
	"errors"
	"testing"

	"pickett.example/maskstore/internal/protocol/requesttable"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/testutil/knownbug"
)

// makeEdit returns the ETag of a conditional write that replaces base.
func makeEdit(base wire.Version, digestByte byte) wire.Version {
	edit := base.NextSlot()
	edit.Digest[0] = digestByte
	return edit
}

// writeMovedRecord sends request to a record that a move has created a day ago. It has an entry for each of edits.
func writeMovedRecord(request Request, current wire.Version, edits ...wire.Version) (Result, error) {
	var table requesttable.Table
	requests := requesttable.ConvertBackupRequests([]requesttable.Request{{ID: 2}}, true)
	table.AddUnknownRequests(requests, makeEdit(wire.Version{}, 1), requesttable.MaxEntryCount)
	for index, edit := range edits {
		table.Entries = append(table.Entries, requesttable.NewEntry(uint64(100+index), 0, requesttable.Applied, edit))
	}
	env := &scriptedEnvironment{}
	env.addPrepare(3, true, makeState(current, 2, table))
	request.ID = requestID
	return env.runWrite(request)
}

// move-conflict
func TestMovedRecordGivesAConflictOnlyForAVersionOfThisCluster(t *testing.T) {
	plain, formerPlain := makeETag(2), makeETag(2)
	formerPlain.Digest[0]++
	edit, restored := makeEdit(plain, 2), makeEdit(wire.Version{}, 1)
	for name, test := range map[string]struct {
		request       Request
		current, edit wire.Version
		expected      error
	}{
		"plain write before an edit":              {Request{Expected: plain}, edit, edit, nil},
		"plain write before a replaced edit":      {Request{Expected: plain}, makeETag(3), edit, nil},
		"edit whose entry was removed":            {Request{Expected: edit}, makeEdit(edit, 3), restored, nil},
		"plain write of the former cluster":       {Request{Expected: formerPlain}, edit, edit, ErrEntryEvicted},
		"edit of the former cluster":              {Request{Expected: makeEdit(formerPlain, 2)}, edit, edit, ErrEntryEvicted},
		"creation in the former cluster":          {Request{Expected: makeEdit(wire.Version{}, 9)}, makeEdit(restored, 2), restored, ErrEntryEvicted},
		"absence, possibly in the former cluster": {Request{ExpectsNoRecord: true}, edit, edit, ErrEntryEvicted},
	} {
		result, err := writeMovedRecord(test.request, test.current, test.edit)
		if !errors.Is(err, test.expected) || (err == nil && result.Outcome != requesttable.Conflict) {
			t.Errorf("%s: Write returned %+v and %v, expected the error %v or else a conflict", name, result, err, test.expected)
		}
	}
}

// What remains of move-conflict.
func TestMovedRecordGivesAConflictBetweenPlainWrites(t *testing.T) {
	knownbug.ExpectFailure(t, "move-conflict", "expected a conflict", func(t *testing.T) {
		if result, err := writeMovedRecord(Request{Expected: makeETag(2)}, makeETag(3)); err != nil || result.Outcome != requesttable.Conflict {
			t.Errorf("Write returned %+v and %v, expected a conflict", result, err)
		}
	})
}
