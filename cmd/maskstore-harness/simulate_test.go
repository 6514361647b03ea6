package main

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"pickett.example/maskstore/internal/harness/simulation"
)

func TestInterruptionEndsACampaignWhoseSeedHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		_, err := waitForSummary(ctx, func(context.Context) simulation.Summary {
			cancel()
			<-t.Context().Done()
			return simulation.Summary{}
		})
		if !errors.Is(err, context.Canceled) {
			t.Errorf("error = %v, expected %v", err, context.Canceled)
		}
	})
}
