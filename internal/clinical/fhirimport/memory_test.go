package fhirimport

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/clinical/fhirimport/plan"
)

func addLastUpdated(resource string, day int) string {
	return fmt.Sprintf(`{"meta":{"lastUpdated":%q},%s`, getDay(day).Format(time.RFC3339), resource[1:])
}

// testImport has the arguments of one import.
type testImport struct {
	omitsRequest bool
	ImportOptions
	input plan.Options
}

func (c *testCluster) writeLines(lines ...string) []string {
	path := filepath.Join(c.t.TempDir(), "export.ndjson")
	requireNoError(c.t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
	requireNoError(c.t, os.Chtimes(path, time.Time{}, time.Now())) // a file system's own clock is too coarse to tell exports apart
	return []string{path}
}

func (c *testCluster) newImport(source string, lines ...string) (next testImport) {
	next.input.Source, next.Concurrency = source, 16
	if len(lines) > 0 {
		next.input.Paths = c.writeLines(lines...)
	}
	next.AllowsGap = true
	next.ExportedAt, next.MaxRemovals = time.Now(), new(int64(patientCount))
	return next
}

// newDatedImport returns an import of north whose only date is the meta.lastUpdated of its one resource.
func (c *testCluster) newDatedImport(resource string, day int) testImport {
	return c.newImport("north", addLastUpdated(resource, day)).omitExportTime()
}

func (i testImport) omitExportTime() testImport {
	i.ExportedAt = time.Time{}
	return i
}

func (i testImport) refuseGaps() testImport {
	i.AllowsGap = false
	return i
}

func (i testImport) stateMemberHistory() testImport {
	i.HasMemberHistory = true
	return i
}

func (i testImport) limitRemovals() testImport {
	i.MaxRemovals = nil
	return i
}

func (c *testCluster) addDeletions(next *testImport, ids ...string) {
	for _, id := range ids {
		line := fmt.Sprintf(`{"resourceType":"Bundle","type":"transaction","entry":[{"request":{"method":"DELETE","url":"AllergyIntolerance/%s"}}]}`, id)
		next.input.DeletedPaths = append(next.input.DeletedPaths, c.writeLines(line)...)
	}
}

func (i testImport) markComplete() testImport {
	i.input.IsComplete = true
	return i
}

func (i testImport) sharePatientIDs() testImport {
	i.SharesPatientIDs = true
	return i
}

func (i testImport) resolveConflicts(resolution merge.Resolution, conflicts ...merge.Conflict) testImport {
	i.Resolutions = map[merge.Conflict]merge.Resolution{}
	for _, conflict := range conflicts {
		i.Resolutions[conflict] = resolution
	}
	return i
}

// runImport returns the conflicts sorted by key and resource.
func (c *testCluster) runImport(ctx context.Context, next testImport) (result ImportResult, conflicts []merge.Conflict, err error) {
	next = next.addDefaultRequest()
	source, err := plan.Load(ctx, next.input)
	if err != nil {
		return result, nil, err
	}
	defer source.Close()
	next.OnConflict = func(conflict merge.Conflict) error {
		conflicts = append(conflicts, conflict)
		return nil
	}
	result, err = c.Import(ctx, source, next.ImportOptions)
	sortConflicts(conflicts)
	return result, conflicts, err
}

func sortConflicts(conflicts []merge.Conflict) {
	slices.SortFunc(conflicts, func(a, b merge.Conflict) int { return strings.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
}

func (c *testCluster) checkConflicts(next testImport, expected ...merge.Reason) []merge.Conflict {
	c.t.Helper()
	_, conflicts, err := c.runImport(c.t.Context(), next)
	if err != nil || !slices.EqualFunc(conflicts, expected, func(conflict merge.Conflict, reason merge.Reason) bool { return getCause(conflict) == reason }) {
		c.t.Fatalf("conflicts = %+v, error %v; expected the reasons %q", conflicts, err, expected)
	}
	return conflicts
}

// The results of getCause that are finer than a conflict's reason.
const (
	causeInterruptedImport = merge.Reason(problemInterruptedImport)
	causeInterruptedUndo   = merge.Reason(problemInterruptedUndo)
	causeLegacyLists       = merge.Reason(problemLegacyLists)
	causeRestoredLists     = merge.Reason(problemRestoredLists)
	causeRestoredLedger    = merge.Reason(problemRestoredLedger)
	causeMissingMedication = merge.Reason("missing-medication")
	causeNotBundle         = merge.Reason("not-a-bundle")
	causeTooLarge          = merge.Reason("too-large")
	causeUndecryptable     = merge.Reason("undecryptable")
)

// getCause returns the reason of conflict, or a finer one if its detail names one of several causes.
func getCause(conflict merge.Conflict) merge.Reason {
	causes := map[merge.Conflict]merge.Reason{
		{Reason: merge.ReasonIncompleteResource, Detail: merge.DetailMissingMedication}: causeMissingMedication,
		{Reason: merge.ReasonUnusableRecord, Detail: merge.DetailNotBundle}:             causeNotBundle,
		{Reason: merge.ReasonUnusableRecord, Detail: merge.DetailTooLarge}:              causeTooLarge,
		{Reason: merge.ReasonUnusableRecord, Detail: merge.DetailUndecryptable}:         causeUndecryptable,
	}
	for kind, problem := range problemConflicts {
		causes[merge.Conflict{Reason: problem.Reason, Detail: problem.Detail}] = merge.Reason(kind)
	}
	return cmp.Or(causes[merge.Conflict{Reason: conflict.Reason, Detail: conflict.Detail}], conflict.Reason)
}

// addDefaultRequest makes files without a request an export of a whole server. With AllowsGap and without a period,
// they are its changes since the beginning. So the tests of other rules have lists with coverage.
func (i testImport) addDefaultRequest() testImport {
	if i.Request != nil || i.omitsRequest {
		return i
	}
	i = i.addServerRequest()
	if i.AllowsGap && i.Since.IsZero() && !i.input.IsComplete && len(i.input.Paths)+len(i.input.DeletedPaths) > 0 {
		i.Since = time.Unix(0, 0)
	}
	return i
}

// omitRequest leaves the files as they are, with only the request of the source's earlier exports.
func (i testImport) omitRequest() testImport {
	i.omitsRequest = true
	return i
}
