package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/chart"
	"pickett.example/maskstore/internal/clinical/commandlock"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
	"pickett.example/maskstore/internal/util/clock"
)

// This file divides one restore among several hosts. Each writes the records of its part, and then a receipt.
// Only part 1 signs maps. It begins the suspension, and ends it once every part has a receipt.

const (
	// MaxPartCount is the highest Part.Count.
	MaxPartCount = 256
	// receiptsKey is that of the record with the receipts. No restore copies it.
	receiptsKey    = bulk.StatePrefix + "restore-receipts"
	receiptsFormat = 1
	pollInterval   = 250 * time.Millisecond
)

var errOtherRestore = errors.New("another restore or a recovery has begun meanwhile; " +
	"run all parts again, with the same backup, number of parts and --overwrite")

var errNoSuspension = errors.New("the cluster has records and no suspended partition, so no record was written; " +
	"--part needs an empty cluster, or one that awaits a restore after recover")

// Part selects one of Count disjoint sets of a backup's records. Number starts at 1. The zero Part has all records.
type Part struct{ Number, Count int }

// UnmarshalText parses the form NUMBER/COUNT.
func (p *Part) UnmarshalText(text []byte) error {
	numberText, countText, _ := strings.Cut(string(text), "/")
	number, numberErr := strconv.Atoi(numberText)
	count, countErr := strconv.Atoi(countText)
	if cmp.Or(numberErr, countErr) != nil || number < 1 || number > count || count > MaxPartCount {
		return fmt.Errorf("expected NUMBER/COUNT, such as 2/4, with 1 <= NUMBER <= COUNT <= %d", MaxPartCount)
	}
	*p = Part{Number: number, Count: count}
	return nil
}

// finishesRestore reports whether the command of p does the steps that precede or follow all records.
func (p Part) finishesRestore() bool { return p.Number <= 1 }

// hasKey keeps each chart in one part, which orders its records.
func (p Part) hasKey(key string) bool {
	return p.Count == 0 || xxh3.HashString(cmp.Or(chart.ParsePatientID(key), key))%uint64(p.Count) == uint64(p.Number-1)
}

// receipts is the stored value of receiptsKey.
type receipts struct {
	Restore  restoreID       `json:"restore"`
	Finished map[int]receipt `json:"finished"` // by Part.Number
}

// restoreID is equal for all parts of one restore. A receipt counts only for its restoreID.
type restoreID struct {
	Format         int    `json:"format"`
	ClusterID      string `json:"clusterId"`
	RecoveredEpoch uint64 `json:"recoveredEpoch"`
	ResumedEpoch   uint64 `json:"resumedEpoch"`
	Backup         string `json:"backup"`
	PartCount      int    `json:"partCount"`
	Overwrites     bool   `json:"overwrites"`
}

type receipt struct {
	Counts         bulk.Counts `json:"counts"`
	HasSkippedList bool        `json:"hasSkippedList"` // see bulk.LedgerGuard
}

// decodeReceipts takes a damaged value for one without receipts.
func decodeReceipts(record records.Record) (stored receipts) {
	if json.Unmarshal(record.Value, &stored) != nil || stored.Finished == nil {
		return receipts{}
	}
	return stored
}

func (s *stateRestorer) readReceipts(ctx context.Context) (records.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, s.options.GetTimeout())
	defer cancel()
	return s.restorer.ReadIfDecryptable(ctx, receiptsKey)
}

// updateReceipts writes the receipts after change, unless that returns an error.
func (s *stateRestorer) updateReceipts(ctx context.Context, change func(*receipts) error) error {
	return s.store.UpdateRecord(ctx, receiptsKey, func(current records.Record) (next envelope.Plaintext, err error) {
		stored := decodeReceipts(current)
		if err = change(&stored); err == nil {
			next.Value, err = json.Marshal(stored)
		}
		return next, err
	})
}

// discardReceipts precedes an undivided restore, which may replace what the parts of another have written.
func (s *stateRestorer) discardReceipts(ctx context.Context) error {
	current, err := s.readReceipts(ctx)
	if err != nil || s.options.IsDryRun || decodeReceipts(current).Finished == nil {
		return err
	}
	return s.updateReceipts(ctx, func(stored *receipts) error {
		*stored = receipts{}
		return nil
	})
}

// beginPart reports whether the part already has its receipt.
func (s *stateRestorer) beginPart(ctx context.Context) (isFinished bool, err error) {
	if s.options.Part.Count == 0 {
		return false, s.discardReceipts(ctx)
	}
	if s.options.Part.finishesRestore() {
		// Only this part has the administrator's list. The receipts then tell the others that they may read it.
		if err := s.prepareErasures(ctx); err != nil {
			return false, err
		}
	}
	err = s.updateReceipts(ctx, func(stored *receipts) error {
		if _, hasReceipt := stored.Finished[s.options.Part.Number]; stored.Restore == s.restoreID {
			isFinished = hasReceipt
			return bulk.ErrUnchanged
		}
		*stored = receipts{Restore: s.restoreID, Finished: map[int]receipt{}}
		return nil
	})
	return isFinished, err
}

// waitForSuspension sets s.restoreID once part 1 or a recovery has suspended partitions. Every other part also waits
// until part 1 has begun to restore this backup into them. If all parts have finished and the suspension
// has ended, it returns what the part has reported.
func (s *stateRestorer) waitForSuspension(ctx context.Context) (finished *receipt, err error) {
	if role := s.store.Identity.Role; role != pki.RoleAdmin {
		return nil, fmt.Errorf("the certificate has the role %s, but a part of a restore needs the role admin", role)
	}
	for isFirstAttempt := true; ; isFirstAttempt = false {
		current, err := s.readReceipts(ctx) // A read updates the map.
		if err != nil {
			return nil, err
		}
		clusterMap, stored := s.store.Store.Map(), decodeReceipts(current)
		s.restoreID = restoreID{
			Format: receiptsFormat, ClusterID: clusterMap.ClusterID,
			RecoveredEpoch: clusterMap.Recovery.RecoveredEpoch, ResumedEpoch: clusterMap.Recovery.ResumedEpoch,
			Backup: s.source.formatID(), PartCount: s.options.Part.Count, Overwrites: s.options.Overwrite,
		}
		begun := stored.Restore
		begun.ResumedEpoch = s.restoreID.ResumedEpoch // The end of the suspension has changed it.
		switch {
		case clusterMap.Recovery.CountSuspendedPartitions() > 0:
			if isReady, err := s.hasFirstPartBegun(ctx, stored); isReady || err != nil {
				return nil, err
			}
		case begun == s.restoreID:
			return stored.getFinalReceipt(s.options.Part)
		case s.options.Part.finishesRestore():
			return nil, errNoSuspension
		}
		if isFirstAttempt {
			s.printNotice("waiting for part 1 to suspend the cluster")
		}
		if !clock.Sleep(ctx, pollInterval) {
			return nil, context.Cause(ctx)
		}
	}
}

// hasFirstPartBegun is always true for part 1. A part with a receipt writes nothing, so it needs no holder of the lock.
func (s *stateRestorer) hasFirstPartBegun(ctx context.Context, stored receipts) (bool, error) {
	_, hasReceipt := stored.Finished[s.options.Part.Number]
	if s.options.Part.finishesRestore() || (hasReceipt && stored.Restore == s.restoreID) {
		return true, nil
	}
	begun := stored.Restore
	begun.PartCount = s.restoreID.PartCount
	begun.Overwrites = s.restoreID.Overwrites
	if begun != s.restoreID {
		return false, nil
	}
	_, isHeld, err := commandlock.JoinCommand(ctx, s.store, s.describeCommand())
	return isHeld, err
}

// getFinalReceipt returns what part has reported of a restore whose suspension has ended.
func (r receipts) getFinalReceipt(part Part) (*receipt, error) {
	sum, missingNumbers := r.sumReceipts()
	switch {
	case len(missingNumbers) > 0:
		return nil, errNoSuspension
	case part.finishesRestore():
		return &sum, nil
	}
	return new(r.Finished[part.Number]), nil
}

// finishPart stores own, unless the part has a receipt. For part 1, it then waits for the other parts.
// It returns the sum of the receipts that the command reports.
func (s *stateRestorer) finishPart(ctx context.Context, own receipt) (receipt, error) {
	part := s.options.Part
	if part.Count == 0 {
		return own, nil
	}
	err := s.updateReceipts(ctx, func(stored *receipts) error {
		if stored.Restore != s.restoreID {
			return errOtherRestore
		}
		if earlier, hasReceipt := stored.Finished[part.Number]; hasReceipt {
			own = earlier
			return bulk.ErrUnchanged
		}
		stored.Finished[part.Number] = own
		return nil
	})
	if err != nil || !part.finishesRestore() {
		return own, err
	}
	return s.waitForParts(ctx)
}

// waitForParts returns the sum of all parts' receipts.
func (s *stateRestorer) waitForParts(ctx context.Context) (receipt, error) {
	for reportedCount := 0; ; {
		current, err := s.readReceipts(ctx)
		if err != nil {
			return receipt{}, err
		}
		stored := decodeReceipts(current)
		if stored.Restore != s.restoreID {
			return receipt{}, errOtherRestore
		}
		sum, missingNumbers := stored.sumReceipts()
		if len(missingNumbers) == 0 {
			return sum, nil
		}
		if len(missingNumbers) != reportedCount {
			reportedCount = len(missingNumbers)
			s.printNotice("waiting for the parts " + strings.Join(missingNumbers, ", "))
		}
		if !clock.Sleep(ctx, pollInterval) {
			return sum, context.Cause(ctx)
		}
	}
}

func (r receipts) sumReceipts() (sum receipt, missingNumbers []string) {
	for number := 1; number <= r.Restore.PartCount; number++ {
		next, isFinished := r.Finished[number]
		if !isFinished {
			missingNumbers = append(missingNumbers, strconv.Itoa(number))
		}
		sum.Counts.AddCounts(next.Counts)
		sum.HasSkippedList = sum.HasSkippedList || next.HasSkippedList
	}
	return sum, missingNumbers
}

func (s *stateRestorer) printNotice(text string) {
	if s.options.Progress != nil {
		fmt.Fprintln(s.options.Progress, text)
	}
}
