package demo_test

import (
	"regexp"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/harness/demo"
	"pickett.example/maskstore/internal/testutil/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestSeparateProcessesAgreeOnOneForgeryAndAreOutvoted(t *testing.T) {
	var output strings.Builder
	err := demo.Run(t.Context(), demo.Options{
		BinaryPath:  clustertest.BuildBinary(t, "maskstore"),
		HarnessPath: clustertest.BuildBinary(t, "maskstore-harness"),
		Output:      &output,
	})
	if err != nil {
		t.Fatalf("%v\n%s", err, output.String())
	}
	forgeries := regexp.MustCompile(`outvoted\s.*?(\d+-0-[0-9a-f]+).*\[\]`).FindAllStringSubmatch(output.String(), -1)
	if len(forgeries) != 2 || forgeries[0][1] != forgeries[1][1] {
		t.Errorf("outvoted forgeries are %q, expected one version from two servers:\n%s", forgeries, output.String())
	}
}
