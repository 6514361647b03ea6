package engine

import (
	"context"
	"testing"
	"time"

	"pickett.example/maskstore/internal/protocol/register"
	"pickett.example/maskstore/internal/protocol/wire"
)

// countFailedReads starts a read with readTimeout and a write with DefaultTimeout ten times a second.
func (f *fixture) countFailedReads(readTimeout, duration time.Duration) (failureCount int) {
	for endsAt := f.now + duration; f.now < endsAt; f.runFor(100 * time.Millisecond) {
		f.startWrite(DefaultTimeout)
		if f.waitFor(f.startRead(readTimeout)) != nil {
			failureCount++
		}
	}
	return failureCount
}

// pauseProcess advances the clock without running any timer.
func (f *fixture) pauseProcess(duration time.Duration) {
	f.now += duration
	for _, timer := range f.timers {
		timer.at = max(timer.at, f.now)
	}
}

func TestNoCallIsRefusedAfterAPause(t *testing.T) {
	const readTimeout = 2 * time.Second
	for _, pause := range []time.Duration{8 * time.Second, 100 * time.Second} {
		f := newFixture(t, DefaultLimits)
		f.startWrite(time.Hour)
		f.runFor(20 * time.Millisecond)
		f.alterAllLinks(dropEveryReply)
		read := f.startRead(readTimeout)
		f.runFor(time.Millisecond)
		f.alterAllLinks(nil)
		f.pauseProcess(pause)
		requireErrors(t, f.waitFor(read), context.DeadlineExceeded)
		requireEqual(t, "number of failed reads", f.countFailedReads(readTimeout, 10*time.Second), 0)
	}
}

func TestRefusalsEndOneSecondAfterTheLastExpiry(t *testing.T) {
	const readTimeout = 300 * time.Millisecond
	for _, storeDelay := range []time.Duration{0, 400 * time.Millisecond} {
		f := newFixture(t, DefaultLimits)
		f.alterAllLinks(func(*wire.Request, *wire.Reply) time.Duration { return 400 * time.Millisecond })
		f.countFailedReads(readTimeout, 15*time.Second)
		f.alterAllLinks(func(request *wire.Request, _ *wire.Reply) time.Duration {
			if request.Kind == wire.KindStore {
				return storeDelay
			}
			return 0
		})
		f.countFailedReads(readTimeout, filterDuration)
		requireEqual(t, "number of failed reads", f.countFailedReads(readTimeout, 10*time.Second), 0)
	}
}

// A conditional write that has proposed its value repeats only the steps that fail with ErrOverloaded.
func TestRefusalForLackOfTimeReportsOverload(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	requireErrors(t, f.waitFor(f.startRead(time.Millisecond)), context.DeadlineExceeded)
	requireErrors(t, f.waitFor(f.startRead(time.Millisecond)), context.DeadlineExceeded, register.ErrOverloaded)
}

func TestFilterAdmitsTheSecondRoundOfAWrite(t *testing.T) {
	f := newFixture(t, DefaultLimits)
	f.scheduler.deadlines = deadlineFilter{serviceTime: time.Second, enabledUntil: f.now + time.Second, longestTimeout: DefaultTimeout}
	read, store := f.startRead(100*time.Millisecond), f.startWrite(100*time.Millisecond)
	requireErrors(t, f.waitFor(read), register.ErrOverloaded)
	requireEqual(t, "error of the Store", f.waitFor(store), nil)
}
