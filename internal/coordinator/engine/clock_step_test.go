package engine

import (
	"context"
	"errors"
	"testing"
	"time"
)

// s3core-3: the engine's clock includes each forward step of the wall clock, and the caller's deadline does not.
func TestForwardStepEndsNoOperationBeforeItsCallersDeadline(t *testing.T) {
	for remainingTime, expected := range map[time.Duration]error{time.Hour: nil, -time.Second: context.DeadlineExceeded} {
		f := newFixture(t, Limits{})
		f.alterAllLinks(dropEveryReply)
		read := f.startOperation(&testOperation{Operation: Operation{CallerDeadline: time.Now().Add(remainingTime)}}, time.Second)
		f.runFor(2 * time.Second)
		f.alterAllLinks(nil)
		if err := f.waitFor(read); !errors.Is(err, expected) {
			t.Errorf("with %v left, the error is %v, expected %v", remainingTime, err, expected)
		}
	}
}
