package chart

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/records"
	"pickett.example/maskstore/internal/records/envelope"
)

var personSeedCount = flag.Uint64("person-seeds", 2000, "the number of seeds of TestNoUndeclaredWriteGivesAChartAnotherPerson")

// modelPerson has an index for each identifying member. 0 omits that member.
type modelPerson [4]int

func (p modelPerson) formatResource(random *rand.Rand) string {
	members := []string{`"resourceType":"Patient"`, fmt.Sprintf(`"language":"%d"`, random.IntN(9))}
	for index, format := range []string{`"name":[{"family":"é%d"}]`, `"birthDate":"194%d"`, `"gender":"g%d"`, `"identifier":[{"value":"%d"}]`} {
		if p[index] != 0 {
			members = append(members, fmt.Sprintf(format, p[index]))
		}
	}
	random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	return "{" + strings.Join(members, []string{",", " ,\n"}[random.IntN(2)]) + "}"
}

// readPersons is a client whose parser accepts duplicate members and invalid UTF-8.
func readPersons(value []byte) (persons []string) {
	var bundle struct {
		Entry []struct {
			Resource struct{ Name, BirthDate, Gender, Identifier any }
		}
	}
	_ = json.Unmarshal(value, &bundle) // Any other value has no person.
	for _, entry := range bundle.Entry {
		if person := fmt.Sprint(entry.Resource); person != "{<nil> <nil> <nil> <nil>}" {
			persons = append(persons, strings.ReplaceAll(person, "\uFFFD", "é"))
		}
	}
	return persons
}

// The first write and each correction declare their persons. No reader may ever find another one.
func TestNoUndeclaredWriteGivesAChartAnotherPerson(t *testing.T) {
	for seed := range *personSeedCount {
		random, isDeclared := rand.New(rand.NewPCG(seed, 0)), map[string]bool{}
		var current records.Record
		var person modelPerson
		for range 12 {
			if random.IntN(2) == 0 {
				person[random.IntN(len(person))] = random.IntN(3)
			}
			resource := person.formatResource(random)
			value := []string{
				formatBundle(resource), formatBundle(resource), formatBundle(resource, modelPerson{1}.formatResource(random)),
				formatBundle(), "", "text", formatBundle(strings.ReplaceAll(resource, "é", "\xe9")),
				formatBundle(strings.Replace(resource, "{", `{"language":"duplicate",`, 1)),
			}[random.IntN(8)]
			next, isCorrection := envelope.Plaintext{Value: []byte(value)}, random.IntN(8) == 0
			request := GuardWrite(records.WriteRequest{Key: FormatPatientKey("1"), Change: records.Put{}}, isCorrection)
			if request.ValueGuard != nil && !request.ValueGuard.Allows(current, next) {
				continue
			}
			for _, found := range readPersons(next.Value) {
				if isDeclared[found] = isDeclared[found] || isCorrection || current.Version.IsZero(); !isDeclared[found] {
					t.Fatalf("seed %d: %q has replaced %q, expected a refusal", seed, value, current.Value)
				}
			}
			current.Version.Counter++
			current.Value = next.Value
		}
	}
}
