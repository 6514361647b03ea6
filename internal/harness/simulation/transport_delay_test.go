package simulation

import (
	"testing"
	"time"

	"pickett.example/maskstore/internal/testutil/slowtest"
)

// runWriters has callerCount callers write one after another for duration, and returns the longest write's seconds.
func (s *loadScript) runWriters(callerCount, valueBytes int, duration time.Duration) (slowestSeconds float64) {
	endsAt := s.now + duration
	var startWrite func()
	startWrite = func() {
		startedAt, write := s.now, s.workstation.newWrite(drawElement(s.random, s.records...), valueBytes)
		write.onDone = func() {
			slowestSeconds = max(slowestSeconds, (s.now - startedAt).Seconds())
			if s.now < endsAt {
				s.schedule(time.Millisecond, startWrite)
			}
		}
		write.start(operationTimeout)
	}
	for range callerCount {
		s.schedule(s.drawUniformDuration(500*time.Millisecond), startWrite)
	}
	s.runFor(duration + operationTimeout)
	return slowestSeconds
}

func TestTransportDoesNotTakeALongerRouteForItsOwnQueue(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, test := range []struct {
		callerCount int
		addedDelay  time.Duration
	}{{6, 150 * time.Millisecond}, {10, 250 * time.Millisecond}, {25, 250 * time.Millisecond}, {25, 600 * time.Millisecond}} {
		runScripts(t, groupTopology, func(s *loadScript) {
			s.addRoundTrip(test.addedDelay)
			s.expectAtMost("the slowest write's duration", s.runWriters(test.callerCount, recordValueBytes, 15*time.Second), 4)
		})
	}
}

// A write with a request ID begins with a Prepare, so a client that only sends such writes has no lookup to time.
func TestTransportMeasuresALongerRouteWithoutLookups(t *testing.T) {
	const callerCount, duration = 10, 15 * time.Second
	layout := groupTopology
	layout.partitionCount = 8 * callerCount // The script has a record for every eighth partition.
	runScripts(t, layout, func(s *loadScript) {
		s.addRoundTrip(250 * time.Millisecond)
		endsAt, slowestSeconds := s.now+duration, 0.0
		var startWrite func(r *record)
		startWrite = func(r *record) {
			startedAt, write := s.now, s.workstation.newCopy(r, s.newRepetition(r, true), nil)
			write.valueBytes = recordValueBytes
			write.progress.onDone = func() {
				slowestSeconds = max(slowestSeconds, (s.now - startedAt).Seconds())
				if s.now < endsAt {
					s.schedule(time.Millisecond, func() { startWrite(r) })
				}
			}
			write.start(operationTimeout)
		}
		for _, r := range s.records {
			s.schedule(s.drawUniformDuration(500*time.Millisecond), func() { startWrite(r) })
		}
		s.runFor(duration + operationTimeout)
		s.expectAtMost("the slowest write's duration", slowestSeconds, 4)
	})
}

// The delay stands for servers or hosts that are near their capacity. This client's requests do not cause it.
func TestTransportFailsNoOperationBehindAVaryingQueue(t *testing.T) {
	runScripts(t, groupTopology, func(s *loadScript) {
		failureCount := s.failureCount
		for range 40 {
			delay := s.drawUniformDuration(400 * time.Millisecond)
			s.addRoundTrip(delay)
			for range 25 {
				write := s.workstation.newWrite(drawElement(s.random, s.records...), 0)
				write.onDone = func() {
					if write.err != nil {
						s.failureCount++
					}
				}
				write.start(operationTimeout)
				s.runFor(20 * time.Millisecond)
			}
			s.addRoundTrip(-delay)
		}
		s.runFor(operationTimeout)
		s.expectAtMost("the count of failed writes", float64(s.failureCount-failureCount), 0)
	})
}
