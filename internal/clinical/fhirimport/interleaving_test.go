package fhirimport

import (
	"slices"
	"strings"
	"testing"
)

// interleavings use the syntax of testdata/bindings. The command after "kill" stops after each number of writes in
// turn, and another command follows it. A command after "if-empty" runs only if chart 0 has no entry. Any command may
// be refused. A and latex and soy are one person, and B and egg and nut another.
var interleavings = map[string][]string{
	"unbind-then-import": { // 0.6 review-2
		"north map=7:0 7:latex",
		"kill north unbind 7",
		"north map=7:0 7:soy",
		"north map=8:0 8:egg",
	},
	"undo-then-confirmation": { // 0.6 review-3
		"north map=7:0 7=A 7:latex",
		"north unbind 7",
		"kill north undo 2",
		"if-empty south map=8:0 complete 8=B 8:egg confirm=dry-run",
		"north undo 2",
	},
	"swap-then-replay": { // 0.6 review-4
		"north map=7:0,8:1 7=A 7:latex 8=B 8:egg",
		"kill north map=7:1,8:0 complete 7=A 7:latex 8=B 8:egg 8:nut confirm=dry-run",
		"north files=1 map=7:1,8:0",
		"north undo 3",
	},
	"restore-then-swap": { // 0.6 review-1
		"north map=7:0,8:1 7=A 7:latex 8=B 8:egg",
		"backup",
		"north map=7:1,8:0 7:soy 8:nut",
		"north undo 1",
		"restore all",
		"north map=7:1,8:0 complete 7=A 7:soy 8=B 8:nut confirm=dry-run reviewed=0,1",
	},
	"keep-stored-then-swap": { // 0.6 import-mix-1
		"north map=7:0,8:1 7=A 7:latex 8=B 8:egg",
		"kill north map=7:0,8:1 complete 7:latex",
		"north map=7:0,8:1 7:soy",
		"north keep",
		"north map=7:1,8:0 complete 7=A 7:latex 7:soy 8=B 8:egg confirm=dry-run reviewed=0,1",
	},
}

func init() {
	for _, name := range []string{"restore-then-swap", "keep-stored-then-swap"} {
		lines := slices.Clone(interleavings[name])
		last := len(lines) - 1
		interleavings[name+"-in-two-steps"] = slices.Insert(slices.Clone(lines), last, "north unbind 7 8")
		lines[last] = strings.TrimSuffix(lines[last], " reviewed=0,1")
		interleavings[name+"-without-review"] = lines
	}
}

func TestInterleavedCommandsMixNoPersons(t *testing.T) {
	t.Parallel()
	for name, lines := range interleavings {
		t.Run(name, func(t *testing.T) {
			for writeCount, wasKilled := 0, true; wasKilled; writeCount++ {
				wasKilled = runInterleaving(t, lines, writeCount)
			}
		})
	}
}

// runInterleaving checks the charts after every write, and reports whether writeCount has stopped a command.
func runInterleaving(t *testing.T, lines []string, writeCount int) (wasKilled bool) {
	r := &historyRunner{testCluster: newNamedCluster(t, "first"), imports: map[string]testImport{}}
	var mixed []string
	for _, line := range lines {
		line, isKilled := strings.CutPrefix(line, "kill ")
		line, needsEmptyChart := strings.CutPrefix(line, "if-empty ")
		words := strings.Fields(line)
		if needsEmptyChart && len(r.listChartCodes(0)) > 0 {
			continue
		} else if words[0] == "backup" || words[0] == "restore" {
			r.runLines([]string{line})
			continue
		}
		command, remainingCount := r.parseCommand(words[0], words[1:]), writeCount
		r.Memory.InterceptWrite = func(_ string, write func() error) error {
			remainingCount--
			if isKilled && remainingCount < 0 {
				wasKilled = true
				return errKilled
			}
			err := write()
			for chart := range 2 {
				if codes := r.listChartCodes(chart); hasAny(codes, "A", "latex", "soy") && hasAny(codes, "B", "egg", "nut") {
					mixed = codes
				}
			}
			return err
		}
		_, conflicts, err := command(ImportOptions{})
		r.Memory.InterceptWrite = nil
		if mixed != nil {
			t.Errorf("with a limit of %d writes, %q gave one chart %q, expected one person's; its error is %v, with %d conflicts",
				writeCount, line, mixed, err, len(conflicts))
			break
		}
	}
	return wasKilled
}

func (r *historyRunner) listChartCodes(chart int) []string {
	return slices.Concat(r.ListCodes(formatListKey(chart, patientType)), r.ListCodes(formatKey(chart)))
}

func hasAny(codes []string, expected ...string) bool {
	return slices.ContainsFunc(codes, func(code string) bool { return slices.Contains(expected, code) })
}
