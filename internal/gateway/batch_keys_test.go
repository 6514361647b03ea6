package gateway

import (
	"runtime"
	"strings"
	"testing"
)

func TestExcessKeysAreRefusedWithoutDecoding(t *testing.T) {
	keys := `"keys":[""` + strings.Repeat(`,""`, maxBatchBodyBytes/4) + `]`
	requireRefusalWithoutDecoding(t, "{"+keys+"}", "{"+keys+`,"keys":["a"]}`)
}

func TestInvalidUTF8IsRefusedWithoutDecoding(t *testing.T) {
	text := strings.Repeat("\xff", maxBatchBodyBytes-100)
	requireRefusalWithoutDecoding(t, `{"keys":["`+text+`"]}`, `{"`+text+`":0}`)
}

func requireRefusalWithoutDecoding(t *testing.T, texts ...string) {
	t.Helper()
	for _, text := range texts {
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
