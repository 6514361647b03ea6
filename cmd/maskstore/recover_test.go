package main

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/admin/recovery"
	"pickett.example/maskstore/internal/cluster/distribution"
)

func TestFailedListDownloadAdvisesKeepingTheSurvivors(t *testing.T) {
	ids := []string{"s7", "s8"}
	message := explainRecoveryError(recovery.Summary{FailedIDs: ids, BlockingIDs: ids}, distribution.ErrListUnavailable).Error()
	if strings.Contains(message, "give up") || !strings.Contains(message, "keep the data") || !strings.Contains(message, "[s7 s8]") {
		t.Errorf("message is %q, expected advice to keep the data of %v", message, ids)
	}
}
