package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestWriteReplacesAFileThatIsBeingRead(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := Write(path, []byte("old"), 0o600); err != nil {
		t.Fatal(err)
	}
	reader, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(5*inUseRetryInterval, func() { reader.Close() })
	writeError := Write(path, []byte("new"), 0o600)
	if content, err := os.ReadFile(path); string(content) != "new" {
		t.Errorf("content is %q, expected new: %v", content, errors.Join(writeError, err))
	}
}

func TestOnlyAFileInUseIsRetried(t *testing.T) {
	for _, test := range []struct {
		failure         error
		failureDuration time.Duration
		expected        error
	}{
		{windowsSharingViolation, inUseTimeout / 2, nil},
		{windowsSharingViolation, 2 * inUseTimeout, windowsSharingViolation},
		{os.ErrNotExist, inUseRetryInterval, os.ErrNotExist},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			err := retryWhileInUse(func() error {
				if time.Since(startedAt) < test.failureDuration {
					return test.failure
				}
				return nil
			}, func(err error) bool { return errors.Is(err, windowsSharingViolation) })
			if !errors.Is(err, test.expected) {
				t.Errorf("%v for %v gives %v, expected %v", test.failure, test.failureDuration, err, test.expected)
			}
		})
	}
}
