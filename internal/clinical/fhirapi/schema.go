package fhirapi

import (
	"strings"
)

// valueSet has the codes of a required binding of R4.
type valueSet struct {
	system string
	codes  []string
}

func newValueSet(system, codes string) valueSet { return valueSet{system, strings.Fields(codes)} }

func (v valueSet) String() string {
	return "one of the codes " + strings.Join(v.codes, ", ") + " of " + v.system
}

const (
	coreSystems        = "http://hl7.org/fhir/"
	terminologySystems = "http://terminology.hl7.org/CodeSystem/"
)

var (
	allergyCategories           = newValueSet(coreSystems+"allergy-intolerance-category", "food medication environment biologic")
	allergyCriticalities        = newValueSet(coreSystems+"allergy-intolerance-criticality", "low high unable-to-assess")
	allergyClinicalStatuses     = newValueSet(terminologySystems+"allergyintolerance-clinical", "active inactive resolved")
	allergyVerificationStatuses = newValueSet(terminologySystems+"allergyintolerance-verification",
		"unconfirmed confirmed refuted entered-in-error")
	conditionClinicalStatuses = newValueSet(terminologySystems+"condition-clinical",
		"active recurrence relapse inactive remission resolved")
	conditionVerificationStatuses = newValueSet(terminologySystems+"condition-ver-status",
		"unconfirmed provisional differential confirmed refuted entered-in-error")
	prescriptionStatuses = newValueSet(coreSystems+"CodeSystem/medicationrequest-status",
		"active on-hold cancelled completed entered-in-error stopped draft unknown")
	prescriptionIntents = newValueSet(coreSystems+"CodeSystem/medicationrequest-intent",
		"proposal plan order original-order reflex-order filler-order instance-order option")
	timeUnits = newValueSet("http://unitsofmeasure.org", "s min h d wk mo a")
)

// bindings has the value sets by TYPE.ELEMENT.
var bindings = map[string]valueSet{
	"AllergyIntolerance.category":           allergyCategories,
	"AllergyIntolerance.clinicalStatus":     allergyClinicalStatuses,
	"AllergyIntolerance.criticality":        allergyCriticalities,
	"AllergyIntolerance.type":               newValueSet(coreSystems+"allergy-intolerance-type", "allergy intolerance"),
	"AllergyIntolerance.verificationStatus": allergyVerificationStatuses,
	"Condition.clinicalStatus":              conditionClinicalStatuses,
	"Condition.verificationStatus":          conditionVerificationStatuses,
	"MedicationRequest.intent":              prescriptionIntents,
	"MedicationRequest.priority":            newValueSet(coreSystems+"request-priority", "routine urgent asap stat"),
	"MedicationRequest.status":              prescriptionStatuses,
	"Reaction.severity":                     newValueSet(coreSystems+"reaction-event-severity", "mild moderate severe"),
	"Repeat.dayOfWeek":                      newValueSet(coreSystems+"days-of-week", "mon tue wed thu fri sat sun"),
	"Repeat.durationUnit":                   timeUnits,
	"Repeat.periodUnit":                     timeUnits,
}

const (
	commonElements   = "id:string extension:Extension* modifierExtension:Extension* "
	resourceElements = "resourceType:string meta:Meta implicitRules:string language:string text:Narrative contained:Resource* " +
		"identifier:Identifier* encounter:Reference recorder:Reference note:Annotation* "
	onsetTypes = "dateTime|Age|Period|Range|string"
	quantity   = "value:decimal comparator:string unit:string system:string code:string"
)

// definitions has the elements of R4's writable resources and of their data types, as NAME:TYPE. The suffix * marks an
// array, and ! a required element. TYPE|TYPE is a choice, whose member is named NAME and then the type.
// Every primitive type without a check of its own is string.
var definitions = map[string]string{
	"AllergyIntolerance": resourceElements + `clinicalStatus:CodeableConcept verificationStatus:CodeableConcept type:string
		category:string* criticality:string code:CodeableConcept patient:Reference! recordedDate:dateTime asserter:Reference
		lastOccurrence:dateTime reaction:Reaction* onset:` + onsetTypes,
	"Reaction": `substance:CodeableConcept manifestation:CodeableConcept*! description:string onset:dateTime severity:string
		exposureRoute:CodeableConcept note:Annotation*`,

	"Condition": resourceElements + `clinicalStatus:CodeableConcept verificationStatus:CodeableConcept category:CodeableConcept*
		severity:CodeableConcept code:CodeableConcept bodySite:CodeableConcept* subject:Reference! recordedDate:dateTime
		asserter:Reference stage:Stage* evidence:Evidence* onset:` + onsetTypes + " abatement:" + onsetTypes,
	"Stage":    "summary:CodeableConcept assessment:Reference* type:CodeableConcept",
	"Evidence": "code:CodeableConcept* detail:Reference*",

	"MedicationRequest": resourceElements + `status:string! statusReason:CodeableConcept intent:string! category:CodeableConcept*
		priority:string doNotPerform:boolean reported:boolean|Reference medication:CodeableConcept|Reference! subject:Reference!
		supportingInformation:Reference* authoredOn:dateTime requester:Reference performer:Reference performerType:CodeableConcept
		reasonCode:CodeableConcept* reasonReference:Reference* instantiatesCanonical:string* instantiatesUri:string*
		basedOn:Reference* groupIdentifier:Identifier courseOfTherapyType:CodeableConcept insurance:Reference*
		dosageInstruction:Dosage* dispenseRequest:DispenseRequest substitution:Substitution priorPrescription:Reference
		detectedIssue:Reference* eventHistory:Reference*`,
	"DispenseRequest": `initialFill:InitialFill dispenseInterval:Duration validityPeriod:Period numberOfRepeatsAllowed:unsignedInt
		quantity:Quantity expectedSupplyDuration:Duration performer:Reference`,
	"InitialFill":  "quantity:Quantity duration:Duration",
	"Substitution": "allowed:boolean|CodeableConcept! reason:CodeableConcept",

	"Dosage": `sequence:integer text:string additionalInstruction:CodeableConcept* patientInstruction:string timing:Timing
		asNeeded:boolean|CodeableConcept site:CodeableConcept route:CodeableConcept method:CodeableConcept
		doseAndRate:DoseAndRate* maxDosePerPeriod:Ratio maxDosePerAdministration:Quantity maxDosePerLifetime:Quantity`,
	"DoseAndRate": "type:CodeableConcept dose:Range|Quantity rate:Ratio|Range|Quantity",
	"Timing":      "event:dateTime* repeat:Repeat code:CodeableConcept",
	"Repeat": `bounds:Duration|Range|Period count:positiveInt countMax:positiveInt duration:decimal durationMax:decimal
		durationUnit:string frequency:positiveInt frequencyMax:positiveInt period:decimal periodMax:decimal periodUnit:string
		dayOfWeek:string* timeOfDay:time* when:string* offset:unsignedInt`,

	"Age":             quantity,
	"Annotation":      "author:Reference|string time:dateTime text:string!",
	"CodeableConcept": "coding:Coding* text:string",
	"Coding":          "system:string version:string code:string display:string userSelected:boolean",
	"Duration":        quantity,
	"Identifier":      "use:string type:CodeableConcept system:string value:string period:Period assigner:Reference",
	"Meta":            "versionId:string lastUpdated:string source:string profile:string* security:Coding* tag:Coding*",
	"Narrative":       "status:string! div:string!",
	"Period":          "start:dateTime end:dateTime",
	"Quantity":        quantity,
	"Range":           "low:Quantity high:Quantity",
	"Ratio":           "numerator:Quantity denominator:Quantity",
	"Reference":       "reference:string type:string identifier:Identifier display:string",

	"Element":   "",
	"Extension": "url:string!",
	"Resource":  "resourceType:string!",
}

// openTypes may have further members, which are not validated.
var openTypes = []string{"Extension", "Resource"}

// element describes one member of a JSON object.
type element struct {
	name       string // ends in [x] for a choice
	dataType   string
	isArray    bool
	isRequired bool
	binding    valueSet
}

// schema has the elements of the definitions by type and member name.
var schema = func() map[string]map[string]element {
	types := map[string]map[string]element{}
	for typeName, definition := range definitions {
		types[typeName] = map[string]element{}
		for field := range strings.FieldsSeq(commonElements + definition) {
			name, specification, _ := strings.Cut(field, ":")
			choices := strings.Split(strings.TrimRight(specification, "*!"), "|")
			for _, dataType := range choices {
				memberName, elementName := name, name
				if len(choices) > 1 {
					elementName += "[x]"
					memberName += strings.ToUpper(dataType[:1]) + dataType[1:]
				}
				types[typeName][memberName] = element{
					name: elementName, dataType: dataType, binding: bindings[typeName+"."+name],
					isArray: strings.Contains(specification, "*"), isRequired: strings.Contains(specification, "!"),
				}
			}
		}
	}
	return types
}()
