package upgrade

import "testing"

func TestOnlyReleasesFromTheEighthAreCurrent(t *testing.T) {
	for release, expected := range map[string]bool{
		"": true, "unknown": true, "0.7.0": true, "0.7.0~devel": true, "v0.7.9": true,
		"0.8.0": false, "0.8.0~devel": false, "v0.10.1": false, "1.0.0": false,
	} {
		if actual := isOutdated(release); actual != expected {
			t.Errorf("isOutdated(%q) is %t, expected %t", release, actual, expected)
		}
	}
}
