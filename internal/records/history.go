package records

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/util/sentinel"
)

// The limits of HistoryRequest.Limit.
const (
	DefaultHistoryLimit = 100
	MaxHistoryLimit     = 1000
)

// ErrVersionNotKept is maskstore.ErrVersionNotKept.
var ErrVersionNotKept = sentinel.New("no archive has the value of that version")

// HistoryRequest selects versions of one record. Only Key is required.
type HistoryRequest struct {
	Key string
	// Before, unless zero, selects the versions below it. Pass the Next of a History to continue that.
	Before wire.Version
	// Limit is the most versions to return, up to 1,000. The default is 100.
	// A call returns fewer, and sets Next, once it has used a third of its time.
	Limit int
}

// History lists versions of one record.
type History struct {
	Entries []HistoryEntry // the newest first
	// Next is the Before of the request for the older versions, or zero if there are none.
	Next wire.Version
	// Since is when the archives' knowledge begins. It is zero if they have none yet.
	Since time.Time
	// Gaps are the later periods in which acknowledged writes may be missing from Entries.
	Gaps []history.Interval
}

// Effect says whether a version took effect.
type Effect string

const (
	// EffectApplied means that the version was the record's value.
	EffectApplied Effect = "applied"
	// EffectReplaced means that a concurrent write replaced the version before anybody could read it.
	EffectReplaced Effect = "replaced"
	// EffectUncertain means that a client sent the version, and nothing proves that its write completed.
	EffectUncertain Effect = "uncertain"
)

// Content says what an archive has of a version.
type Content string

// Only with the first two, a HistoryEntry has its Authors and ValueBytes.
const (
	ContentValue    Content = "value"
	ContentDeletion Content = "deletion"
	ContentMissing  Content = "missing"
	ContentErased   Content = "erased"
	// ContentWithheld is a value that may be about a patient who has left the chart. Only the administrator reads it.
	ContentWithheld Content = "withheld"
	// ContentUndecryptable is a value for which this client lacks the key, or the junk of a breached client.
	ContentUndecryptable Content = "undecryptable"
)

// HistoryEntry describes one version.
type HistoryEntry struct {
	Version wire.Version `json:"-"`
	// Time is when the servers stored the version, or zero if too few have reported that.
	Time   time.Time `json:"time,omitzero"`
	Effect Effect    `json:"effect"`
	// Writer is the ID in the certificate that sent the version. Unless
	// IsWriterVerified is set, it is only the name that the version states.
	Writer           string `json:"writer,omitempty"`
	IsWriterVerified bool   `json:"writer_verified"`
	// Authors are the callers whose changes the writer has applied, in that order. A batch of patches has several.
	Authors           []Author `json:"authors,omitempty"`
	HasOmittedAuthors bool     `json:"authors_omitted,omitempty"`
	Content           Content  `json:"content"`
	ValueBytes        int      `json:"size"`
	// IsBaseMissing says that the archives lack the version which this one replaced.
	IsBaseMissing bool `json:"base_missing,omitempty"`
	// Base is the version that this applied one has provably replaced, or zero.
	Base wire.Version `json:"-"`
	// NamesNoBase says that the version would name the one that it has replaced, and names none.
	// The record was then absent, or the writer is a modified client or one of an earlier release.
	NamesNoBase bool `json:"-"`
	// IsRewrite says that an import or a restore has stored the value of Base again, and changed only its provenance.
	IsRewrite bool `json:"-"`
	// CommitEpoch is that of history.Entry.
	CommitEpoch uint64 `json:"-"`

	link        baseLink
	mayBeErased bool // see errMayBeErased
}

// ReadHistory returns the History together with ErrIncomplete if that has a gap, or lacks a version between two others.
func (s *Store) ReadHistory(ctx context.Context, request HistoryRequest, limit *MemoryLimit) (History, error) {
	id := s.keyring.GetRecordID(request.Key)
	return s.readHistory(ctx, id, request, limit, func() uint64 { return s.coordinator.Map().Recovery.GetGeneration(id) })
}

// ReadHistoryByID is ReadHistory for a request without a Key. Its entries are in the order of their versions even after a recovery.
func (s *Store) ReadHistoryByID(ctx context.Context, id wire.RecordID, request HistoryRequest) (History, error) {
	return s.readHistory(ctx, id, request, nil, func() uint64 { return 0 })
}

// readHistory calls getGeneration for the Generation of HistoryEvidence after its read, which can fetch the map of a recovery.
func (s *Store) readHistory(
	ctx context.Context, id wire.RecordID, request HistoryRequest, limit *MemoryLimit, getGeneration func() uint64,
) (History, error) {
	ctx, cancel := applyHistoryTimeout(ctx)
	defer cancel()
	// The read also keeps a revoked client out, whatever list the archive has.
	current, err := s.readRecord(ctx, id, request.Key, limit)
	if err != nil && !errors.Is(err, ErrUndecryptable) {
		return History{}, err
	}
	if err := s.checkOpen(current); err != nil {
		return History{}, err
	}
	deadline, _ := ctx.Deadline()
	rules := s.newHistoryRules(ctx, limit)
	evidence := HistoryEvidence{
		Current:            current,
		IsCurrentDecrypted: err == nil,
		Generation:         getGeneration(),
		LastPageAt:         time.Now().Add(time.Until(deadline) / 3), // Large values make the list shorter instead of late.
		QueryArchives: func(query history.Query) (history.Answer, error) {
			query.Record = id
			// No page is sufficient by itself, because another archive may be older.
			return s.queryArchives(ctx, query, func(history.Page) bool { return false })
		},
		OpenVersion: func(archived history.Entry) (Record, error) {
			if current.IsErased() {
				return Record{}, ErrVersionNotKept
			}
			return s.openArchivedVersion(ctx, id, request.Key, archived, limit, rules)
		},
	}
	return evidence.BuildHistory(request)
}

func applyHistoryTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, 10*time.Second)
}

// getETagBelow returns an ETag below every one with the text of version, and above all lower ones.
func getETagBelow(version wire.Version) wire.Version {
	clear(version.Digest[8:])
	below := version.ETag().GetPredecessor().ETag()
	below.Ballot = wire.Ballot{}
	return below
}

func (s *Store) queryArchives(ctx context.Context, query history.Query, isSufficient func(history.Page) bool) (history.Answer, error) {
	answer, err := s.GetArchiveClient().Query(ctx, query, isSufficient)
	return answer, WrapArchiveError(err)
}

// WrapArchiveError makes the failure of a history.Client an ErrUnavailable, unless there is no archive.
func WrapArchiveError(err error) error {
	if err == nil || errors.Is(err, history.ErrNoArchive) {
		return err
	}
	return fmt.Errorf("%w: no archive answered: %w", register.ErrUnavailable, err)
}

// GetArchiveClient returns a client of the archives among the host's repair agents.
func (s *Store) GetArchiveClient() history.Client {
	client, agents := s.coordinator.GetAgentClient()
	return history.Client{AgentClient: client, Agents: agents}
}

// ListActivity is history.Client.ListActivity for the archives among the host's repair agents.
func (s *Store) ListActivity(ctx context.Context, query history.ActivityQuery) ([]history.Event, []history.Interval, error) {
	return s.GetArchiveClient().ListActivity(ctx, query)
}

// historyRules load, at most once for each call, the records that decide which archived values it may return.
type historyRules struct {
	loadErasures   erasureLoader
	loadDepartures departureLoader
}

func (s *Store) newHistoryRules(ctx context.Context, limit *MemoryLimit) historyRules {
	return historyRules{s.newErasureLoader(ctx, limit), s.newDepartureLoader(ctx, limit)}
}

// openArchivedVersion decrypts every archived value that a caller gets. It returns ErrVersionNotKept
// if the archives lack the value or have one that is not authentic, errMayBeErased if it may be erased data, and errDeparted if it may be another person's.
func (s *Store) openArchivedVersion(
	ctx context.Context, id wire.RecordID, key string, archived history.Entry, limit *MemoryLimit, rules historyRules,
) (Record, error) {
	if !archived.ETag.MatchesValue(archived.Stored) {
		return Record{}, ErrVersionNotKept
	}
	record, err := s.openRecord(ctx, id, key, register.ReadResult{Version: archived.ETag, Value: archived.Stored}, limit)
	if err != nil || record.Deleted {
		return record, err
	}
	erasures, err := rules.loadErasures()
	if err != nil {
		return Record{}, err
	}
	if !erasures.allowsValue(record.Key, archived.ErasureDigests) {
		return Record{}, errMayBeErased
	}
	if err := s.checkDepartures(record, archived, rules.loadDepartures); err != nil {
		return Record{}, err
	}
	if len(erasures.Patients) > 0 && !slices.Contains(archived.ErasureDigests, erasures.digest) {
		// An erasure also covers the charts that its patient has left, which the list does not name.
		if err := checkFollowsDepartures(record, archived, rules.loadDepartures); errors.Is(err, errDeparted) {
			return Record{}, errMayBeErased
		} else if err != nil {
			return Record{}, err
		}
	}
	return record, nil
}

// NewIncompleteHistoryError returns an ErrIncomplete with another text.
func NewIncompleteHistoryError(format string, arguments ...any) error {
	return incompleteHistoryError(fmt.Sprintf(format, arguments...))
}

type incompleteHistoryError string

func (e incompleteHistoryError) Error() string { return string(e) }

func (incompleteHistoryError) Is(target error) bool { return target == ErrIncomplete }

// ReadArchivedVersion returns the record as version left it. version may have been parsed from its text.
func (s *Store) ReadArchivedVersion(ctx context.Context, key string, version wire.Version, limit *MemoryLimit) (Record, error) {
	return s.readArchivedVersion(ctx, s.keyring.GetRecordID(key), key, version, limit)
}

// ReadArchivedVersionByID is ReadArchivedVersion for a caller that does not know the key.
func (s *Store) ReadArchivedVersionByID(ctx context.Context, id wire.RecordID, version wire.Version) (Record, error) {
	return s.readArchivedVersion(ctx, id, "", version, nil)
}

func (s *Store) readArchivedVersion(
	ctx context.Context, id wire.RecordID, key string, version wire.Version, limit *MemoryLimit,
) (Record, error) {
	ctx, cancel := applyHistoryTimeout(ctx)
	defer cancel()
	text := version.String()
	current, err := s.readRecord(ctx, id, key, limit)
	if err := s.checkOpen(current); err != nil {
		return Record{}, err
	}
	if current.Version.String() == text || (err != nil && !errors.Is(err, ErrUndecryptable)) {
		return current, err
	}
	if current.IsErased() {
		return Record{}, ErrVersionNotKept
	}
	query := history.Query{Record: id, Highest: version.ETag(), Limit: 1}
	copy(query.Highest.Digest[8:], wire.MaxETag.Digest[:])
	hasValue := func(page history.Page) bool {
		return len(page.Entries) > 0 && page.Entries[0].ETag.String() == text && page.Entries[0].Stored != nil
	}
	rules := s.newHistoryRules(ctx, limit)
	answer, err := s.queryArchives(ctx, query, func(page history.Page) bool {
		if !hasValue(page) {
			return false
		}
		erasures, err := rules.loadErasures()
		return err != nil || page.ErasureDigest == erasures.digest || (key != "" && erasures.allowsValue(key, nil))
	})
	if err != nil {
		return Record{}, err
	}
	page := answer.Merge()
	isErased := len(page.Entries) > 0 && page.Entries[0].ETag.String() == text && page.Entries[0].IsErased
	switch {
	case hasValue(page):
		return s.openArchivedVersion(ctx, id, key, page.Entries[0], limit, rules)
	case answer.Failure != nil && !isErased:
		return Record{}, fmt.Errorf("%w: only an agent that has not answered may have the value of version %s: %w",
			register.ErrUnavailable, text, answer.Failure)
	}
	return Record{}, ErrVersionNotKept
}
