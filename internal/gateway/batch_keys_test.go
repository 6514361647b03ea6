package gateway

import (
	"runtime"
	"strings"
	"testing"
)

func TestExcessKeysAreRefusedWithoutDecoding(t *testing.T) {
	keys := `"keys":[""` + strings.Repeat(`,""`, maxBatchBodyBytes/4) + `]`
	for _, text := range []string{"{" + keys + "}", "{" + keys + `,"keys":["a"]}`} {
		body := []byte(text)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, refusal := parseBatchKeys(body)
		runtime.ReadMemStats(&after)
		if allocatedBytes := after.TotalAlloc - before.TotalAlloc; refusal == nil || allocatedBytes > 2*maxBatchBodyBytes {
			t.Errorf("parseBatchKeys returned %v and allocated %d bytes, expected a refusal and at most %d", refusal, allocatedBytes, 2*maxBatchBodyBytes)
		}
	}
}
