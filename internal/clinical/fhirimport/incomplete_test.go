package fhirimport

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/clinical/bulk"
	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
	"pickett.example/maskstore/internal/protocol/wire"
	"pickett.example/maskstore/internal/records"
)

const dispenseKey = "Patient/0/MedicationDispense"

func formatDispense(members string) string {
	return `{"resourceType":"MedicationDispense","id":"d"` + members + "}"
}

func formatCompleteDispense(code string) string {
	return formatDispense(fmt.Sprintf(`,"code":%q,"subject":{"reference":"Patient/0"}`, code))
}

var redactedDispense = formatDispense(`,"meta":{"security":[{"code":"REDACTED"}]},"subject":{"reference":"Patient/0"}`)

// checkMark compares whether reads of key fail because its list is incomplete.
func (c *testCluster) checkMark(key string, expected bool) {
	c.t.Helper()
	if record, err := c.Records.Read(c.t.Context(), key); err != nil || record.IsIncomplete() != expected {
		c.t.Fatalf("%s: IsIncomplete = %t, error %v; expected %t", key, record.IsIncomplete(), err, expected)
	}
}

func (c *testCluster) checkDispenses(expected string) {
	c.t.Helper()
	if actual := strings.Join(c.ListCodes(dispenseKey), " "); actual != expected {
		c.t.Fatalf("the dispenses are %q, expected %q", actual, expected)
	}
	c.checkMark(dispenseKey, false)
}

func TestOnlyACompleteResourceReplacesAnEntry(t *testing.T) {
	for name, line := range map[string]string{
		"redacted":          redactedDispense,
		"deletion marker":   formatDispense(`,"meta":{"extension":[{"url":"urn:deleted-state"}]}`),
		"logical reference": formatDispense(`,"code":"changed","subject":{"type":"Patient","identifier":{"value":"0"}}`),
		"only a display":    formatDispense(`,"code":"changed","subject":{"display":"the patient"}`),
	} {
		t.Run(name, func(t *testing.T) {
			c := newMemoryCluster(t)
			c.checkConflicts(c.newImport("north", formatCompleteDispense("first")))
			for range 2 {
				c.checkConflicts(c.newImport("north", line).markComplete().limitRemovals(), merge.ReasonIncompleteResource)
				c.checkCodes(dispenseKey, "first")
				c.checkMark(dispenseKey, true) // the entry may be outdated
			}
			c.checkUndo("north-3", 1)
			c.checkUndo("north-2", 0)

			c.checkConflicts(c.newImport("north", line), merge.ReasonIncompleteResource)
			c.resolveAll(merge.KeepStored)
			c.checkConflicts(c.newImport("north", line))
			c.checkConflicts(c.newImport("north", formatCompleteDispense("second")))
			c.checkDispenses("second")

			c.checkConflicts(c.newImport("north", line), merge.ReasonIncompleteResource)
			taken := c.newImport("north").resolveConflicts(merge.TakeSource, c.listOpenConflicts("north")...)
			c.killBeforeWrite(taken, dispenseKey)
			c.checkConflicts(taken)
			c.checkDispenses("")
		})
	}
}

func TestSubjectOfAnotherTypeNeedsNoLiteralReference(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatDispense(`,"subject":{"type":"Group","identifier":{"value":"0"}}`),
		`{"resourceType":"Appointment","participant":[{"actor":{"display":"nurse"}},{"actor":{"reference":"Patient/0"}}]}`))
}

func TestDeletionMarkerOfAMedicationKeepsTheDrugsName(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatRequest("r", 0, "m"), formatMedication("m", "warfarin")))
	c.checkConflicts(c.newImport("north", `{"resourceType":"Medication","id":"m"}`), merge.ReasonIncompleteResource)
	c.checkRequests(0, "r warfarin")
	c.checkConflicts(c.newImport("north", formatMedication("m", "warfarin")))
}

func TestDeletionOverridesItsMarker(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
	next := c.newImport("north", `{"resourceType":"AllergyIntolerance","id":"a"}`)
	c.addDeletions(&next, "a")
	c.checkConflicts(next)
	c.CheckLists("")
}

func TestListWithoutARedactedResourceIsIncompleteUntilThatIsResolved(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", redactedDispense), merge.ReasonIncompleteResource)
	c.checkMark(dispenseKey, true)
	c.resolveAll(merge.KeepStored)
	c.checkMark(dispenseKey, false)
	c.checkUndo("north-2", 1)
	c.checkMark(dispenseKey, true)
	c.checkConflicts(c.newImport("north", formatCompleteDispense("first")))
	c.checkDispenses("first")
}

func TestIncompleteVersionFollowsItsPatientToAnotherChart(t *testing.T) {
	for _, hasEntry := range []bool{false, true} {
		c := newMemoryCluster(t)
		if hasEntry {
			c.checkConflicts(c.addPatientMap(c.newImport("north", formatCompleteDispense("first")), "0,0"))
		}
		c.checkConflicts(c.addPatientMap(c.newImport("north", redactedDispense), "0,0"), merge.ReasonIncompleteResource)
		moved := c.addPatientMap(c.newImport("north", redactedDispense).markComplete(), "0,1")
		conflicts := c.checkConflicts(moved, merge.ReasonIncompleteResource, merge.ReasonIdentity)
		for range 2 {
			c.checkConflicts(moved.resolveConflicts(merge.ConfirmIdentity, conflicts[1]), merge.ReasonIncompleteResource)
			c.checkDispenses("")
			c.checkMark("Patient/1/MedicationDispense", true)
		}
	}
}

func TestDeletionMarkerOfAnExcludedOrderMarksNoList(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatOrder("a", "stopped")).excludeStoppedOrders())
	c.checkConflicts(c.newImport("north", `{"resourceType":"MedicationRequest","id":"a"}`), merge.ReasonIncompleteResource)
	c.checkMark("Patient/0/MedicationRequest", false)
	c.resolveAll(merge.TakeSource)
}

// newOversizedImport returns an import whose list of patient 0 has lines, and two resources that together exceed a value.
func (c *testCluster) newOversizedImport(lines ...string) testImport {
	large := strings.Repeat("x", wire.MaxValueBytes/2)
	next := c.newImport("north", append(lines, formatAllergy("large-1", 0, large), formatAllergy("large-2", 0, large))...)
	next.input.OmitOversized = true
	return next
}

func TestOversizedListStaysIncompleteUntilItHasEveryResource(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newOversizedImport(formatAllergy("a", 0, "latex")), causeTooLarge)
	c.checkMark(formatKey(0), true)
	c.checkConflicts(c.newImport("north", formatAllergy("b", 1, "egg")), merge.ReasonUnusableRecord)
	c.checkConflicts(c.newImport("north", formatAllergy("c", 0, "soy")), merge.ReasonUnusableRecord)
	c.checkConflicts(c.newImport("south", formatAllergy("a", 0, "milk")).sharePatientIDs())
	c.ReplaceCode("milk", "lactose")
	c.resolveAll(merge.KeepStored)
	c.checkConflicts(c.newImport("north", formatAllergy("b", 1, "fish")))
	c.CheckLists("lactose soy")
	c.checkMark(formatKey(0), true)
	c.checkMark(formatKey(1), false)

	c = restoreIntoNewCluster(t, c.beginBackup())
	c.checkMark(formatKey(0), true)
	fitting := c.newImport("north", formatAllergy("a", 0, "latex"), formatAllergy("c", 0, "soy")).markComplete()
	c.killBeforeWrite(fitting, formatKey(0))
	c.checkMark(formatKey(0), true)
	c.checkConflicts(fitting)
	c.CheckLists("lactose latex soy")
	c.checkMark(formatKey(0), false)
}

func TestListThatAClientHasFilledIsMarkedWithoutAChangeOfItsValue(t *testing.T) {
	c := newMemoryCluster(t)
	c.addEntries(0, newClientEntry("x", strings.Repeat("x", wire.MaxValueBytes-200)))
	expected := c.Memory.Records[formatKey(0)]
	next := c.newImport("north", formatAllergy("a", 0, "latex"))
	c.killBeforeWrite(next, formatKey(0))
	c.checkConflicts(next, causeTooLarge)
	c.checkMark(formatKey(0), true)
	if actual := c.Memory.Records[formatKey(0)]; !bytes.Equal(actual.Value, expected.Value) || actual.Writer != expected.Writer {
		t.Errorf("the marked list has %d bytes by %q, expected %d by %q", len(actual.Value), actual.Writer, len(expected.Value), expected.Writer)
	}
	c.Memory.EditValue(formatKey(0), false, func([]byte) []byte { return nil })
	c.checkConflicts(c.newImport("north"), merge.ReasonOutOfDate)
	c.checkMark(formatKey(0), true)
	c.resolveAll(merge.TakeSource)
	c.CheckLists("latex")
	c.checkMark(formatKey(0), false)
}

func TestImportRestoresTheMarkAfterABlindWrite(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newOversizedImport(), causeTooLarge)
	c.PutText(`{"resourceType":"Bundle"}`)
	c.checkConflicts(c.newImport("north", formatAllergy("b", 1, "egg")), merge.ReasonUnusableRecord)
	c.checkMark(formatKey(0), true)
}

func TestUndoOfAnOversizedImportRemovesTheMark(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "active")))
	c.checkConflicts(c.newOversizedImport(formatAllergy("a", 0, "stopped")), causeTooLarge)
	c.checkMark(formatKey(0), true)
	c.checkUndo("north-2", 0)
	c.CheckLists("active")
	c.checkMark(formatKey(0), false)
}

func TestUndoOfTheImportThatCompletedAListMarksItAgain(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkConflicts(c.newOversizedImport(formatAllergy("a", 0, "latex")), causeTooLarge)
	c.resolveAll(merge.KeepStored)
	c.checkMark(formatKey(0), true)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")).markComplete())
	c.checkMark(formatKey(0), false)
	_, err := c.undoRun("north-3")
	requireNoError(t, err)
	c.CheckLists("")
	c.checkMark(formatKey(0), true)
}

func TestSubsettedResourceWithoutItsSubjectIsRefused(t *testing.T) {
	c := newMemoryCluster(t)
	c.checkRefusal(c.newImport("north", formatDispense(`,"status":"completed","meta":{"tag":[{"code":"SUBSETTED"}]}`)), "SUBSETTED")
}

func TestListThatMissedAnExportIsIncompleteUntilItHasThatExport(t *testing.T) {
	c := newChartOfA(t)
	renamed := c.newImport("north", formatPatient(0, "B", 1940), formatAllergy("b", 0, "latex"), formatCompleteDispense("d"))
	c.killBeforeWrite(renamed, dispenseKey)
	conflicts := c.checkConflicts(renamed, identityReason)
	c.checkMark(formatKey(0), true)
	c.checkMark(dispenseKey, true)
	later := c.newImport("north", formatAllergy("c", 0, "egg"))
	c.checkConflicts(later.resolveConflicts(merge.ConfirmIdentity, conflicts...), merge.ReasonOutOfDate)
	c.checkMark(formatKey(0), true)
	c.checkConflicts(renamed)
	c.checkMark(formatKey(0), false)
	c.checkDispenses("d")
	c.checkUndo("north-4", 1)
	c.checkMark(formatKey(0), true)
	c.checkUndo("north-3", 1)
	c.checkUndo("north-2", 0)
	c.checkMark(formatKey(0), false)
	c.checkDispenses("")
}

func TestNoInterfaceServesAnIncompleteListAsAnOrdinaryOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	key := formatKey(0)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
	c.checkConflicts(c.newOversizedImport(), causeTooLarge)
	_, err := c.Client.Patch(t.Context(), key, []byte(`[{"op":"add","path":"/entry/-","value":{"resource":{"code":"sulfa"}}}]`))
	requireNoError(t, err)

	record, err := c.Client.Get(t.Context(), key)
	if !errors.Is(err, maskstore.ErrIncomplete) || len(parseEntries(record.Value)) != 2 {
		t.Errorf("Get = %s, error %v; expected two entries and ErrIncomplete", record.Value, err)
	}
	_, err = c.Client.PutIf(t.Context(), key, record.Version, record.Value)
	requireNoError(t, err)
	if err := c.AppendEntry(0, "egg"); !errors.Is(err, maskstore.ErrIncomplete) {
		t.Errorf("Update: error = %v, expected ErrIncomplete", err)
	}
	r := c.NewCommandRunner()
	r.CheckCommand("get "+key, 6, "may lack resources")
	r.CheckCommand("get --allow-incomplete "+key, 0, "sulfa")

	token, err := c.Processes.ReadGatewayToken()
	requireNoError(t, err)
	for allowsIncomplete, expected := range map[string]string{"": "409  incomplete_list", "true": "200 true sulfa"} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.Processes.GatewayURL()+"/v1/records/"+key, nil)
		requireNoError(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		request.Header.Set("Maskstore-Allow-Incomplete", allowsIncomplete)
		response, err := http.DefaultClient.Do(request)
		requireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		requireNoError(t, errors.Join(err, response.Body.Close()))
		content := regexp.MustCompile("incomplete_list|sulfa").Find(body)
		if actual := fmt.Sprintf("%d %s %s", response.StatusCode, response.Header.Get("Maskstore-Incomplete"), content); actual != expected {
			t.Errorf("GET = %q with the body %s, expected %q", actual, body, expected)
		}
	}
}

func TestNoBlindWriteRemovesTheMark(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	key, ctx := formatKey(0), t.Context()
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
	c.checkConflicts(c.newOversizedImport(), causeTooLarge)
	put := records.Put{Value: []byte(`{"resourceType":"Bundle","entry":[]}`)}
	replaceEntries := records.Patch{Text: []byte(`[{"op":"add","path":"/entry","value":[]}]`)}
	anyVersion := records.Condition{Holds: func(wire.Version, bool) bool { return true }}
	for index, request := range []records.WriteRequest{
		{Change: put},
		{Change: replaceEntries},
		{Change: replaceEntries, Condition: anyVersion},
		{Change: records.Delete{}},
		{Change: put, RequestID: "first"},
		{Change: put, Condition: anyVersion},
	} {
		request.Key = key
		_, err := c.Records.(bulk.StorePool)[0].(*records.Store).Write(ctx, request)
		requireNoError(t, err)
		if _, err := c.Client.Get(ctx, key); !errors.Is(err, maskstore.ErrIncomplete) {
			t.Fatalf("Get after write %d: error = %v, expected ErrIncomplete", index, err)
		}
	}
	c.checkConflicts(c.newImport("south", formatAllergy("a", 0, "milk")).sharePatientIDs())
	c.checkMark(key, true)
	c.checkConflicts(c.newImport("north", formatAllergy("b", 0, "soy")).markComplete())
	c.checkMark(key, false)
}

// 0.6 listed-1
func TestMarkerThatKeepsItsPatientReplacesNoEntry(t *testing.T) {
	t.Parallel()
	c := newMemoryCluster(t)
	c.checkConflicts(c.newImport("north", formatAllergy("a", 0, "latex")))
	marker := `{"resourceType":"AllergyIntolerance","id":"a","meta":{"versionId":"2"},"patient":{"reference":"Patient/0"}}`
	c.checkConflicts(c.newImport("north", marker), merge.ReasonIncompleteResource)
	c.CheckLists("latex")
}
