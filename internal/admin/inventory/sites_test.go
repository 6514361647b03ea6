package inventory

import (
	"fmt"
	"strings"
	"testing"
)

func TestTwoSpellingsOfASiteAreRefused(t *testing.T) {
	for sites, isRefused := range map[[2]string]bool{
		{"St. Mary's", "St. Mary`s"}:      true,
		{"St. Mary's", "St. Mary\u00b4s"}: true,
		{"St. Mary's", "St. Mary\u02bcs"}: true,
		{"A & E", "A + E"}:                true,
		{"zone 1-2", "zone 1\u22122"}:     true,
		{"Großklinik", "GROSSKLINIK"}:     true,
		{"zone 1", "zone \uff11"}:         true,
		{"zone 1-11", "zone 11|1"}:        false,
		{"東京", "京都"}:                      false,
	} {
		_, err := Parse(strings.NewReader(fmt.Sprintf("id,site,address\na,%s,a:1\nb,%s,b:1\n", sites[0], sites[1])))
		if (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), "use one spelling") {
			t.Errorf("sites %q give the error %v, expected refusal=%t", sites, err, isRefused)
		}
	}
}
