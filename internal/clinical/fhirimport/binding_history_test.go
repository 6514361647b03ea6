package fhirimport

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/backup"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirimport/identity"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/testutil/slowtest"
)

// TestBindingHistories runs the histories in testdata/bindings, whose README.md has their syntax. It runs each twice:
// with a dry run before every command, which must predict that command exactly, and with every command killed after
// one more write each time, until it finishes.
func TestBindingHistories(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	setups := readHistories(t, "testdata/bindings/setups.txt")
	paths, err := filepath.Glob("testdata/bindings/*.txt")
	requireNoError(t, err)
	for _, path := range paths {
		for name, lines := range readHistories(t, path) {
			for _, killsCommands := range []bool{false, true} {
				t.Run(fmt.Sprint(name, "/kills=", killsCommands), func(t *testing.T) {
					t.Parallel()
					runner := &historyRunner{
						testCluster:   newNamedCluster(t, "first"),
						setups:        setups,
						killsCommands: killsCommands,
						imports:       map[string]testImport{},
					}
					runner.runLines(lines)
				})
			}
		}
	}
}

var alternativesPattern = regexp.MustCompile(`\{[^{}]*\}`)

// readHistories returns the lines of each history of a file by name, once for each choice among its alternatives.
func readHistories(t *testing.T, path string) map[string][]string {
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	histories := map[string][]string{}
	var addHistory func(name, text string)
	addHistory = func(name, text string) {
		group := alternativesPattern.FindString(text)
		if group == "" {
			histories[name] = strings.Split(strings.TrimSpace(text), "\n")
			return
		}
		for choice := range strings.SplitSeq(strings.Trim(group, "{}"), "|") {
			addHistory(name+"/"+choice, strings.ReplaceAll(text, group, choice))
		}
	}
	for _, block := range strings.Split("\n"+string(content), "\n# ")[1:] {
		name, text, _ := strings.Cut(block, "\n")
		addHistory(name, text)
	}
	return histories
}

type historyRunner struct {
	*testCluster
	setups         map[string][]string
	killsCommands  bool
	imports        map[string]testImport // by run ID
	exclusiveCodes [][]string            // pairs of codes that no chart may have together
	savedConflicts []merge.Conflict
	savedBackup    *backup.Backup
	savedValue     []byte // of the Patient record of chart 0
	// mayFinishUnbinding means that an unbinding may have been killed and not repeated.
	mayFinishUnbinding bool
}

func (r *historyRunner) runLines(lines []string) {
	listTypes := map[string]string{"allergies": allergyType, "patients": patientType, "requests": requestType}
	for _, line := range lines {
		r.t.Log(line)
		command, expected, _ := strings.Cut(line, "->")
		words := strings.Fields(command)
		switch verb, argument := words[0], strings.Join(words[1:], " "); verb {
		case "use":
			r.runLines(r.setups[argument])
		case "allergies", "patients", "requests":
			for chart, codes := range strings.Split(argument, ";") {
				r.checkCodes(formatListKey(chart, listTypes[verb]), strings.Fields(codes)...)
			}
		case "client":
			r.runClient(words[1], words[2:])
		case "backup":
			r.savedBackup = r.beginBackup().Finish()
		case "restore":
			r.runRestore(argument, strings.TrimPrefix(expected, " refused: "))
		case "upgrade":
			r.savedBackup = openReleasedBackup(r.t, "format-3/records.backup", "format-3/secrets.toml")
			r.testCluster = newUpgradedCluster(r.t, r.savedBackup)
			if argument == "by-restore" {
				r.runRestore("new-cluster", "")
			}
		case "new-cluster":
			r.testCluster = newNamedCluster(r.t, "other")
		case "drop-bindings":
			r.dropBindings()
		case "never":
			r.exclusiveCodes = append(r.exclusiveCodes, words[1:])
		case "save":
			r.savedConflicts = r.listOpenConflicts(argument)
		default:
			r.runCommand(verb, words[1:], strings.TrimSpace(expected))
		}
	}
}

func (r *historyRunner) runRestore(selection, expectedError string) {
	options := backup.RestoreOptions{Overwrite: true}
	switch selection {
	case "new-cluster":
		r.testCluster = newNamedCluster(r.t, "second")
		options.Overwrite = false
	case "other-cluster":
		r.testCluster = newNamedCluster(r.t, "second")
		options.Prefixes = []string{"Patient/"}
	case "all":
	default:
		options.Prefixes = []string{selection}
	}
	options.Concurrency = 1
	checkEmptyLists := r.watchEmptyLists()
	_, err := r.Restore(r.t.Context(), r.savedBackup, options)
	checkEmptyLists()
	if (err == nil) != (expectedError == "") || !strings.Contains(fmt.Sprint(err), expectedError) {
		r.t.Fatalf("error = %v, expected %q", err, expectedError)
	}
	r.dropAbsentShards()
}

func (r *historyRunner) runClient(action string, arguments []string) {
	key := patientKey
	if action == "add-allergy" {
		chartID, err := strconv.Atoi(arguments[0])
		requireNoError(r.t, err)
		r.addEntries(chartID, newClientEntry(arguments[1], arguments[1]))
		return
	}
	if action == "edit-allergy" {
		key = formatKey(0)
	}
	r.Memory.EditValue(key, action == "write-back", func(value []byte) []byte {
		entries := parseEntries(value)
		switch action {
		case "add":
			entry := `{"fullUrl":"urn:uuid:1","resource":` + formatPerson(5, arguments[0]) + `}`
			return encodeEntries(append(entries, parseEntries([]byte(`{"entry":[`+entry+`]}`))...), false)
		case "bare":
			return []byte(formatPerson(5, arguments[0]))
		case "blank":
			return encodeEntries(blankFirstPatient(entries), false)
		case "rename":
			return encodeEntries(renamePatients(arguments[0], birthYears[arguments[0]])(entries), false)
		case "drop-fields":
			return encodeEntries(entries, true)
		case "edit", "edit-allergy":
			return bytes.Replace(value, []byte(`"code"`), []byte(`"language":"en","code"`), 1)
		case "empty":
			return []byte(`{"resourceType":"Bundle"}`)
		case "delete":
			return nil
		case "damage":
			return append([]byte("#"), value...)
		case "repair":
			return value[1:]
		case "read":
			r.savedValue = value
			return value
		case "write-back":
			return r.savedValue
		}
		r.t.Fatalf("unknown action %q", action)
		return nil
	})
}

var birthYears = map[string]string{"A": "1940", "B": "1990", "C": "1950", "Unknown": "1900-01-01"}

// formatPerson returns the Patient for a description in a history.
func formatPerson(id int, description string) string {
	if description == "nameless" {
		return fmt.Sprintf(`{"resourceType":"Patient","id":"%d","code":"nameless"}`, id)
	}
	description, isUpdated := strings.CutSuffix(description, "+")
	name, birthDate, _ := strings.Cut(description, "/")
	return fmt.Sprintf(`{"resourceType":"Patient","id":"%d","code":%q,"name":[{"text":%[2]q,"given":[%[2]q]}],"birthDate":%q,"active":%t}`,
		id, name, cmp.Or(birthDate, birthYears[name]), isUpdated)
}

var resourcePattern = regexp.MustCompile(`^(\d+)(?:=(\S+)|:(\w+)(?:([=>])(\w+))?)$`)

// formatResource returns the line for a word of a history, or "" if the word is no resource.
func formatResource(word string) string {
	if id, code, isMedication := strings.Cut(word, "@"); isMedication {
		return formatMedication(id, code)
	}
	match := resourcePattern.FindStringSubmatch(word)
	if match == nil {
		return ""
	}
	patient, _ := strconv.Atoi(match[1]) // the pattern has only digits
	switch {
	case match[2] != "":
		return formatPerson(patient, match[2])
	case match[4] == ">":
		return formatRequest(match[3], patient, match[5])
	}
	return formatAllergy(match[3], patient, cmp.Or(match[5], match[3]))
}

func (r *historyRunner) parseImport(source string, words []string) testImport {
	var lines []string
	for _, word := range words {
		if line := formatResource(word); line != "" {
			lines = append(lines, line)
		}
	}
	next := r.newImport(source, lines...).sharePatientIDs()
	for _, word := range words {
		switch name, value, _ := strings.Cut(word, "="); name {
		case "files":
			next = r.imports[source+"-"+value]
			next.Resolutions = nil
			next.ReviewedChartIDs = nil
		case "map":
			rows := strings.Fields(strings.NewReplacer(",", " ", ":", ",").Replace(value))
			next = r.addPatientMap(next, rows...)
		case "reviewed":
			next.ReviewedChartIDs = strings.Split(value, ",")
		case "complete":
			next = next.markComplete()
		case "undated":
			next = next.omitExportTime()
		case "delete":
			var bundles []string
			for url := range strings.SplitSeq(value, ",") {
				bundles = append(bundles, `{"resourceType":"Bundle","entry":[{"request":{"method":"DELETE","url":"`+url+`"}}]}`)
			}
			next.input.DeletedPaths = r.writeLines(bundles...)
		case "take":
			next = next.resolveConflicts(merge.TakeSource, r.listOpenConflicts(source)...)
		case "keep":
			next = next.resolveConflicts(merge.KeepStored, r.listOpenConflicts(source)...)
		case "dismiss":
			next = r.dismissUnfinishedRuns(next)
		case "confirm":
			next = next.resolveConflicts(merge.ConfirmIdentity, r.selectConflicts(next, value)...)
		default:
			if formatResource(word) == "" {
				r.t.Fatalf("unknown word %q", word)
			}
		}
	}
	return next
}

func (r *historyRunner) selectConflicts(next testImport, selection string) []merge.Conflict {
	switch selection {
	case "saved":
		return r.savedConflicts
	case "dry-run":
		next.IsDryRun = true
		_, conflicts, err := r.runImport(r.t.Context(), next)
		requireNoError(r.t, err)
		return conflicts
	}
	return slices.DeleteFunc(r.listOpenConflicts(next.input.Source), func(conflict merge.Conflict) bool {
		return selection != "" && conflict.Resource != "Patient/"+selection
	})
}

// historyCommand runs an import, an undo or an unbinding. It uses IsDryRun and OnEntryChange of options.
type historyCommand func(options ImportOptions) (ImportResult, []merge.Conflict, error)

func (r *historyRunner) parseCommand(source string, words []string) historyCommand {
	if words[0] != "undo" && words[0] != "unbind" {
		next := r.parseImport(source, words)
		return func(options ImportOptions) (ImportResult, []merge.Conflict, error) {
			current := next
			current.Concurrency = 1
			current.IsDryRun = options.IsDryRun
			current.OnEntryChange = options.OnEntryChange
			result, conflicts, err := r.runImport(r.t.Context(), current)
			r.imports[result.RunID] = next
			return result, conflicts, err
		}
	}
	return func(options ImportOptions) (result ImportResult, conflicts []merge.Conflict, err error) {
		options.Concurrency = 1
		options.OnConflict = func(conflict merge.Conflict) error {
			conflicts = append(conflicts, conflict)
			return nil
		}
		if chartIDs, isReviewed := strings.CutPrefix(words[len(words)-1], "reviewed="); isReviewed {
			options.ReviewedChartIDs = strings.Split(chartIDs, ",")
		}
		if words[0] == "undo" {
			result, err = r.Undo(r.t.Context(), source+"-"+words[1], "", options)
		} else {
			result, err = r.Unbind(r.t.Context(), source, words[1:], "", options)
		}
		sortConflicts(conflicts)
		return result, conflicts, err
	}
}

func (r *historyRunner) runCommand(source string, words []string, expected string) {
	command := r.parseCommand(source, words)
	before := r.readAllEntries()
	if text, isRefusal := strings.CutPrefix(expected, "refused: "); isRefusal {
		if _, _, err := command(ImportOptions{}); err == nil || !strings.Contains(err.Error(), text) {
			r.t.Fatalf("error = %v, expected one with %q", err, text)
		}
		if after := r.readAllEntries(); !maps.Equal(before, after) {
			r.t.Fatalf("the refused command changed the entries from %v to %v", before, after)
		}
		return
	}
	var conflicts []merge.Conflict
	if r.killsCommands {
		conflicts = r.runWithKills(command)
	} else {
		conflicts = r.runAfterDryRun(command, before)
	}
	if open := r.listOpenConflicts(source); !slices.Equal(conflicts, open) {
		r.t.Fatalf("the command reported %v, expected the open conflicts %v", conflicts, open)
	}
	var labels []string
	for _, conflict := range conflicts {
		labels = append(labels, labelConflict(conflict))
	}
	// A label may have a second form, which the repetition of a killed command reports once the chart has the new person.
	isExpected := func(label, forms string) bool {
		first, second, _ := strings.Cut(forms, "/")
		return label == first || (label == second && r.killsCommands)
	}
	if !slices.EqualFunc(slices.Sorted(slices.Values(labels)), slices.Sorted(strings.FieldsSeq(expected)), isExpected) {
		r.t.Fatalf("the conflicts are %q, expected %q: %v", labels, expected, conflicts)
	}
}

func (r *historyRunner) runWithKills(command historyCommand) []merge.Conflict {
	defer func() { r.Memory.InterceptWrite = nil }()
	for writeCount := 1; ; writeCount++ {
		r.limitWrites(writeCount)
		if _, conflicts, err := command(ImportOptions{}); !errors.Is(err, errKilled) {
			requireNoError(r.t, err)
			return conflicts
		}
		for _, pair := range r.exclusiveCodes {
			for chart := range 2 {
				codes := slices.Concat(r.ListCodes(formatListKey(chart, patientType)), r.ListCodes(formatKey(chart)))
				if slices.Contains(codes, pair[0]) && slices.Contains(codes, pair[1]) {
					r.t.Fatalf("after %d writes chart %d has %q, expected at most one of %q", writeCount, chart, codes, pair)
				}
			}
		}
	}
}

func (r *historyRunner) runAfterDryRun(command historyCommand, before map[string]string) []merge.Conflict {
	runCommand := func(isDryRun bool) (map[string]merge.Action, []merge.Conflict) {
		actions := map[string]merge.Action{}
		_, conflicts, err := command(ImportOptions{IsDryRun: isDryRun, OnEntryChange: func(change merge.EntryChange) error {
			actions[fmt.Sprint(change.Key, " ", change.Resource)] += change.Action
			return nil
		}})
		requireNoError(r.t, err)
		return actions, conflicts
	}
	predictedActions, predictedConflicts := runCommand(true)
	checkEmptyLists := r.watchEmptyLists()
	reportedActions, conflicts := runCommand(false)
	checkEmptyLists()
	actions := compareEntries(before, r.readAllEntries())
	for name, action := range reportedActions {
		// An import that finishes an interrupted unbinding removes an entry, and may add it again.
		if r.mayFinishUnbinding && action == merge.ActionRemove+merge.ActionAdd && actions[name] != merge.ActionRemove && hasEntry(before, name) {
			actions[name] = action
		}
	}
	if !maps.Equal(predictedActions, actions) || !maps.Equal(reportedActions, actions) {
		r.t.Fatalf("the dry run listed %v and the command %v, expected %v", predictedActions, reportedActions, actions)
	}
	if !slices.Equal(predictedConflicts, conflicts) {
		r.t.Fatalf("the dry run reported %v, expected %v", predictedConflicts, conflicts)
	}
	return conflicts
}

// readAllEntries returns each imported resource by the key of its list, its name and its source.
func (c *testCluster) readAllEntries() map[string]string {
	entries := map[string]string{}
	for key, record := range c.Memory.Records {
		if bundle := fhir.ParseBundle(record.Value); bundle != nil && !bulk.IsStateKey(key) {
			for _, entry := range bundle.Entries {
				name := strings.TrimPrefix(entry.GetSourceURL(), fhir.FormatFullURL(entry.GetSourceName(), ""))
				entries[key+" "+name+"\n"+entry.GetSourceName()] = entry.GetDescription().Digest.String()
			}
		}
	}
	return entries
}

// hasEntry reports whether entries, a result of readAllEntries, has the key and the name in keyAndName.
func hasEntry(entries map[string]string, keyAndName string) bool {
	hasName := func(entry string) bool { return strings.HasPrefix(entry, keyAndName+"\n") }
	return slices.ContainsFunc(slices.Collect(maps.Keys(entries)), hasName)
}

// compareEntries returns the differences between two results of readAllEntries, by key and name.
func compareEntries(before, after map[string]string) map[string]merge.Action {
	actions := map[string]merge.Action{}
	for _, entry := range slices.Concat(slices.Collect(maps.Keys(before)), slices.Collect(maps.Keys(after))) {
		switch name, _, _ := strings.Cut(entry, "\n"); {
		case before[entry] == "":
			actions[name] = merge.ActionAdd
		case after[entry] == "":
			actions[name] = merge.ActionRemove
		case before[entry] != after[entry]:
			actions[name] = merge.ActionUpdate
		}
	}
	return actions
}

// labelConflict returns the word for conflict in a history.
func labelConflict(conflict merge.Conflict) string {
	for objection, label := range map[identity.Objection]string{
		identity.Moved: "moved", identity.Unproven: "unproven", identity.OtherPerson: "other-person",
		identity.OtherPatient: "other-patient", identity.ChangedPerson: "changed-person",
		identity.MixedChart: "mixed-chart", identity.Inconsistent: "inconsistent",
	} {
		if getCause(conflict) == merge.ReasonIdentity && strings.HasPrefix(conflict.Detail, objectionDetails[objection]) {
			return label
		}
	}
	if isGap(conflict) {
		return "gap"
	}
	return string(getCause(conflict))
}
