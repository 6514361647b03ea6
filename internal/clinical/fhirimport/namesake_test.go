package fhirimport

import (
	"strings"
	"testing"

	"pickett.example/maskstore/internal/clinical/fhirimport/merge"
)

const (
	namesakeName   = `"name":[{"given":["Alex"],"family":"Lee"}]`
	namesakeFemale = namesakeName + `,"gender":"female"`
	namesakeMale   = namesakeName + `,"gender":"male"`
)

// namesakeDetails has pairs of descriptions that differ only in one kind of detail.
var namesakeDetails = map[string][2]string{
	"gender": {namesakeFemale, namesakeMale},
	"identifier": {
		namesakeName + `,"identifier":[{"system":"urn:ssn","value":"1"}]`,
		namesakeName + `,"identifier":[{"system":"urn:ssn","value":"2"}]`,
	},
}

func (c *testCluster) storeClientPatient(members string) {
	c.Memory.EditValue(patientKey, false, func([]byte) []byte {
		return []byte(`{"resourceType":"Bundle","entry":[{"resource":` + formatTwin(0, members) + `}]}`)
	})
}

func (c *testCluster) unbindNorthPatient() {
	runner := &historyRunner{testCluster: c}
	_, _, err := runner.parseCommand("north", []string{"unbind", "0"})(ImportOptions{})
	requireNoError(c.t, err)
}

// s2import-5
func TestFirstPatientOfABoundSourceMustAgreeWithEveryDescription(t *testing.T) {
	t.Parallel()
	for kind, details := range namesakeDetails {
		for name, describeChart := range map[string]func(*testCluster){
			"third source": func(c *testCluster) {
				c.checkConflicts(c.newImport("north", formatTwin(0, details[0])).sharePatientIDs())
				c.checkConflicts(c.newImport("east", formatTwin(0, namesakeName)).sharePatientIDs())
			},
			"details only in the record": func(c *testCluster) {
				c.checkConflicts(c.newImport("north", formatTwin(0, namesakeName)).sharePatientIDs())
				c.Memory.EditValue(patientKey, false, func(value []byte) []byte {
					return []byte(strings.Replace(string(value), namesakeName, details[0], 1))
				})
			},
		} {
			t.Run(kind+"/"+name, func(t *testing.T) {
				for index, expected := range [][]merge.Reason{nil, {merge.ReasonIdentity}} {
					c := newMemoryCluster(t)
					c.checkConflicts(c.newImport("south", formatAllergy("b", 0, "soy")))
					describeChart(c)
					c.checkConflicts(c.newImport("south", formatTwin(0, details[index])), expected...)
				}
			})
		}
	}
}

// s2import-12: the chart's person has details[0], and the applicant details[1].
func TestNamesakeGetsNoChartWhosePatientHasLeft(t *testing.T) {
	t.Parallel()
	for kind, details := range namesakeDetails {
		importCorrection := func(c *testCluster) {
			c.checkConflicts(c.newImport("north", formatTwin(0, details[1])))
			c.checkConflicts(c.newImport("north", formatTwin(0, details[0])))
		}
		for name, describeChart := range map[string]func(*testCluster){
			"corrected and omitted": func(c *testCluster) {
				importCorrection(c)
				c.checkConflicts(c.newImport("north", formatPatient(1, "B", 1950)).markComplete())
			},
			"corrected and unbound": func(c *testCluster) {
				importCorrection(c)
				c.unbindNorthPatient()
			},
			"unbound and described by a client": func(c *testCluster) {
				c.checkConflicts(c.newImport("north", formatTwin(0, namesakeName)))
				c.unbindNorthPatient()
				c.storeClientPatient(details[0])
			},
			"unbound beside a source without details": func(c *testCluster) {
				c.checkConflicts(c.newImport("north", formatTwin(0, details[0])))
				c.checkConflicts(c.newImport("east", formatTwin(0, namesakeName)).sharePatientIDs())
				c.unbindNorthPatient()
			},
		} {
			t.Run(kind+"/"+name, func(t *testing.T) {
				c := newMemoryCluster(t)
				describeChart(c)
				south := c.addPatientMap(c.newImport("south", formatTwin(7, details[1]), formatAllergy("b", 7, "soy")), "7,0")
				conflicts := c.checkConflicts(south, merge.ReasonIdentity)
				c.CheckLists("")
				c.checkConflicts(south.resolveConflicts(merge.ConfirmIdentity, conflicts...))
				c.CheckLists("soy")
			})
		}
	}
}

func TestApplicantIsComparedByItsCurrentDetails(t *testing.T) {
	t.Parallel()
	for kind, details := range namesakeDetails {
		t.Run(kind, func(t *testing.T) {
			c := newMemoryCluster(t)
			c.checkConflicts(c.newImport("north", formatTwin(0, details[0])))
			c.checkConflicts(c.newImport("north", formatTwin(1, details[1])))
			newImport := func(patientMap string, lines ...string) testImport {
				return c.addPatientMap(c.newImport("south", append(lines, formatAllergy("b", 7, "soy"))...), patientMap)
			}
			c.checkConflicts(newImport("7,1", formatTwin(7, details[0])), merge.ReasonIdentity)
			// The source has withdrawn the details that agree with chart 0.
			c.checkConflicts(newImport("7,0", formatTwin(7, details[1])), merge.ReasonIdentity)
			c.checkConflicts(newImport("7,0"), merge.ReasonIdentity)
			c.CheckLists("", "")
			c.checkError(newImport("7,1", formatTwin(7, details[1])), nil)
			c.CheckLists("", "soy")
		})
	}
}

// 0.6 listed-2: both patients were bound while one of them had no details.
func TestFirstStatementOfADetailIsCompared(t *testing.T) {
	t.Parallel()
	for kind, details := range namesakeDetails {
		t.Run(kind, func(t *testing.T) {
			c := newMemoryCluster(t)
			c.checkConflicts(c.newImport("north", formatTwin(0, details[0])))
			newImport := func(source, members string) testImport {
				return c.addPatientMap(c.newImport(source, formatTwin(7, members)), "7,0")
			}
			c.checkConflicts(newImport("east", namesakeName))
			c.checkConflicts(newImport("south", namesakeName))
			c.checkConflicts(newImport("east", details[0]))
			south := newImport("south", details[1])
			c.checkConflicts(south.resolveConflicts(merge.ConfirmIdentity, c.checkConflicts(south, merge.ReasonIdentity)...))
			c.checkConflicts(c.newImport("north", formatTwin(0, details[0])))
			c.checkConflicts(newImport("south", details[1]))
		})
	}
}
