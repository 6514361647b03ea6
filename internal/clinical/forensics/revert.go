package forensics

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"pickett.example/maskstore/internal/admin/issued"
	"pickett.example/maskstore/internal/admin/provision"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/records/provenance"
)

// RevertStore is the part of *records.Store that Revert uses.
type RevertStore interface {
	activityLister
	GetClientID() string
	GetRecordID(key string) wire.RecordID
	FenceRecordByID(ctx context.Context, id wire.RecordID) (wire.Version, error)
	ReadByID(ctx context.Context, id wire.RecordID) (records.Record, error)
	ReadHistoryByID(ctx context.Context, id wire.RecordID, request records.HistoryRequest) (records.History, error)
	ReadArchivedVersionByID(ctx context.Context, id wire.RecordID, version wire.Version) (records.Record, error)
	MayPrecedeDeparture(ctx context.Context, record records.Record, commitEpoch uint64) (bool, error)
	ReplaceWithGuard(ctx context.Context, actor string, base wire.Version, plaintext envelope.Plaintext, guard func() error) (wire.Version, error)
}

// RevertOptions select the changes to revert.
type RevertOptions struct {
	ClientID string
	Since    time.Time
	IsDryRun bool
	Ledgers  LedgerGuard
	// Concurrency is the most records to plan or write at once. The default is 64.
	Concurrency int
	// CheckWrite is the records.WriteRequest.Guard of each write. A dry run needs none.
	CheckWrite func(context.Context) error
}

// RevertedRecord is the result for one record.
type RevertedRecord struct {
	Record  wire.RecordID `json:"record"`
	Key     string        `json:"key,omitempty"`
	Outcome Outcome       `json:"outcome"`
	// Detail is the restored version, or the reason for a conflict.
	Detail string `json:"detail,omitempty"`
}

// RevertReport has every record that ListChanges lists.
type RevertReport struct {
	Records []RevertedRecord   `json:"records"`
	Gaps    []history.Interval `json:"gaps,omitempty"`
}

// CountConflicts returns the number of records that a person must review.
func (r RevertReport) CountConflicts() (count int) {
	for _, record := range r.Records {
		if record.Outcome == OutcomeConflict {
			count++
		}
	}
	return count
}

// CheckIssued returns an error unless the administrator has a certificate with exactly clientID.
// An empty list for a misspelled ID would suggest that the client has done nothing.
func CheckIssued(admin config.Client, clientID string) error {
	issuer, err := provision.OpenIssuer(admin)
	if err != nil {
		return err
	}
	isIssued, err := issuer.HasIssued(clientID)
	if err == nil && !isIssued {
		return fmt.Errorf(`no issued certificate has the ID %q, so the output says nothing if that is misspelled; see "maskstore cert list --all"`, clientID)
	}
	return err
}

// CheckRevoked returns an error while the client has a usable certificate, with which it could repeat its changes.
func CheckRevoked(admin config.Client, clientID string) error {
	issuer, err := provision.OpenIssuer(admin)
	if err != nil {
		return err
	}
	usable, err := issuer.ListRecipients()
	if slices.ContainsFunc(usable, func(certificate issued.Certificate) bool { return certificate.ID == clientID }) {
		return fmt.Errorf(`%s has a valid certificate; first run "maskstore cert revoke %[1]s"`, clientID)
	}
	return err
}

// Revert restores each record whose latest versions are only the client's. Each write is
// conditional, so it loses no concurrent edit. An interrupted call may be repeated.
func Revert(ctx context.Context, store RevertStore, options RevertOptions) (RevertReport, error) {
	options.Concurrency = cmp.Or(options.Concurrency, concurrency)
	changes, err := listChangeRows(ctx, store, options.ClientID, options.Since)
	if err != nil {
		return RevertReport{}, err
	}
	suspicions := map[wire.RecordID]suspicion{}
	for _, row := range changes.Rows {
		s, isKnown := suspicions[row.Record]
		if !isKnown {
			s = suspicion{clientID: options.ClientID, adminID: store.GetClientID(), since: options.Since, actions: map[string]Action{}}
		}
		if row.Action == ActionAnnouncement {
			s.hasAnnouncement = true
		} else if s.actions[row.Version] != ActionWrite {
			s.actions[row.Version] = row.Action
		}
		suspicions[row.Record] = s
	}
	if err := addOtherAnnouncements(ctx, store, options.Since, suspicions); err != nil {
		return RevertReport{}, err
	}
	ids := changes.listRecords()
	steps := make([]*step, len(ids))
	plans, planCtx := errgroup.WithContext(ctx)
	plans.SetLimit(options.Concurrency)
	for index, id := range ids {
		plans.Go(func() (err error) {
			steps[index], err = planStep(planCtx, store, id, suspicions[id], options.IsDryRun)
			if err == nil && steps[index] != nil {
				err = checkLedgers(planCtx, options.Ledgers, steps[index])
			}
			if err != nil {
				return fmt.Errorf("record %v: %w", id, err)
			}
			return nil
		})
	}
	if err := plans.Wait(); err != nil {
		return RevertReport{}, err
	}
	steps = slices.DeleteFunc(steps, func(planned *step) bool { return planned == nil })
	removals, err := checkCharts(ctx, store, options, steps)
	if err != nil {
		return RevertReport{}, err
	}
	err = executeSteps(ctx, slices.Concat(removals, steps), options.Concurrency, func(ctx context.Context, next *step) error {
		if options.IsDryRun {
			return nil
		}
		return writeStep(ctx, store, next, suspicions[next.Record], options)
	})
	report := RevertReport{Records: make([]RevertedRecord, len(steps)), Gaps: changes.Gaps}
	for index, executed := range steps {
		report.Records[index] = executed.RevertedRecord
	}
	slices.SortStableFunc(report.Records, func(a, b RevertedRecord) int { return cmp.Compare(a.Key, b.Key) })
	return report, err
}

// addOtherAnnouncements sets otherAnnouncedAt in suspicions.
func addOtherAnnouncements(ctx context.Context, store RevertStore, since time.Time, suspicions map[wire.RecordID]suspicion) error {
	subject := history.Subject{Index: history.AnnouncementsOfAllClients}
	announcements, err := listRows(ctx, store, since.Add(-maxAnnouncementWait), subject)
	for _, row := range announcements.Rows { // by time
		if s, isSuspect := suspicions[row.Record]; isSuspect && row.Client != s.clientID {
			s.otherAnnouncedAt = row.Time
			suspicions[row.Record] = s
		}
	}
	return err
}

// readBase first decides the record's unfinished writes, because those could replace a value that the plan keeps.
func readBase(ctx context.Context, store RevertStore, id wire.RecordID, isDryRun bool) (records.Record, error) {
	if !isDryRun {
		if _, err := store.FenceRecordByID(ctx, id); err != nil {
			return records.Record{}, err
		}
	}
	return store.ReadByID(ctx, id)
}

// planStep returns nil if all listed versions of the record precede s.since.
func planStep(ctx context.Context, store RevertStore, id wire.RecordID, s suspicion, isDryRun bool) (*step, error) {
	// The write's condition is a version from before the history, so the plan has seen every version that the write replaces.
	current, err := readBase(ctx, store, id, isDryRun)
	if isUnreadable(ctx, err) {
		unreadable := &step{RevertedRecord: RevertedRecord{Record: id}, isUnreadable: true}
		unreadable.setConflict(fmt.Sprintf("the record cannot be read: %v", err))
		return unreadable, nil
	}
	if err != nil && !errors.Is(err, records.ErrUndecryptable) {
		return nil, err
	}
	found, err := readSuspectHistory(ctx, store, id, s)
	if err != nil {
		return nil, err
	}
	s.removeEarlierVersions(found.Entries)
	if len(s.actions) == 0 && !s.hasAnnouncement {
		return nil, nil
	}
	p := s.planRevert(current.Version, found)
	planned := &step{
		RevertedRecord: RevertedRecord{Record: id, Key: current.Key, Outcome: p.outcome, Detail: p.reason},
		base:           current.Version,
		target:         p.target.Version,
		targetTime:     p.target.Time,
		changedAt:      p.changedAt,
		baseProvenance: provenance.Decode(current.Plaintext),
		hasEntries:     chart.HasEntries(current.Value),
	}
	if p.outcome == OutcomeRestored {
		planned.Detail = p.target.Version.String()
		earlier, err := store.ReadArchivedVersionByID(ctx, id, p.target.Version)
		if err != nil {
			return nil, err
		}
		planned.Key = earlier.Key
		planned.restoresEntries = chart.HasEntries(earlier.Value)
		if err := checkDepartures(ctx, store, planned, earlier, p.target.CommitEpoch); err != nil {
			return nil, err
		}
	}
	if store.GetRecordID(planned.Key) != id {
		planned.Key = ""
		if planned.isWriteDue() {
			planned.setConflict("the record's key is unknown")
		}
	}
	return planned, nil
}

func writeStep(ctx context.Context, store RevertStore, planned *step, s suspicion, options RevertOptions) error {
	if planned.successor != nil {
		removed := envelope.Plaintext{Deleted: true, Provenance: planned.keptProvenance}
		version, err := replaceBase(ctx, store, planned, s.formatRemovalActor(), removed, options)
		planned.successor.base = version
		return err
	}
	restored := envelope.Plaintext{Deleted: true}
	if planned.Outcome == OutcomeRestored {
		earlier, err := store.ReadArchivedVersionByID(ctx, planned.Record, planned.target)
		if err != nil {
			return err
		}
		restored = provenance.ClearBackupTime(earlier.Plaintext)
	}
	restored = provenance.InheritMarks(restored, planned.baseProvenance)
	if err := options.Ledgers.PrepareWrite(ctx, planned.Key, planned.baseProvenance, provenance.Decode(restored)); err != nil {
		return err
	}
	_, err := replaceBase(ctx, store, planned, s.formatRevertActor(planned.Detail), restored, options)
	return err
}

// replaceBase stores plaintext, or makes planned a conflict if its base is no longer the current version.
func replaceBase(
	ctx context.Context, store RevertStore, planned *step, actor string, plaintext envelope.Plaintext, options RevertOptions,
) (wire.Version, error) {
	plaintext.Key = planned.Key
	plaintext.Writer = store.GetClientID()
	version, err := store.ReplaceWithGuard(ctx, actor, planned.base, plaintext, func() error { return options.CheckWrite(ctx) })
	if errors.Is(err, records.ErrConflict) {
		planned.setConflict("another client has written meanwhile")
		return wire.Version{}, nil
	}
	return version, err
}

// readSuspectHistory reads until it has an entry below every listed version.
func readSuspectHistory(ctx context.Context, store RevertStore, id wire.RecordID, s suspicion) (whole records.History, err error) {
	for remainingCount := len(s.actions); ; {
		found, err := store.ReadHistoryByID(ctx, id, records.HistoryRequest{Before: whole.Next})
		if err != nil && !errors.Is(err, records.ErrIncomplete) {
			return whole, err
		}
		whole.Entries = append(whole.Entries, found.Entries...)
		whole.Gaps = append(whole.Gaps, found.Gaps...)
		whole.Since = slices.MaxFunc([]time.Time{whole.Since, found.Since}, time.Time.Compare)
		whole.Next = found.Next
		for _, entry := range found.Entries {
			if s.isListed(entry) {
				remainingCount--
			}
		}
		if whole.Next.IsZero() || (remainingCount <= 0 && !s.isListed(whole.Entries[len(whole.Entries)-1])) {
			return whole, nil
		}
	}
}
