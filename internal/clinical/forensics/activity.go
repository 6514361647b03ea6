// Package forensics lists who has read and changed records, and reverts a client's changes (docs/investigations.md).
package forensics

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

const concurrency = 64

// Action is what a client has done to a record.
type Action string

const (
	// ActionRead includes the first step of an edit, and a request for the history.
	ActionRead Action = "read"
	// ActionUnconfirmedRead is a read that too few servers have reported while others were out of reach. Liars may have invented it.
	ActionUnconfirmedRead Action = "unconfirmed read"
	// ActionWrite is a version that the client has sent as its own.
	ActionWrite Action = "write"
	// ActionUnverifiedWrite is a version without a verified sender. Any client may have sent it.
	ActionUnverifiedWrite Action = "unverified write"
	// ActionAnnouncement is a change that the client has offered to the record's other writers, who may have applied it.
	ActionAnnouncement Action = "announcement"
)

// Row is one action.
type Row struct {
	Time   time.Time     `json:"time"`
	Action Action        `json:"action"`
	Client string        `json:"client,omitempty"`
	Record wire.RecordID `json:"record"`
	// Key is empty if the record was never written, or does not decrypt.
	Key     string `json:"key,omitempty"`
	Version string `json:"version,omitempty"`
}

// Report lists actions by time.
type Report struct {
	Rows []Row `json:"rows"`
	// Gaps are the periods in which actions may be missing.
	Gaps []history.Interval `json:"gaps,omitempty"`
}

func listChartKeysByID(store *records.Store, patientID string) (map[wire.RecordID]string, error) {
	keys, err := chart.ListKeys(patientID)
	keysByID := map[wire.RecordID]string{}
	for _, key := range keys {
		keysByID[store.GetRecordID(key)] = key
	}
	return keysByID, err
}

func listReadSubjects(keysByID map[wire.RecordID]string) (subjects []history.Subject) {
	for id := range keysByID {
		subjects = append(subjects, history.Subject{Index: history.ReadsOfRecord, Name: id.String()})
	}
	return subjects
}

// ListReadsOfChart lists the reads of a chart's lists, even of those that do not exist.
func ListReadsOfChart(ctx context.Context, store *records.Store, patientID string, since time.Time) (Report, error) {
	keysByID, err := listChartKeysByID(store, patientID)
	if err != nil {
		return Report{}, err
	}
	report, err := listRows(ctx, store, since, listReadSubjects(keysByID)...)
	report.setKeys(keysByID)
	return report, err
}

// ListReadsOfPrefix is ListReadsOfChart with all other keys under the chart's prefix.
// It downloads a value of every record that was read since then.
func ListReadsOfPrefix(ctx context.Context, store *records.Store, cluster *bulk.Cluster, patientID string, since time.Time) (Report, error) {
	keysByID, err := listChartKeysByID(store, patientID)
	if err != nil {
		return Report{}, err
	}
	search := &chartSearch{store: store, patientID: patientID, keysByID: keysByID, isIdentified: map[wire.RecordID]bool{}}
	archives, err := search.searchArchives(ctx, since)
	if err != nil {
		return Report{}, records.WrapArchiveError(err)
	}
	isComplete, err := search.searchServers(ctx, cluster)
	if err != nil {
		return Report{}, err
	}
	// The last subject has no events, and adds the gaps of all partitions.
	subjects := append(listReadSubjects(search.keysByID), history.Subject{Index: history.ReadsByClient})
	report, err := listRows(ctx, archives, since, subjects...)
	report.setKeys(search.keysByID)
	if !isComplete { // A record with an unknown key may belong to the chart.
		report.Gaps = []history.Interval{{From: since.UTC(), To: time.Now().UTC()}}
	}
	return report, err
}

// ListReadsByClient lists the reads with the certificates of one ID.
func ListReadsByClient(ctx context.Context, store *records.Store, clientID string, since time.Time) (Report, error) {
	report, err := listRows(ctx, store, since, history.Subject{Index: history.ReadsByClient, Name: clientID})
	if err != nil {
		return Report{}, err
	}
	return report, report.readKeys(ctx, store)
}

// ListChanges lists the versions and announcements of one ID, and all versions that any client may have sent.
func ListChanges(ctx context.Context, store *records.Store, clientID string, since time.Time) (Report, error) {
	report, err := listChangeRows(ctx, store, clientID, since)
	if err != nil {
		return Report{}, err
	}
	return report, report.readKeys(ctx, store)
}

// activityLister is a history.Client or a RevertStore.
type activityLister interface {
	ListActivity(ctx context.Context, query history.ActivityQuery) ([]history.Event, []history.Interval, error)
}

func listChangeRows(ctx context.Context, archives activityLister, clientID string, since time.Time) (Report, error) {
	return listRows(ctx, archives, since,
		history.Subject{Index: history.WritesByClient, Name: clientID},
		history.Subject{Index: history.WritesByClient},
		history.Subject{Index: history.AnnouncementsByClient, Name: clientID})
}

func listRows(ctx context.Context, archives activityLister, since time.Time, subjects ...history.Subject) (Report, error) {
	events, gaps, err := archives.ListActivity(ctx, history.ActivityQuery{Subjects: subjects, Since: since})
	report := Report{Rows: []Row{}, Gaps: gaps}
	for _, event := range events {
		row := Row{Time: event.Time, Action: ActionRead, Client: event.ClientID, Record: event.Record}
		if event.IsUnconfirmed {
			row.Action = ActionUnconfirmedRead
		}
		switch event.Index {
		case history.AnnouncementsByClient, history.AnnouncementsOfAllClients:
			row.Action = ActionAnnouncement
		case history.WritesByClient:
			row.Action = ActionWrite
			if event.ClientID == "" {
				row.Action = ActionUnverifiedWrite
			}
			row.Version = event.ETag.String()
		}
		report.Rows = append(report.Rows, row)
	}
	return report, records.WrapArchiveError(err)
}

func (r *Report) listRecords() (ids []wire.RecordID) {
	for _, row := range r.Rows {
		ids = append(ids, row.Record)
	}
	slices.SortFunc(ids, wire.RecordID.Compare)
	return slices.Compact(ids)
}

// readKeys decrypts each record, because only its envelope has its key.
func (r *Report) readKeys(ctx context.Context, store *records.Store) error {
	var mutex sync.Mutex
	keysByID := map[wire.RecordID]string{}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(concurrency)
	for _, id := range r.listRecords() {
		reads.Go(func() error {
			record, err := store.ReadByID(ctx, id)
			if errors.Is(err, records.ErrUndecryptable) || isUnreadable(ctx, err) {
				return nil // Its rows show the record's ID.
			}
			mutex.Lock()
			defer mutex.Unlock()
			if store.GetRecordID(record.Key) == id { // A breached client can put any key into an envelope.
				keysByID[id] = record.Key
			}
			return err
		})
	}
	err := reads.Wait()
	r.setKeys(keysByID)
	return err
}

// isUnreadable reports whether err means that no vote decides one record. A breached client can cause that.
func isUnreadable(ctx context.Context, err error) bool {
	return errors.Is(err, register.ErrUnavailable) && ctx.Err() == nil
}

func (r *Report) setKeys(keysByID map[wire.RecordID]string) {
	for index := range r.Rows {
		r.Rows[index].Key = keysByID[r.Rows[index].Record]
	}
}
