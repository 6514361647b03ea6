// Package knownbug marks the test of an open bug, or of a limit of the fault model, as expected to fail.
package knownbug

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// showVariable names the environment variable that makes every expected
// failure an ordinary test, which fails while its bug is open.
const showVariable = "MASKSTORE_SHOW_KNOWN_BUGS"

// childVariable names the environment variable that has the name of a child process's test.
const childVariable = "MASKSTORE_CHILD_TEST"

// ExpectFailure runs test, which asserts the correct behavior, and requires it
// to fail with output that matches the regular expression symptom. bugID is the
// bug's ID in the manual. It must be the last call of its test or subtest.
//
// A testing.T cannot take back a failure, so test runs in a child process.
func ExpectFailure(t *testing.T, bugID, symptom string, test func(t *testing.T)) {
	t.Helper()
	if os.Getenv(showVariable) != "" {
		test(t)
		return
	}
	output, runErr := runChildTest(t.Context(), t.Name())
	if err := checkFailure(output, runErr, regexp.MustCompile(symptom)); err != nil {
		t.Fatalf("known bug %s: %v\n%s", bugID, err, output)
	}
	t.Logf("known bug %s fails as expected", bugID)
}

// RunInChildProcess runs test in a process without other tests, for a measurement of the whole process.
// It must be the only call of its test.
func RunInChildProcess(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	if os.Getenv(childVariable) == t.Name() {
		test(t)
	} else if output, err := runChildTest(t.Context(), t.Name()); err != nil {
		t.Fatalf("the child process has failed: %v\n%s", err, output)
	}
}

func runChildTest(ctx context.Context, testName string) ([]byte, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(testName), "/", "$/^") + "$"
	command := exec.CommandContext(ctx, executable, "-test.run="+pattern, "-test.timeout=5m")
	command.Env = append(os.Environ(), showVariable+"=1", childVariable+"="+testName)
	return command.CombinedOutput()
}

// checkFailure returns an error unless the child process has failed with symptom.
func checkFailure(output []byte, runErr error, symptom *regexp.Regexp) error {
	var exitErr *exec.ExitError
	switch {
	case runErr == nil:
		return errors.New("the test passes; if the bug is fixed, remove ExpectFailure and the manual's entry")
	case !errors.As(runErr, &exitErr):
		return fmt.Errorf("run the test: %w", runErr)
	case !symptom.Match(output):
		return fmt.Errorf("the test fails without the symptom %q", symptom)
	}
	return nil
}
