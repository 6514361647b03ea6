package inventory

import (
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"pickett.example/maskstore/internal/cluster"
)

const cleanText = "id,site,address\nn-1,Hôpital Nord,10.0.0.1:7400\ns-1,South,[2001:db8::1]:7400\n"

func replaceInClean(replacements ...string) string {
	return strings.NewReplacer(replacements...).Replace(cleanText)
}

func TestSpreadsheetVariantsGiveTheSameServers(t *testing.T) {
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(replaceInClean(",", "\t", "\n", "\r\n"))
	if err != nil {
		t.Fatal(err)
	}
	expected := []cluster.Server{{ID: "n-1", Site: "Hôpital Nord", Address: "10.0.0.1:7400"}, {ID: "s-1", Site: "South", Address: "[2001:db8::1]:7400"}}
	for name, text := range map[string]string{
		"clean":              cleanText,
		"BOM and CRLF":       "\ufeff" + replaceInClean("\n", "\r\n"),
		"CR":                 replaceInClean("\n", "\r"),
		"UTF-16 with tabs":   utf16Text,
		"blank rows":         "\n" + replaceInClean("\n", "\n\n,,\n  \n"),
		"letter case":        replaceInClean("id,site,address", "ID,Site,ADDRESS"),
		"semicolons":         "sep=;\n" + replaceInClean(",", ";"),
		"title":              "Servers, by \"site\" and address,,\n,,\n" + cleanText,
		"spaces and quotes":  replaceInClean(",Hôpital Nord", " , \"Hôpital\u00a0Nord \""),
		"decomposed accents": replaceInClean("ô", "o\u0302"),
		"comment":            cleanText + "# retired in May,West,10.0.0.9:7400\n",
		"quoted hash":        "tag,id,site,address\n\"#1\",n-1,Hôpital Nord,10.0.0.1:7400\n# a 19\" rack, full\nA-2,s-1,South,[2001:db8::1]:7400",
		"other columns":      "#,address,note,site,id,\n1,10.0.0.1:7400,\"a,\nb\",Hôpital Nord,n-1,\n2,[2001:db8::1]:7400,,South,s-1",
	} {
		entries, err := Parse(strings.NewReader(text))
		if err != nil || !slices.Equal(GetServers(entries), expected) {
			t.Errorf("%s: Parse returned %v and %v, expected %v", name, entries, err, expected)
		}
	}
}

func TestOptionalColumns(t *testing.T) {
	entries, err := Parse(strings.NewReader("id,site,address,Listen,Monitor listen\na,b,c:1,:2,:3\nd,e,f:1\n"))
	if err != nil || len(entries) != 2 || entries[0].Listen != ":2" || entries[0].MonitorListen != ":3" || entries[1].Listen != "" {
		t.Errorf("Parse returned %+v and %v", entries, err)
	}
}

func TestErrorsNameTheLineAndValue(t *testing.T) {
	for expectedText, text := range map[string]string{
		"found no header":                      replaceInClean("site", "hospital"),
		"found no server":                      "id,site,address\n",
		`two columns named "site"`:             replaceInClean("address", "address,Site"),
		`line 4: address is "10.0.0.1"`:        "Title\n\n" + replaceInClean("1:7400", "1"),
		`line 3: id "n-1" is also on line 2`:   replaceInClean("s-1", "n-1"),
		`line 3: site is ""`:                   replaceInClean("South", ""),
		"line 3: row has 4 fields":             replaceInClean("South", "South, Main"),
		`line 2: site "H\xf4pital Nord" is no`: replaceInClean("ô", "\xf4"),
		`line 3 describes server "b"`:          "asset tag,id,site,address\nA-1,a,North,host:1\n#1042,b,South,host:2\n",
		`line 2 describes server "c"`:          "id,site,address\n# c,North,host:1\nb,South,host:2\n",
		`line 2 describes server "a"`:          "site,id,address\n#1 Clinic,a,host:1\nSouth,b,host:2\n",
		`line 1 describes server "a"`:          "a,West,host:1\n" + cleanText,
		"file exceeds":                         strings.Repeat(" ", maxFileBytes+1),
	} {
		if _, err := Parse(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), expectedText) {
			t.Errorf("error is %v, expected it to contain %q", err, expectedText)
		}
	}
}
