package fhirimport

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/commandlock"
	"pickett.example/maskstore/internal/clinical/forensics"
	"pickett.example/maskstore/internal/records"
)

// This file has the steps of recoveryModel for a stolen certificate. Each write of a thief leaves a chart that checkCharts
// accepts, and no revert may change that. T is a thief's patient.

// thefts is the state of those steps. Its arrays are indexed by chart ID.
type thefts struct {
	thiefIDs    []string // whose writes no revert has followed
	isReverting bool
	// isForged says that a thief has removed or replaced the chart's person. Other commands take that for a client's write,
	// and so may combine it with the earlier records. isSpoiled says that one has done so.
	isForged, isSpoiled [3]bool
	staysForged         [3]bool // a backup or a conflict has kept the forgery
}

func (m *recoveryModel) reportChart(chartID int, violation string) {
	// A revert returns what an earlier thief has written.
	isByOtherThief := func(version *archivedVersion) bool { return slices.Contains(m.thiefIDs, version.author.Client) }
	if m.isForged[chartID] && (!m.isReverting || slices.ContainsFunc(m.archive.versions[m.archive.GetRecordID(formatKey(chartID))], isByOtherThief)) {
		m.isSpoiled[chartID] = true
		m.counts["spoiled"]++
		return
	}
	m.violation = fmt.Sprintf("chart %d has %s", chartID, violation)
}

// keepForgeries notes that no revert can remove all copies of the present forgeries.
func (m *recoveryModel) keepForgeries() { m.staysForged = m.isForged }

// writeAsThief changes one chart with a new certificate, or with the last one.
func (m *recoveryModel) writeAsThief() {
	if len(m.thiefIDs) == 0 || m.random.IntN(3) == 0 {
		m.thiefIDs = append(m.thiefIDs, fmt.Sprint("thief-", m.random.Uint32()))
	}
	chartID, isBlind, choice := m.random.IntN(3), m.random.IntN(3) == 0, m.random.IntN(6)
	listKey, patientKey := formatKey(chartID), formatListKey(chartID, patientType)
	writeValue := func(key string, change func([]byte) []byte) {
		m.archive.runAs(records.Author{Client: m.thiefIDs[len(m.thiefIDs)-1]}, func() { m.Memory.EditValue(key, isBlind, change) })
		m.t.Log("thief, blind:", isBlind, key, m.ListCodes(key))
	}
	deleteValue := func([]byte) []byte { return nil }
	m.isForged[chartID] = m.isForged[chartID] || choice >= 2
	switch {
	case choice < 2:
		if key := []string{listKey, patientKey}[choice]; len(m.ListCodes(key)) > 0 {
			writeValue(key, m.addMember)
		}
	case choice == 2:
		writeValue(patientKey, deleteValue)
	case choice == 3:
		writeValue(patientKey, deleteValue)
		writeValue(listKey, deleteValue)
	case choice == 4:
		writeValue(patientKey, deleteValue)
		writeValue(listKey, func([]byte) []byte { return []byte(`{"resourceType":"Bundle"}`) })
	case !m.hasLateWrite(chartID):
		m.hasSouth = true // No operator would confirm that another patient is T.
		writeValue(patientKey, deleteValue)
		writeValue(listKey, func([]byte) []byte { return encodeEntries([]clientEntry{newClientEntry("t", "T0")}, false) })
		writeValue(patientKey, func([]byte) []byte { return formatPatientList(chartID, "T/1930") })
	}
}

// revertThief reverts the last certificate whose writes no revert has followed.
func (m *recoveryModel) revertThief() {
	if len(m.thiefIDs) == 0 {
		return
	}
	thiefID := m.thiefIDs[len(m.thiefIDs)-1]
	m.thiefIDs = m.thiefIDs[:len(m.thiefIDs)-1]
	var report forensics.RevertReport
	m.isReverting = true
	err := m.runUntilFinished("revert "+thiefID, func() error {
		ctx, since := m.t.Context(), m.archive.startedAt.Add(time.Nanosecond)
		lock, err := commandlock.Acquire(ctx, &bulk.StateStore{Cluster: m.Connection}, commandlock.Command{Kind: commandlock.KindRevert})
		if err != nil {
			return err
		}
		report, err = forensics.Revert(ctx, m.archive, forensics.RevertOptions{
			ClientID: thiefID, Since: since, Concurrency: 1, CheckWrite: lock.CheckWrite,
			Ledgers: (&Cluster{Cluster: lock.NewCluster()}).NewRevertGuard(bulk.Options{Concurrency: 1}, since),
		})
		return lock.Finish(ctx, err)
	})
	requireNoError(m.t, err)
	m.isReverting = false
	if report.CountConflicts() > 0 {
		m.keepForgeries()
	} else if len(m.thiefIDs) == 0 {
		m.isForged = m.staysForged
	}
	for _, reverted := range report.Records {
		m.t.Log(reverted.Key, reverted.Outcome, reverted.Detail, m.ListCodes(reverted.Key))
		m.counts[string(reverted.Outcome)]++
		if reverted.Outcome == forensics.OutcomeRestored || reverted.Outcome == forensics.OutcomeDeleted {
			m.checkRevertedValue(reverted, thiefID)
		}
	}
}

// checkRevertedValue expects the value from before the first write of thiefID that no recovery has lost.
func (m *recoveryModel) checkRevertedValue(reverted forensics.RevertedRecord, thiefID string) {
	var expected []byte
	isBase := false // of a version of the thief
	for etag := m.Memory.Records[reverted.Key].Version; !etag.IsZero(); {
		version := m.archive.findVersion(reverted.Record, etag)
		if isBase {
			expected = version.record.Value
		}
		if isBase = version.author.Client == thiefID; isBase {
			expected = nil
		}
		etag = version.base
	}
	if actual := m.Memory.Records[reverted.Key].Value; !bytes.Equal(actual, expected) {
		m.t.Errorf("the revert has left %s with %s, expected %s", reverted.Key, actual, expected)
	}
}
