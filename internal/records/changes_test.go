package records

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestChangedRecordWithoutAKeyIsRetriedOrIsAGap(t *testing.T) {
	for name, test := range map[string]struct {
		readErr              error
		failureCount         int
		expectedErr          error
		expectedPendingCount int
	}{
		"readable":           {nil, 0, nil, 0},
		"unavailable":        {register.ErrUnavailable, maxPendingCount, nil, maxPendingCount},
		"many unavailable":   {register.ErrUnavailable, maxPendingCount + 1, register.ErrUnavailable, 0},
		"undecryptable":      {ErrUndecryptable, 1, nil, 1},
		"many undecryptable": {ErrUndecryptable, maxPendingCount + 1, ErrIncomplete, 0},
		"keyless":            {errKeyless, 1, ErrIncomplete, 0},
	} {
		keys := []string{"small", "large", ReservedKeyPrefix + "registry", ""}
		ids := make([]wire.RecordID, len(keys)+test.failureCount)
		for index := range ids {
			ids[index][0] = byte(index)
		}
		found := readChangedKeys(t.Context(), ids, func(_ context.Context, id wire.RecordID, limit *MemoryLimit) (string, error) {
			if int(id[0]) >= len(keys) {
				return "", test.readErr
			}
			if keys[id[0]] == "large" && limit.RequireMemory(wire.MaxValueBytes) != nil {
				return "", register.ErrUnavailable
			}
			return keys[id[0]], nil
		})
		changes, err := found.buildChanges(history.ChangeCursor{}, history.ChangeBatch{Next: history.ChangeCursor{Since: time.Now()}})
		if !errors.Is(err, test.expectedErr) {
			t.Errorf("%s: the error is %v, expected %v", name, err, test.expectedErr)
		}
		if errors.Is(err, register.ErrUnavailable) {
			continue
		}
		cursor, err := history.ParseChangeCursor(changes.Cursor, "")
		isPending := test.expectedPendingCount > 0
		if err != nil || len(cursor.Pending) != test.expectedPendingCount || changes.CompleteUntil.IsZero() != isPending {
			t.Errorf("%s: the page %+v has %d pending records and the error %v, expected %d", name, changes, len(cursor.Pending), err, test.expectedPendingCount)
		}
		if !slices.Equal(changes.Keys, []string{"large", "small"}) {
			t.Errorf("%s: the keys are %q, expected the large and the small one", name, changes.Keys)
		}
	}
}
