package limits

import (
	"syscall"
	"testing"
)

func TestDataLimitIsTheSoftLimit(t *testing.T) {
	var original syscall.Rlimit
	requireNoError(t, syscall.Getrlimit(syscall.RLIMIT_DATA, &original))
	expected := min(original.Max, 1<<60) - 1
	requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_DATA, &syscall.Rlimit{Cur: expected, Max: original.Max}))
	actual := getDataLimit()
	requireNoError(t, syscall.Setrlimit(syscall.RLIMIT_DATA, &original))
	if actual != expected {
		t.Errorf("getDataLimit returns %d, expected %d", actual, expected)
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
