package records

import (
	"cmp"
	"context"
	"errors"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

// archivedPageSize is the number of versions that ListArchivedVersions requests at a time.
const archivedPageSize = 256

// ArchivedVersion is what the archives have of one version, before any rule that withholds a value.
type ArchivedVersion struct {
	history.Entry
	Plaintext *envelope.Plaintext // nil if no archive has an authentic value
}

// ArchivedVersions are those of one record, the highest ETag first.
type ArchivedVersions struct {
	Versions []ArchivedVersion
	// Failure, unless nil, names the agents that have not answered. They may have further versions.
	Failure error
}

// ListArchivedVersions returns no version and no error if no agent has an archive. Its values must reach no caller of a history.
func ListArchivedVersions(ctx context.Context, archives history.Client, keyring *envelope.Keyring, key string) (list ArchivedVersions, err error) {
	query := history.Query{Record: keyring.GetRecordID(key), Highest: wire.MaxETag, Limit: archivedPageSize}
	for hasMore := true; hasMore; query.IsContinuation = true {
		answer, err := archives.Query(ctx, query, func(history.Page) bool { return false })
		if errors.Is(err, history.ErrNoArchive) {
			return list, nil
		} else if err != nil {
			return list, WrapArchiveError(err)
		}
		list.Failure = cmp.Or(list.Failure, answer.Failure)
		page := answer.Merge()
		for _, entry := range page.Entries {
			version := ArchivedVersion{Entry: entry}
			if plaintext, err := keyring.Open(query.Record, entry.ETag, entry.Stored); err == nil && entry.ETag.MatchesValue(entry.Stored) {
				version.Plaintext = &plaintext
			}
			list.Versions = append(list.Versions, version)
			query.Highest = getETagBelow(entry.ETag)
		}
		hasMore = page.HasMore
	}
	return list, nil
}
