package forensics

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

const suspectID = "stolen"

// trueVersion is a version that a client has sent.
type trueVersion struct {
	records.Record
	sentAt    time.Time
	isApplied bool
}

// historyModel is the true history of one record, and the parts of it that two archives have.
type historyModel struct {
	random   *rand.Rand
	key      string
	versions []trueVersion // by time
	applied  []trueVersion
	archives map[string]history.Page
}

func getModelTime(step int) time.Time { return time.Unix(1000+10*int64(step), 0) }

func newHistoryModel(seed uint64) *historyModel {
	m := &historyModel{random: rand.New(rand.NewPCG(seed, 0)), archives: map[string]history.Page{}}
	m.key = []string{"notes/1", "Patient/1/Condition"}[m.random.IntN(2)]
	for step := range 2 + m.random.IntN(7) {
		m.addVersion(step)
	}
	for _, agentID := range []string{"r1", "r2"} {
		m.archives[agentID] = m.newArchive()
	}
	return m
}

func (m *historyModel) getCurrent() trueVersion {
	if len(m.applied) == 0 {
		return trueVersion{}
	}
	return m.applied[len(m.applied)-1]
}

func (m *historyModel) addVersion(step int) {
	base := m.getCurrent().Version
	next := trueVersion{sentAt: getModelTime(step), isApplied: step == 0 || m.random.IntN(4) > 0}
	next.Version = base.NextSlot()
	if m.random.IntN(2) == 0 {
		next.Version = wire.Version{Counter: base.Counter + 1, UnixNano: int64(step + 1)}
		if m.key == "notes/1" && step > 0 { // A paused writer has sealed its value for any earlier proposal, or for none.
			base = m.versions[m.random.IntN(step)].Version
			if m.random.IntN(2) == 0 || !base.Less(next.Version) {
				base = wire.Version{}
			}
		}
	}
	binary.BigEndian.PutUint64(next.Version.Digest[:], m.random.Uint64())
	next.Plaintext = envelope.Plaintext{
		Key: m.key, Writer: []string{"ward", suspectID}[m.random.IntN(2)], Value: fmt.Append(nil, step),
		Extension: slices.Concat([]byte{1}, base.Digest[:8], []byte{0}),
	}
	m.versions = append(m.versions, next)
	if next.isApplied {
		m.applied = append(m.applied, next)
	}
}

// newArchive omits facts and values anywhere, and acknowledged versions only outside its covered periods.
func (m *historyModel) newArchive() (page history.Page) {
	firstStep := m.random.IntN(len(m.versions)) * m.random.IntN(2)
	for step, version := range m.versions {
		isCovered := step >= firstStep && m.random.IntN(8) > 0
		if isCovered {
			from := getModelTime(step).Add(-5 * time.Second)
			page.Covered = append(page.Covered, history.Interval{From: from, To: from.Add(10 * time.Second)})
		}
		page.IsCurrent = isCovered
		if (!isCovered || !version.isApplied) && m.random.IntN(2) == 0 {
			continue
		}
		entry := history.Entry{ETag: version.Version, WasStored: true, SenderIDs: []string{version.Writer}}
		entry.IsCommitted = version.isApplied && m.random.IntN(4) > 0
		if m.random.IntN(6) > 0 {
			entry.Time = version.sentAt
		}
		page.Entries = append(page.Entries, entry)
	}
	page.Covered = history.JoinIntervals(page.Covered)
	slices.SortFunc(page.Entries, func(a, b history.Entry) int { return b.ETag.Compare(a.ETag) })
	return page
}

// queryArchives returns pages of two entries. An archive may fail at any query.
func (m *historyModel) queryArchives(query history.Query) (history.Answer, error) {
	answer := history.Answer{Pages: map[string]history.Page{}}
	failingID := fmt.Sprint("r", m.random.IntN(8))
	for agentID, page := range m.archives {
		page.Entries = slices.DeleteFunc(slices.Clone(page.Entries), func(entry history.Entry) bool { return query.Highest.Less(entry.ETag) })
		page.HasMore = len(page.Entries) > 2
		page.Entries = page.Entries[:min(len(page.Entries), 2)]
		if agentID == failingID {
			answer.Failure = errors.New("no answer")
		} else {
			answer.Pages[agentID] = page
		}
	}
	return answer, nil
}

func (m *historyModel) findVersion(version wire.Version) trueVersion {
	return m.versions[slices.IndexFunc(m.versions, func(other trueVersion) bool { return other.Version == version })]
}

func (m *historyModel) readHistory() (records.History, error) {
	return records.HistoryEvidence{
		Current: m.getCurrent().Record, IsCurrentDecrypted: true, QueryArchives: m.queryArchives, LastPageAt: time.Now().Add(time.Hour),
		OpenVersion: func(entry history.Entry) (records.Record, error) {
			if m.random.IntN(8) == 0 {
				return records.Record{}, records.ErrVersionNotKept
			}
			return m.findVersion(entry.ETag).Record, nil
		},
	}.BuildHistory(records.HistoryRequest{})
}

func (m *historyModel) checkHistory(found records.History) error {
	for _, entry := range found.Entries {
		if entry.Effect == records.EffectApplied && !m.findVersion(entry.Version).isApplied {
			return fmt.Errorf("the failed write %v is listed as applied", entry.Version)
		}
	}
	for _, version := range m.applied {
		isListed := slices.ContainsFunc(found.Entries, func(entry records.HistoryEntry) bool { return entry.Version == version.Version })
		isInGap := slices.ContainsFunc(found.Gaps, func(gap history.Interval) bool {
			return version.sentAt.After(gap.From) && version.sentAt.Before(gap.To)
		})
		if !isListed && !isInGap && version.sentAt.After(found.Since) {
			return fmt.Errorf("the write %v is neither listed nor in a gap", version.Version)
		}
	}
	return nil
}

// planRevert lists the suspect's versions since a random time, and some earlier ones that an archive has confirmed late.
func (m *historyModel) planRevert(found records.History) (planned plan, expected wire.Version) {
	since := getModelTime(m.random.IntN(len(m.versions)))
	s := suspicion{clientID: suspectID, adminID: "admin", since: since, actions: map[string]Action{}}
	for _, version := range m.versions {
		isSuspect := version.Writer == suspectID && !version.sentAt.Before(since)
		if isSuspect || (version.Writer == suspectID && m.random.IntN(4) == 0) {
			s.actions[version.Version.String()] = ActionWrite
		}
		if version.isApplied && !isSuspect {
			expected = version.Version
		}
	}
	s.removeEarlierVersions(found.Entries)
	return s.planRevert(m.getCurrent().Version, found), expected
}

// 0.6 promises-4, promises-7, archive-2, archive-9
func TestMissingEvidenceNeverChangesADefiniteResult(t *testing.T) {
	counts := map[Outcome]int{}
	for seed := range uint64(10_000) {
		m := newHistoryModel(seed)
		found, err := m.readHistory()
		if err == nil || errors.Is(err, records.ErrIncomplete) {
			err = m.checkHistory(found)
		}
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		planned, expected := m.planRevert(found)
		counts[planned.outcome]++
		if planned.outcome != OutcomeConflict && planned.target.Version != expected {
			t.Fatalf("seed %d: the outcome is %q with the target %v, expected %v", seed, planned.outcome, planned.target.Version, expected)
		}
	}
	if counts[OutcomeRestored] < 300 || counts[OutcomeDeleted] < 30 {
		t.Errorf("the outcomes are %v, expected at least 300 restored and 30 deleted records", counts)
	}
}
