package maskstore

import (
	"context"
	"errors"
	"iter"

	"pickett.example/maskstore/internal/coordinator/engine"
	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/util/clock"
)

// Watch yields the result of Get whenever the record's version has changed, including ErrNotFound for a deletion.
// after is the version of a value that the caller has whole, so never that of a patch, which may include other
// clients' edits. If it is zero, the first result is the current state.
//
// Watch reads the version at once and then every 2 s, and transfers the value only after a change. So it
// skips versions that are replaced within that time, but it always yields the latest, and never an earlier one.
//
// Each read that fails within its 10 s yields its error, with a zero Record. If the caller continues,
// Watch yields the current state as soon as a read succeeds again, even if that has not changed.
// The sequence ends silently with ctx. It also ends after yielding ErrInvalidKey, ErrVersionLost, ErrClosed or the error of a closed client.
func (c *Client) Watch(ctx context.Context, key string, after Version) iter.Seq2[Record, error] {
	return func(yield func(Record, error) bool) {
		if err := ValidateKey(key); err != nil {
			yield(Record{}, err)
			return
		}
		w := watch{client: c, key: key, known: after, isCallerCurrent: !after.IsZero()}
		for schedule := records.NewPollSchedule(); ; clock.Sleep(ctx, schedule.ComputeNextDelay()) {
			record, hasResult, err := w.pollRecord(ctx)
			if ctx.Err() != nil {
				return
			}
			isFinal := errors.Is(err, ErrVersionLost) || errors.Is(err, ErrClosed) ||
				(errors.Is(err, ErrUnavailable) && c.records.IsClosed())
			if hasResult && (!yield(record, err) || isFinal) {
				return
			}
		}
	}
}

// watch is the state of one iteration of Watch.
type watch struct {
	client          *Client
	key             string
	known           Version // the highest that the caller has
	isCallerCurrent bool    // the caller's last result is the version known, and not a failure
}

// pollRecord reports whether there is a result for the caller.
func (w *watch) pollRecord(parent context.Context) (record Record, hasResult bool, err error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(parent), engine.DefaultTimeout)
	defer cancel()
	// With the deadline of parent, the client could refuse the last read early, and so report an outage.
	defer context.AfterFunc(parent, cancel)()
	if w.isCallerCurrent {
		version, err := w.client.records.ReadVersion(ctx, w.key, nil)
		if err != nil {
			w.isCallerCurrent = false
			return Record{}, true, err
		}
		if isChanged, err := records.DetectChange(w.known, version); !isChanged {
			return Record{}, err != nil, err
		}
	}
	record, err = w.client.Get(ctx, w.key)
	if w.isCallerCurrent = !record.Version.IsZero(); !w.isCallerCurrent {
		return Record{}, true, err
	}
	if _, err := records.DetectChange(w.known, record.Version); err != nil {
		return Record{}, true, err
	}
	w.known = record.Version
	return record, true, err
}
