package maskstore

import (
	"context"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/records"
)

// ChangesRequest selects one page of the change feed.
type ChangesRequest struct {
	// Cursor is that of the previous page. If it is empty, the page has no keys, and a cursor for the present.
	Cursor string
	// PatientIDs, unless empty, selects only the lists of these charts, as ListChart does. It has at most 1,000 IDs.
	PatientIDs []string
}

// Changes is one page of the change feed. It has the Keys that may have changed, the next Cursor, HasMore,
// CompleteUntil and Gaps. docs/change-feed.md describes them.
type Changes = records.Changes

// Changes returns the keys of the records that have changed after a cursor. Each such record appears at least once,
// after its write has taken effect. The call asks the archives among Config.RepairAgents, and does not wait for changes.
//
// If changes may be missing, it returns the page together with ErrIncomplete. The caller must then read all its records
// again, and continue with that page's cursor. After ErrCursorExpired or ErrInvalidCursor, it must start with no cursor.
func (c *Client) Changes(ctx context.Context, request ChangesRequest) (Changes, error) {
	converted, err := chart.NewChangesRequest(request.Cursor, request.PatientIDs)
	if err != nil {
		return Changes{}, err
	}
	return c.records.ReadChanges(ctx, converted)
}
