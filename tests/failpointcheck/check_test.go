package main

import (
	"errors"
	"io/fs"
	"os"
	"strings"
	"testing"
	"testing/fstest"
)

// expectError requires an error that contains expected, or no error if expected is empty.
func expectError(t *testing.T, err error, expected string) {
	t.Helper()
	if (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
		t.Errorf("err=%v, expected %q", err, expected)
	}
}

func compareWithModule(all catalog, module fs.FS) error {
	source, err := indexSource(module)
	return errors.Join(err, all.compareWithSource(source))
}

func TestCatalogMatchesSource(t *testing.T) {
	expectError(t, compareWithModule(catalog{failpoints, rarePaths}, os.DirFS("../..")), "")
}

func TestDifferencesFromSourceAreReported(t *testing.T) {
	all := catalog{[]entry{{name: "bug"}}, []entry{{name: "path"}}}
	const listedCalls = `failpoint.IsEnabled("bug"); failpoint.Count("path");`
	for _, test := range []struct{ statements, expectedError string }{
		{listedCalls, ""},
		{`/* failpoint.IsEnabled("bug") */ failpoint.Count("path")`, `no product code calls failpoint.IsEnabled("bug")`},
		{`failpoint.IsEnabled("bug")`, `no product code calls failpoint.Count("path")`},
		{listedCalls + `failpoint.IsEnabled("path")`, `failpoint.IsEnabled("path") has no entry`},
		{listedCalls + `failpoint.Count("other")`, `failpoint.Count("other") has no entry`},
		{listedCalls + `failpoint.Count(variable)`, "name=variable must be a string literal"},
	} {
		expectError(t, compareWithModule(all, fstest.MapFS{
			"rule.go":      {Data: []byte("package rule; func apply() {" + test.statements + "}")},
			"rule_test.go": {Data: []byte("package rule; func test() {" + listedCalls + "}")},
		}), test.expectedError)
	}
}

func TestInvalidArgumentsAreRejected(t *testing.T) {
	expectError(t, runChecks(0, nil), "seeds=0")
	expectError(t, runChecks(1, []string{"unknown"}), `name="unknown"`)
}

func TestRunnerVerdicts(t *testing.T) {
	var report strings.Builder
	runner := runner{packageRoot: "testdata", outputDirectory: t.TempDir(), report: &report}
	valid := catalog{[]entry{{"returns_wrong_value", "example", "TestValue"}}, []entry{{"reached_path", "example", "TestWithoutAssertion"}}}
	expectError(t, runner.checkCatalog(t.Context(), valid), "")
	for _, expected := range []string{"value=2, expected 1", "count=8000\n"} {
		if !strings.Contains(report.String(), expected) {
			t.Errorf("report=%q, expected it to contain %q", report.String(), expected)
		}
	}

	err := runner.checkCatalog(t.Context(), catalog{
		failpoints: []entry{
			{"returns_wrong_value", "example", "TestWithoutAssertion"},
			{"returns_wrong_value", "example", "TestFailing"},
			{"returns_wrong_value", "example", "TestSkipped"},
			{"returns_wrong_value", "example", "TestMissing"},
			{"panics_in_get_value", "example", "TestValue"},
		},
		rarePaths: []entry{{"unreached_path", "example", "TestValue"}},
	})
	expectError(t, err, "TestWithoutAssertion does not detect failpoint=returns_wrong_value")
	expectError(t, err, "TestFailing fails without a failpoint")
	expectError(t, err, "TestSkipped does not exist or was skipped")
	expectError(t, err, "TestMissing does not exist or was skipped")
	expectError(t, err, "TestValue crashes with failpoint=panics_in_get_value")
	expectError(t, err, "TestValue never reaches rarePath=unreached_path")
}

func TestCostsInTheReleaseBuildAreReported(t *testing.T) {
	for _, test := range []struct{ directory, goFlags, expectedError string }{
		{"example", "", ""},
		{"example", "-tags=failpoints", "contains failpoint=returns_wrong_value"},
		{"escape", "", "moved to heap: value"},
	} {
		t.Run(test.directory+test.goFlags, func(t *testing.T) {
			t.Chdir("testdata/" + test.directory)
			t.Setenv("GOFLAGS", os.Getenv("GOFLAGS")+" "+test.goFlags)
			source, err := indexSource(os.DirFS("."))
			expectError(t, err, "")
			expectError(t, runner{outputDirectory: t.TempDir()}.checkReleaseBuild(t.Context(), ".", source), test.expectedError)
		})
	}
}
