package fhirimport

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

const modelAdminID = "admin"

// memoryArchive has every version of one cluster of a recoveryModel, also the lost ones. It is that cluster's forensics.RevertStore.
type memoryArchive struct {
	model     *recoveryModel
	startedAt time.Time
	author    records.Author                       // of the next write
	versions  map[wire.RecordID][]*archivedVersion // by time
}

type archivedVersion struct {
	history.Entry
	record records.Record
	base   wire.Version
	author records.Author
}

func newMemoryArchive(model *recoveryModel) *memoryArchive {
	a := &memoryArchive{
		model: model, startedAt: time.Now(), author: records.Author{Client: modelAdminID}, versions: map[wire.RecordID][]*archivedVersion{},
	}
	model.Memory.ObserveWrite = a.addVersion
	model.Memory.KeepsMarks = true
	model.thiefIDs = nil
	model.keepForgeries()
	return a
}

func (a *memoryArchive) addVersion(record records.Record, base wire.Version) {
	record.Extension = slices.Concat([]byte{1}, base.Digest[:8], []byte{0}) // the link to base, without authors
	entry := history.Entry{
		ETag: record.Version, Time: time.Now(), SenderIDs: []string{a.author.Client},
		WasStored: true, IsCommitted: true, CommitEpoch: a.model.Store.Map().Epoch,
	}
	id := a.GetRecordID(record.Key)
	a.versions[id] = append(a.versions[id], &archivedVersion{entry, record, base, a.author})
}

// runAs attributes the writes of write to author.
func (a *memoryArchive) runAs(author records.Author, write func()) {
	previous := a.author
	a.author = author
	write()
	a.author = previous
}

func (a *memoryArchive) eraseChart(chartID int) {
	for _, versions := range a.versions {
		for _, version := range versions {
			isErased := chart.ParsePatientID(version.record.Key) == fmt.Sprint(chartID) && !version.record.Deleted
			version.IsErased = version.IsErased || isErased
		}
	}
}

func (a *memoryArchive) getKey(id wire.RecordID) string {
	if len(a.versions[id]) == 0 {
		return "" // no record has that key
	}
	return a.versions[id][0].record.Key
}

func (a *memoryArchive) findVersion(id wire.RecordID, etag wire.Version) *archivedVersion {
	return a.versions[id][slices.IndexFunc(a.versions[id], func(version *archivedVersion) bool { return version.ETag == etag })]
}

// listVersions returns the highest ETag first.
func (a *memoryArchive) listVersions(id wire.RecordID) []*archivedVersion {
	return slices.SortedFunc(slices.Values(a.versions[id]), func(x, y *archivedVersion) int { return y.ETag.Compare(x.ETag) })
}

func (*memoryArchive) GetClientID() string { return modelAdminID }

// GetRecordID uses no secret, so that a seed determines the order of a revert's writes.
func (*memoryArchive) GetRecordID(key string) (id wire.RecordID) {
	digest := sha256.Sum256([]byte(key))
	copy(id[:], digest[:])
	return id
}

func (a *memoryArchive) ListActivity(_ context.Context, query history.ActivityQuery) (events []history.Event, _ []history.Interval, _ error) {
	for id, versions := range a.versions {
		for _, version := range versions {
			if slices.Contains(query.Subjects, history.Subject{Index: history.WritesByClient, Name: version.author.Client}) {
				events = append(events, history.Event{
					Index: history.WritesByClient, Time: version.Time, ClientID: version.author.Client, Record: id, ETag: version.ETag,
				})
			}
		}
	}
	return events, nil, nil
}

func (a *memoryArchive) FenceRecordByID(ctx context.Context, id wire.RecordID) (wire.Version, error) {
	return a.model.Connection.Records.FenceRecord(ctx, a.getKey(id))
}

func (a *memoryArchive) ReadByID(ctx context.Context, id wire.RecordID) (records.Record, error) {
	return a.model.Memory.Read(ctx, a.getKey(id))
}

func (a *memoryArchive) ReadArchivedVersionByID(_ context.Context, id wire.RecordID, etag wire.Version) (records.Record, error) {
	if version := a.findVersion(id, etag); !version.IsErased {
		return version.record, nil
	}
	return records.Record{}, records.ErrVersionNotKept
}

func (a *memoryArchive) ReadHistoryByID(ctx context.Context, id wire.RecordID, request records.HistoryRequest) (records.History, error) {
	current, err := a.ReadByID(ctx, id)
	if err != nil {
		return records.History{}, err
	}
	if !current.Version.IsZero() {
		current = a.findVersion(id, current.Version).record
	}
	found, err := records.HistoryEvidence{
		Current: current, IsCurrentDecrypted: true, LastPageAt: time.Now().Add(time.Hour),
		OpenVersion: func(entry history.Entry) (records.Record, error) {
			return a.ReadArchivedVersionByID(ctx, id, entry.ETag)
		},
		QueryArchives: func(query history.Query) (history.Answer, error) {
			page := history.Page{Covered: []history.Interval{{From: a.startedAt, To: time.Now()}}, IsCurrent: true}
			for _, version := range a.listVersions(id) {
				if !query.Highest.Less(version.ETag) {
					page.Entries = append(page.Entries, version.Entry)
				}
			}
			return history.Answer{Pages: map[string]history.Page{"agent": page}}, nil
		},
	}.BuildHistory(request)
	for index, entry := range found.Entries {
		if version := a.findVersion(id, entry.Version); !version.IsErased {
			found.Entries[index].Authors = []records.Author{version.author}
		}
	}
	return found, err
}

func (a *memoryArchive) MayPrecedeDeparture(ctx context.Context, record records.Record, commitEpoch uint64) (bool, error) {
	return records.DepartureEvidence{
		ClusterID:     a.model.ClusterID,
		GetGeneration: func(key string) uint64 { return a.model.Store.Map().Recovery.GetGeneration(a.GetRecordID(key)) },
		ReadRecord:    func(key string) (records.Record, error) { return a.model.Memory.Read(ctx, key) },
		ListVersions: func(key string) (list records.ArchivedVersions, _ error) {
			for _, version := range a.listVersions(a.GetRecordID(key)) {
				list.Versions = append(list.Versions, records.ArchivedVersion{Entry: version.Entry, Plaintext: &version.record.Plaintext})
			}
			return list, nil
		},
	}.MayPrecedeDeparture(record, commitEpoch)
}

func (a *memoryArchive) ReplaceWithGuard(
	ctx context.Context, actor string, base wire.Version, plaintext envelope.Plaintext, guard func() error,
) (version wire.Version, err error) {
	plaintext.Extension = nil
	a.runAs(records.Author{Client: modelAdminID, Actor: actor}, func() {
		version, err = a.model.Memory.RestoreValue(ctx, base, records.RestoredValue{Plaintext: plaintext, Guard: guard})
	})
	return version, err
}
