package byzantine

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
)

func TestConcurrentWritesOfTheBehaviorFileSucceed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "behavior")
	var writers sync.WaitGroup
	for _, behavior := range Behaviors {
		writers.Go(func() {
			for range 10 {
				if err := WriteBehaviorFile(path, behavior); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	writers.Wait()
	content, err := os.ReadFile(path)
	if err != nil || !slices.Contains(Behaviors, Behavior(strings.TrimSpace(string(content)))) {
		t.Fatalf("the file contains %q with error %v, expected one behavior", content, err)
	}
}
