package maskstore

import (
	"context"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/records"
)

// MaxActorBytes limits WriteRequest.Actor.
const MaxActorBytes = records.MaxActorBytes

// The types of a record's history. docs/history.md describes their fields.
type (
	// HistoryRequest has a Key, and optionally Before and Limit.
	HistoryRequest = records.HistoryRequest
	// History has the Entries, the newest first. Next continues it, and Since and Gaps say which periods it covers.
	History = records.History
	// HistoryEntry describes one version: its Time, Effect, Writer, Authors and Content.
	HistoryEntry = records.HistoryEntry
	// Author is a Client whose change a version includes, with its Actor.
	Author = records.Author
	// Interval is the period between From and To.
	Interval = history.Interval
)

// The values of HistoryEntry.Effect and HistoryEntry.Content.
const (
	EffectApplied   = records.EffectApplied
	EffectReplaced  = records.EffectReplaced
	EffectUncertain = records.EffectUncertain

	ContentValue         = records.ContentValue
	ContentDeletion      = records.ContentDeletion
	ContentMissing       = records.ContentMissing
	ContentErased        = records.ContentErased
	ContentWithheld      = records.ContentWithheld
	ContentUndecryptable = records.ContentUndecryptable
)

// History lists a record's versions with their writers. It asks the archives among Config.RepairAgents.
// Beside ErrIncomplete it returns the History too, which then names its gaps.
func (c *Client) History(ctx context.Context, request HistoryRequest) (History, error) {
	if err := ValidateKey(request.Key); err != nil {
		return History{}, err
	}
	found, err := c.records.ReadHistory(ctx, request, nil)
	found.Next = exportVersion(found.Next)
	for index := range found.Entries {
		entry := &found.Entries[index]
		entry.Version = exportVersion(entry.Version)
		entry.Base = exportVersion(entry.Base)
	}
	return found, err
}

// GetVersion is Get for a version that History has listed. It returns ErrNotFound if that
// version is a deletion, and ErrVersionNotKept if no archive has its value.
func (c *Client) GetVersion(ctx context.Context, key string, version Version) (Record, error) {
	if err := ValidateKey(key); err != nil {
		return Record{}, err
	}
	return convertReadResult(c.records.ReadArchivedVersion(ctx, key, version, nil))
}
