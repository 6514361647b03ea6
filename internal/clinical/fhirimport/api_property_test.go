package fhirimport

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"pickett.example/maskstore/internal/clinical/fhir"
	"pickett.example/maskstore/internal/clinical/fhirapi"
	"pickett.example/maskstore/internal/records/jsonpatch"
	"pickett.example/maskstore/internal/util/rawjson"
)

// versionedReferences are served as two equal ones.
const versionedReferences = `"supportingInformation":[{"reference":"Observation/1/_history/1"},{"reference":"Observation/1/_history/2"}]`

// doses has, for each stored dose, what JavaScript sends back.
var doses = map[string]string{"0.50": "0.5", "5.0": "5", "2": "2", "0.2500": "0.25", "90071992547409921": "90071992547409920"}

type modelDosage struct{ text, dose string }

// modelOrder is the expected state of one prescription.
type modelOrder struct {
	source   string // empty for a client's
	sourceID string
	isEdited bool // by a client, so that a change of its source would be a conflict
	servedID string
	dosages  []modelDosage
	drug     string // the name of the target of medicationReference, or empty
	// mayLackDrug means that the drug's source has deleted it, or that its reference has no base URL.
	mayLackDrug bool
	priorOrder  string // the name of the target of priorPrescription, or empty
}

// editModel edits one list through the FHIR API, JSON Patch and imports. Each resource has a unique name in its member language.
type editModel struct {
	*testCluster
	random        *rand.Rand
	orders        map[string]*modelOrder
	lastSourceIDs map[string]int
	nameCount     int
	acknowledged  []fhirapi.Write
}

func TestEditsOfEveryWriterAreServedAsSent(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(c *testCluster, random *rand.Rand) {
		m := &editModel{testCluster: c, random: random, orders: map[string]*modelOrder{}, lastSourceIDs: map[string]int{}}
		m.importOrder()
		m.checkList()
		steps := []func(){
			m.importOrder, m.importOrder, m.importChange, m.importChange, m.createOrder, m.updateOrder,
			m.updateAndRestore, m.patchInOrder, m.patchDosage, m.repeatWrite,
		}
		for range 25 {
			steps[random.IntN(len(steps))]()
			m.checkList()
		}
	})
}

func (m *editModel) newName() string {
	m.nameCount++
	return "n" + strconv.Itoa(m.nameCount)
}

// drawOrder returns a nil order if none satisfies isEligible.
func (m *editModel) drawOrder(isEligible func(*modelOrder) bool) (name string, order *modelOrder) {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(m.orders)), func(name string) bool { return !isEligible(m.orders[name]) })
	if len(names) == 0 {
		return "", nil
	}
	name = names[m.random.IntN(len(names))]
	return name, m.orders[name]
}

func isAnyOrder(*modelOrder) bool { return true }

func (m *editModel) drawDosages() (dosages []modelDosage) {
	for range 1 + m.random.IntN(3) {
		dosages = append(dosages, modelDosage{m.newName(), slices.Sorted(maps.Keys(doses))[m.random.IntN(len(doses))]})
	}
	return dosages
}

func formatDosages(dosages []modelDosage) string {
	var items []string
	for _, d := range dosages { // The route stays when the text is edited.
		route, _, _ := strings.Cut(d.text, "-")
		items = append(items, fmt.Sprintf(`{"text":%q,"route":{"text":%q},"maxDosePerLifetime":{"value":%s}}`, d.text, route, d.dose))
	}
	return "[" + strings.Join(items, ",") + "]"
}

func (o *modelOrder) formatResource(name, drugReference string) string {
	medication := `"medicationCodeableConcept":{"text":"aspirin"}`
	if drugReference != "" {
		medication = fmt.Sprintf(`"medicationReference":{"reference":%q,"display":"drug"}`, drugReference)
	}
	return fmt.Sprintf(`{"resourceType":"MedicationRequest","id":%q,"language":%q,"status":"active","intent":"order",`+
		`"subject":{"reference":"Patient/0"},%s,%s,"dosageInstruction":%s}`,
		o.sourceID, name, medication, versionedReferences, formatDosages(o.dosages))
}

// importOrder uses the same ids in both sources.
func (m *editModel) importOrder() {
	source := []string{"north", "south"}[m.random.IntN(2)]
	m.lastSourceIDs[source]++
	name := m.newName()
	order := &modelOrder{source: source, sourceID: strconv.Itoa(m.lastSourceIDs[source]), dosages: m.drawDosages(), drug: m.newName()}
	m.orders[name] = order
	medication := fmt.Sprintf(`{"resourceType":"Medication","id":%q,"language":%q}`, order.sourceID, order.drug)
	m.checkConflicts(m.newImport(source, order.formatResource(name, "Medication/"+order.sourceID), medication).sharePatientIDs())
}

func (m *editModel) importChange() {
	name, order := m.drawOrder(func(o *modelOrder) bool { return o.source != "" && !o.isEdited })
	switch {
	case order == nil:
	case m.random.IntN(2) == 0 || len(m.orders) == 1:
		order.dosages = m.drawDosages()
		m.checkConflicts(m.newImport(order.source, order.formatResource(name, "Medication/"+order.sourceID)).sharePatientIDs())
	default:
		delete(m.orders, name)
		deletion := m.newImport(order.source).sharePatientIDs()
		const format = `{"resourceType":"Bundle","entry":[{"request":{"method":"DELETE","url":"%s/%s"}}]}`
		lines := []string{fmt.Sprintf(format, servedListName.Type, order.sourceID)}
		if m.random.IntN(3) > 0 {
			lines = append(lines, fmt.Sprintf(format, "Medication", order.sourceID))
			for _, other := range m.orders {
				other.mayLackDrug = other.mayLackDrug || other.drug == order.drug
			}
		}
		deletion.input.DeletedPaths = m.writeLines(lines...)
		m.checkConflicts(deletion)
	}
}

// storeValue requires that value keeps the bytes of every stored resource but the one called editedName.
func (m *editModel) storeValue(value []byte, editedName string) {
	m.Memory.EditValue(requestKey, false, func(previous []byte) []byte {
		for _, entry := range fhir.ParseBundle(previous).Entries {
			isEdited := rawjson.SplitObject(entry.GetResource()).GetString("language") == editedName
			if !isEdited && !bytes.Contains(value, entry.GetResource()) {
				m.t.Errorf("the edit of %s has changed %s", editedName, entry.GetResource())
			}
		}
		return value
	})
}

func (m *editModel) applyWrite(write fhirapi.Write, editedName string) {
	value, _, err := write.Apply(m.readServedList(), getDay(1))
	requireNoError(m.t, err)
	m.storeValue(value, editedName)
	m.acknowledged = append(m.acknowledged, write)
}

func (m *editModel) createOrder() {
	name := m.newName()
	m.orders[name] = &modelOrder{dosages: m.drawDosages()}
	write, err := fhirapi.ParseCreation(servedListName.Type, []byte(m.orders[name].formatResource(name, "")), nil, fhirapi.Sender{})
	requireNoError(m.t, err)
	m.applyWrite(write, name)
}

func (m *editModel) updateOrder() {
	name, order := m.drawOrder(isAnyOrder)
	m.sendUpdate(name, order)
}

// sendUpdate edits the dosages and perhaps priorPrescription, as a client in JavaScript.
func (m *editModel) sendUpdate(name string, order *modelOrder) {
	dosages := slices.Clone(order.dosages)
	m.random.Shuffle(len(dosages), func(i, j int) { dosages[i], dosages[j] = dosages[j], dosages[i] })
	dosages = dosages[:1+m.random.IntN(len(dosages))]
	dosages[0].text += "-" + m.newName()
	if m.random.IntN(2) == 0 {
		dosages = slices.Insert(dosages, m.random.IntN(len(dosages)+1), modelDosage{m.newName(), "2"})
	}
	order.dosages = slices.Clone(dosages)
	order.isEdited = true
	for index := range dosages {
		dosages[index].dose = doses[dosages[index].dose]
	}
	sent := m.searchOrders()[name]
	sent.SetValue("dosageInstruction", []byte(formatDosages(dosages)))
	if priorName, prior := m.drawOrder(isAnyOrder); m.random.IntN(2) == 0 {
		order.priorOrder = priorName
		sent.SetValue("priorPrescription", []byte(`{"reference":"MedicationRequest/`+prior.servedID+`"}`))
	}
	target := fhirapi.Target{List: servedListName, Type: servedListName.Type, ID: order.servedID}
	write, err := fhirapi.ParseUpdate(target, sent.Append(nil), nil, fhirapi.Sender{})
	requireNoError(m.t, err)
	m.applyWrite(write, name)
}

// updateAndRestore takes an update back with a patch that stores the earlier resource.
func (m *editModel) updateAndRestore() {
	name, order := m.drawOrder(isAnyOrder)
	earlier := *order
	path, resource := m.findStoredResource(name)
	m.sendUpdate(name, order)
	m.applyPatch(name, "replace", path, string(resource))
	*order = earlier
}

func (m *editModel) findStoredResource(name string) (path string, resource []byte) {
	record, err := m.Records.Read(m.t.Context(), requestKey)
	requireNoError(m.t, err)
	for index, entry := range fhir.ParseBundle(record.Value).Entries {
		if rawjson.SplitObject(entry.GetResource()).GetString("language") == name {
			return fmt.Sprintf("/entry/%d/resource", index), entry.GetResource()
		}
	}
	m.t.Fatalf("the list lacks %s", name)
	return "", nil
}

func (m *editModel) applyPatch(editedName, operation, path, value string) {
	record, err := m.Records.Read(m.t.Context(), requestKey)
	requireNoError(m.t, err)
	operations := fmt.Sprintf(`{"op":%q,"path":%q,"value":%s}`, operation, path, value)
	if operation == "replace" {
		resourcePath, _ := m.findStoredResource(editedName)
		operations = fmt.Sprintf(`{"op":"test","path":"%s/language","value":%q},%s`, resourcePath, editedName, operations)
	}
	patch, err := jsonpatch.Parse([]byte("[" + operations + "]"))
	requireNoError(m.t, err)
	document, _ := jsonpatch.NewDocument(record.Value, 1<<20)
	if refusal := document.Apply(patch); refusal != 0 {
		m.t.Fatalf("the patch of %s got the refusal %v", path, refusal)
	}
	m.storeValue(document.Encode(), editedName)
}

// patchInOrder adds a prescription of an imported drug, in an entry without a base URL.
func (m *editModel) patchInOrder() {
	_, imported := m.drawOrder(func(o *modelOrder) bool { return o.source != "" })
	if imported == nil {
		return
	}
	name := m.newName()
	order := &modelOrder{sourceID: name, dosages: m.drawDosages(), drug: imported.drug, mayLackDrug: m.random.IntN(2) == 0}
	m.orders[name] = order
	reference := "Medication/" + imported.sourceID
	if !order.mayLackDrug {
		reference = fhir.FormatFullURL(imported.source, fhir.Name(reference))
	}
	fullURL := []string{"", `"fullUrl":"urn:uuid:` + name + `",`}[m.random.IntN(2)]
	m.applyPatch(name, "add", "/entry/-", "{"+fullURL+`"resource":`+order.formatResource(name, reference)+"}")
}

func (m *editModel) patchDosage() {
	name, order := m.drawOrder(isAnyOrder)
	order.dosages = m.drawDosages()
	order.isEdited = true
	path, _ := m.findStoredResource(name)
	m.applyPatch(name, "replace", path+"/dosageInstruction", formatDosages(order.dosages))
}

func (m *editModel) repeatWrite() {
	for _, write := range m.acknowledged {
		value, _, err := write.Apply(m.readServedList(), getDay(1).Add(10*time.Minute))
		isRefusal := errors.Is(err, fhirapi.ErrVersionConflict) || errors.Is(err, fhirapi.ErrRepeatedCreation) || errors.Is(err, fhirapi.ErrNotFound)
		if value != nil || (err != nil && !isRefusal) {
			m.t.Fatalf("a repeated write got %v, and stored %s", err, value)
		}
	}
}

func (m *editModel) searchOrders() map[string]rawjson.Object {
	served := map[string]rawjson.Object{}
	resources := searchServedList(m.t, m.readServedList())
	for _, resource := range resources {
		served[resource.GetString("language")] = resource
	}
	if len(resources) != len(m.orders) {
		m.t.Fatalf("the search has %d prescriptions, expected %d", len(resources), len(m.orders))
	}
	return served
}

func (m *editModel) checkList() {
	list, served := m.readServedList(), m.searchOrders()
	for name, order := range m.orders {
		resource := served[name]
		if order.servedID == "" {
			order.servedID = resource.GetString("id")
		}
		_, stored := m.findStoredResource(name)
		hasDosages := string(resource.GetValue("dosageInstruction")) == formatDosages(order.dosages)
		if resource.GetString("id") != order.servedID || !hasDosages || !bytes.Contains(stored, []byte(versionedReferences)) {
			m.t.Fatalf("%s is served as %s, and stored as %s; expected %+v", name, resource.Append(nil), stored, order)
		}
		drug, isFound := followReference(list, resource, "medicationReference")
		if drug.GetString("language") != order.drug && (isFound || !order.mayLackDrug) {
			m.t.Fatalf("the drug of %s is %s, expected %q", stored, drug.Append(nil), order.drug)
		}
		prior, isFound := followReference(list, resource, "priorPrescription")
		if prior.GetString("language") != order.priorOrder && (isFound || m.orders[order.priorOrder] != nil) {
			m.t.Fatalf("the prior prescription of %s is %s, expected %q", stored, prior.Append(nil), order.priorOrder)
		}
	}
}
