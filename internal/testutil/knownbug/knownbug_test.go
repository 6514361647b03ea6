package knownbug

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestFailureWithTheSymptomIsExpected(t *testing.T) {
	t.Run("a name (with) metacharacters+", func(t *testing.T) {
		ExpectFailure(t, "example", `read version \d`, func(t *testing.T) { t.Fatal("read version 1") })
	})
}

func TestOtherOutcomesAreRejected(t *testing.T) {
	for expectedText, test := range map[string]func(*testing.T){
		"the test passes":     func(t *testing.T) { t.Log("stale value") },
		"without the symptom": func(t *testing.T) { t.Fatal("set-up failed") },
	} {
		t.Run(expectedText, func(t *testing.T) {
			if os.Getenv(showVariable) != "" {
				test(t)
				return
			}
			output, runErr := runChildTest(t.Context(), t.Name())
			err := checkFailure(output, runErr, regexp.MustCompile("stale value"))
			if err == nil || !strings.Contains(err.Error(), expectedText) {
				t.Errorf("error = %v, expected %q", err, expectedText)
			}
		})
	}
}
