package clock

import (
	"testing"
	"time"
)

// machineClocks holds the readings of a machine's three clocks, or their changes.
type machineClocks struct{ monotonic, uptime, wall time.Duration }

func (m *machineClocks) advance(change machineClocks) {
	*m = machineClocks{m.monotonic + change.monotonic, m.uptime + change.uptime, m.wall + change.wall}
}

func (m *machineClocks) newClock() *clock {
	return &clock{
		readTime:   func() (monotonic, wall time.Duration) { return m.monotonic, m.wall },
		readUptime: func() time.Duration { return m.uptime },
	}
}

func TestSuspendsPausesAndSteps(t *testing.T) {
	const hour = time.Hour
	for _, test := range []struct {
		name                        string
		changes                     []machineClocks
		expectedUptime, expectedNow time.Duration
	}{
		{"running", []machineClocks{{hour, hour, hour}}, hour, hour},
		{"suspend", []machineClocks{{uptime: hour, wall: hour}}, hour, hour},
		{"paused virtual machine, or forward step", []machineClocks{{wall: hour}}, 0, hour},
		{"backward step", []machineClocks{{wall: -hour}}, 0, 0},
		{"frozen wall clock", []machineClocks{{monotonic: hour, uptime: hour}}, hour, hour},
		{"suspend with a backward step", []machineClocks{{uptime: hour, wall: -hour}}, hour, hour},
		{"pause after a backward step", []machineClocks{{wall: -2 * hour}, {wall: hour}}, 0, hour},
	} {
		var machine machineClocks
		c := machine.newClock()
		uptime, stepTotal := c.read()
		for _, change := range test.changes {
			machine.advance(change)
			uptime, stepTotal = c.read()
		}
		if uptime != test.expectedUptime || uptime+stepTotal != test.expectedNow {
			t.Errorf("%s: uptime is %v and now is %v, expected %v and %v", test.name, uptime, uptime+stepTotal, test.expectedUptime, test.expectedNow)
		}
	}
}

func TestPreemptionBetweenReadingsIsNotAStep(t *testing.T) {
	var machine machineClocks
	c, readCount := machine.newClock(), 0
	c.readTime = func() (monotonic, wall time.Duration) {
		wall = machine.wall
		if readCount++; readCount%11 == 0 || readCount%11 == 2 {
			machine.advance(machineClocks{time.Second, time.Second, time.Second})
		}
		return machine.monotonic, wall
	}
	for range 100 {
		if _, stepTotal := c.read(); stepTotal != 0 {
			t.Fatalf("stepTotal is %v after %d readings, expected 0", stepTotal, readCount)
		}
	}
}

func TestSystemClocksAreOrdered(t *testing.T) {
	if uptime, now := GetUptime(), Now(); uptime <= 0 || now < uptime {
		t.Errorf("GetUptime is %v and Now is %v, expected 0 < GetUptime <= Now", uptime, now)
	}
}
