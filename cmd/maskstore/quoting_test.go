package main

import (
	"strconv"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

// 0.6 access-6
func TestStoredTextCannotControlTheTerminal(t *testing.T) {
	for _, text := range []string{"\x1b[2J\nno open conflicts", "\u009b2J", "a\u0085b", "a\u2028b"} {
		var event strings.Builder
		if err := (&watchFlags{}).printEvent(&event, watchEvent{Value: []byte(text)}); err != nil {
			t.Fatal(err)
		}
		conflict := formatConflict(merge.Conflict{Key: text, Resource: text})
		for _, line := range []string{conflict, strings.TrimSuffix(event.String(), "\n")} {
			if strings.ContainsFunc(line, func(character rune) bool { return !strconv.IsPrint(character) }) {
				t.Errorf("the line is %q, expected only printable characters", line)
			}
		}
	}
}
