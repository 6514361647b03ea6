package inventory

import (
	"strings"
	"testing"
)

func TestRegionsAndOwnersSurviveParseAndWrite(t *testing.T) {
	entries, err := Parse(strings.NewReader("\ufeffOwner;ID;Site;Address; REGION\r\nAcme, Inc.;s1;A;a:1; North  East \r\n;s2;B;b:1\r\n"))
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	const expected = "id,site,address,region,owner\ns1,A,a:1,North East,\"Acme, Inc.\"\ns2,B,b:1,,\n"
	if err := Write(&text, GetServers(entries)); err != nil || text.String() != expected {
		t.Errorf("Write printed %q with the error %v, expected %q", &text, err, expected)
	}
}

func TestParseRefusesInvalidRegionsAndOwners(t *testing.T) {
	for expected, rows := range map[string]string{
		`regions "North" and "north" differ only`:  "s1,A,a:1,North,\ns2,B,b:1,north,\n",
		`owners "Acme Inc" and "Acme Inc." differ`: "s1,A,a:1,,Acme Inc\ns2,B,b:1,,Acme Inc.\n",
		`line 2: owner "H\xf4pital" is not UTF-8`:  "s1,A,a:1,,H\xf4pital\n",
		`line 2: region is "xxx`:                   "s1,A,a:1," + strings.Repeat("x", 1000) + ",\n",
	} {
		if _, err := Parse(strings.NewReader("id,site,address,region,owner\n" + rows)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}
