package records

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"maps"
	"slices"
	"time"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records/envelope"
)

// This file draws every conclusion of a History. Missing evidence may make a result uncertain or incomplete,
// but never changes it to another definite one (journal/history-evidence.md).

// HistoryEvidence is what a History of one record is derived from.
type HistoryEvidence struct {
	// Current is the result of an ordinary read. Unless IsCurrentDecrypted, it has only its Version.
	Current            Record
	IsCurrentDecrypted bool
	// QueryArchives gets a query without a Record.
	QueryArchives func(history.Query) (history.Answer, error)
	// OpenVersion returns ErrVersionNotKept for an entry without an authentic value.
	OpenVersion func(history.Entry) (Record, error)
	// LastPageAt is the time after which a shorter result is preferred to a further query.
	LastPageAt time.Time
	// Generation is the record's, for moveLostVersions. With zero, the entries are in the order of their versions.
	Generation uint64
}

// baseLink is what a decrypted version says about itself and the version that it has replaced.
type baseLink struct {
	digestPrefix uint64 // see attribution.base
	// isProof says that the version cannot have been stored on another base.
	isProof                       bool
	valueDigest, provenanceDigest [sha256.Size]byte
	hasProvenance                 bool // one that no client's write can have introduced
}

// BuildHistory returns the results of Store.ReadHistory. It ignores request.Key.
func (e HistoryEvidence) BuildHistory(request HistoryRequest) (History, error) {
	maxCount := min(cmp.Or(max(request.Limit, 0), DefaultHistoryLimit), MaxHistoryLimit)
	query := history.Query{Highest: wire.MaxETag}
	if !request.Before.IsZero() {
		query.Highest = getETagBelow(request.Before)
	}
	isCurrentSelected := !e.Current.Version.IsZero() && !query.Highest.Less(e.Current.Version)
	var result History
	var covering history.Answer // the first pages of the archives that have answered every query
	for hasMore := true; hasMore && len(result.Entries) <= maxCount; query.IsContinuation = true {
		query.Limit = maxCount + 1 - len(result.Entries) // The further entry shows whether the last one's base is there.
		answer, err := e.QueryArchives(query)
		if err != nil {
			return History{}, err
		}
		page := answer.Merge()
		if !query.IsContinuation {
			covering.Pages = answer.Pages
		}
		covering.Failure = cmp.Or(covering.Failure, answer.Failure)
		maps.DeleteFunc(covering.Pages, func(agentID string, _ history.Page) bool {
			_, hasAnswered := answer.Pages[agentID]
			return !hasAnswered
		})
		for _, archived := range page.Entries {
			entry, err := e.describeVersion(archived)
			if err != nil {
				return History{}, err
			}
			result.Entries = append(result.Entries, entry)
			query.Highest = getETagBelow(archived.ETag)
		}
		hasMore = page.HasMore
		if hasMore && len(result.Entries) > 1 && time.Now().After(e.LastPageAt) {
			maxCount = min(maxCount, len(result.Entries)-1)
		}
	}
	result.Since, result.Gaps = covering.Merge().FindGaps()
	if isCurrentSelected {
		result.Entries = addCurrentVersion(result.Entries, e.Current, e.IsCurrentDecrypted)
	}
	result, err := finishHistory(result, maxCount, covering.Failure)
	e.moveLostVersions(result.Entries)
	return result, err
}

// moveLostVersions reorders one page if a version from before a recovery is above the current one.
// The current version and those with a Commit since that recovery then come first.
func (e HistoryEvidence) moveLostVersions(entries []HistoryEntry) {
	isLost := func(entry HistoryEntry) bool {
		return e.Current.Version.Less(entry.Version) && entry.Effect == EffectApplied && entry.CommitEpoch < e.Generation
	}
	if !slices.ContainsFunc(entries, isLost) {
		return
	}
	var later, others []HistoryEntry
	for _, entry := range entries {
		if entry.Version == e.Current.Version || entry.CommitEpoch >= e.Generation {
			later = append(later, entry)
		} else {
			others = append(others, entry)
		}
	}
	copy(entries, slices.Concat(later, others))
}

func (e HistoryEvidence) describeVersion(archived history.Entry) (HistoryEntry, error) {
	entry := HistoryEntry{Version: archived.ETag, Time: archived.Time, Effect: EffectUncertain, Content: ContentMissing, CommitEpoch: archived.CommitEpoch}
	switch {
	case archived.IsCommitted:
		entry.Effect = EffectApplied
	case archived.IsReplaced && !archived.WasStored:
		entry.Effect = EffectReplaced
	}
	record, err := e.OpenVersion(archived)
	switch {
	case archived.IsErased, e.Current.IsErased():
		entry.Content = ContentErased
	case err == nil:
		entry.addContent(record)
	case errors.Is(err, ErrUndecryptable):
		entry.Content = ContentUndecryptable
	case errors.Is(err, errDeparted):
		entry.Content = ContentWithheld
	case errors.Is(err, errMayBeErased):
		entry.mayBeErased = true
	case !errors.Is(err, ErrVersionNotKept):
		return HistoryEntry{}, err
	}
	// A breached client can repeat another's bytes as its own, and so become a second sender.
	if len(archived.SenderIDs) == 1 {
		entry.Writer = archived.SenderIDs[0]
	}
	entry.IsWriterVerified = slices.Contains(archived.SenderIDs, entry.Writer)
	return entry, nil
}

func (e *HistoryEntry) addContent(record Record) {
	decoded := decodeAttribution(record.Plaintext)
	e.Writer = cmp.Or(e.Writer, record.Writer)
	e.Authors = decoded.authors
	e.HasOmittedAuthors = decoded.hasOmittedAuthors
	e.link = baseLink{
		digestPrefix: decoded.base,
		// A blind write that does not read its base is sealed once, and then stored on any base.
		isProof:          e.Version.Sequence > 0 || mayBeList(record.Key),
		valueDigest:      sha256.Sum256(record.Value),
		provenanceDigest: sha256.Sum256(record.Provenance),
		hasProvenance:    len(record.Provenance) > 0 && !envelope.IsErased(record.Provenance),
	}
	e.NamesNoBase = e.link.isProof && e.link.digestPrefix == 0
	e.ValueBytes = len(record.Value)
	e.Content = ContentValue
	if record.Deleted {
		e.Content = ContentDeletion
	}
}

// addCurrentVersion adds what an ordinary read has shown, which the archives may lack.
func addCurrentVersion(entries []HistoryEntry, current Record, isDecrypted bool) []HistoryEntry {
	index, isListed := slices.BinarySearchFunc(entries, current.Version, func(entry HistoryEntry, version wire.Version) int {
		return version.Compare(entry.Version)
	})
	if !isListed {
		entries = slices.Insert(entries, index, HistoryEntry{Version: current.Version, Content: ContentMissing})
	}
	entries[index].Effect = EffectApplied
	if isDecrypted {
		entries[index].addContent(current)
	}
	return entries
}

// addBase takes the entry that the link of the applied version e names.
func (e *HistoryEntry) addBase(base *HistoryEntry) {
	if !e.link.isProof {
		return
	}
	base.Effect = EffectApplied
	e.Base = base.Version
	hasSameValue := e.Content == base.Content && e.link.valueDigest == base.link.valueDigest
	e.IsRewrite = hasSameValue && e.link.hasProvenance && e.link.provenanceDigest != base.link.provenanceDigest
	if e.IsRewrite && e.IsWriterVerified {
		e.Authors = []Author{{Client: e.Writer}} // Its envelope still names the writer of the value.
	}
}

// finishHistory follows each applied version to its base, and applies maxCount. failure is that of an Answer.
func finishHistory(result History, maxCount int, failure error) (History, error) {
	entries, holeCount := result.Entries, 0
	for index := range entries[:min(len(entries), maxCount)] {
		entry, older := &entries[index], entries[index+1:]
		if entry.Effect != EffectApplied || entry.link.digestPrefix == 0 {
			continue
		}
		baseIndex := slices.IndexFunc(older, func(other HistoryEntry) bool {
			return getDigestPrefix(other.Version) == entry.link.digestPrefix
		})
		switch {
		case baseIndex >= 0:
			entry.addBase(&older[baseIndex])
		case len(entries) <= maxCount: // It may otherwise be on the next page.
			entry.IsBaseMissing = true
			if len(older) > 0 {
				holeCount++
			}
		case slices.ContainsFunc(older, func(other HistoryEntry) bool { return other.Effect == EffectApplied }):
			entry.IsBaseMissing = true
			holeCount++
		}
	}
	if len(entries) > maxCount {
		result.Entries = entries[:maxCount]
		result.Next = entries[maxCount-1].Version
	}
	if len(result.Gaps) > 0 || holeCount > 0 {
		return result, NewIncompleteHistoryError(
			"the history is incomplete: periods in which writes may be missing: %d; versions whose base is missing: %d", len(result.Gaps), holeCount)
	}
	if slices.ContainsFunc(result.Entries, func(entry HistoryEntry) bool { return entry.mayBeErased && entry.Content == ContentMissing }) {
		return result, NewIncompleteHistoryError("the history is incomplete: %v", errMayBeErased)
	}
	lacksValue := func(entry HistoryEntry) bool {
		return entry.Content == ContentMissing && entry.Effect != EffectReplaced
	}
	if failure != nil && slices.ContainsFunc(result.Entries, lacksValue) {
		return result, NewIncompleteHistoryError(
			"the history is incomplete: an agent that has not answered may have its missing values: %v", failure)
	}
	return result, nil
}
