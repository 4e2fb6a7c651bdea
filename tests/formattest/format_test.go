package formattest

import (
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

const goldenPath = "testdata/released.txt"

var updatesGolden = flag.Bool("update", false, "record the current declarations as released")

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

// readCodecPackages returns the source files of each package that has a generated codec.
func readCodecPackages(t *testing.T) (packages [][]string) {
	directories, _ := filepath.Glob("../../internal/*/*")
	for _, directory := range directories {
		paths, _ := filepath.Glob(filepath.Join(directory, "*.go"))
		var sources []string
		for _, path := range paths {
			if !strings.HasSuffix(path, "_test.go") {
				sources = append(sources, readFile(t, path))
			}
		}
		if slices.ContainsFunc(sources, codecPattern.MatchString) {
			packages = append(packages, sources)
		}
	}
	return packages
}

func listMissingLines(released, current []string) []string {
	return slices.DeleteFunc(slices.Clone(released), func(line string) bool { return slices.Contains(current, line) })
}

func TestReleasedFieldsAndNumbersAreUnchanged(t *testing.T) {
	var current []string
	for _, sources := range readCodecPackages(t) {
		lines, fixedStructs := listDeclarations(t, sources...)
		if current = append(current, lines...); len(fixedStructs) > 0 {
			t.Errorf("structs=%v cannot gain a field: list them under //msgp:vartuple, or under //msgp:ignore if they are never encoded", fixedStructs)
		}
	}
	if *updatesGolden {
		if err := os.WriteFile(goldenPath, []byte(strings.Join(current, "\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	for _, line := range listMissingLines(strings.Split(strings.TrimSpace(readFile(t, goldenPath)), "\n"), current) {
		t.Errorf("released declaration=%q has changed; if only a name has, run `go test ./tests/formattest -update`", line)
	}
}

func TestOnlyAdditionsAreCompatible(t *testing.T) {
	const source = `package sample
//msgp:vartuple Row
type Row struct { Sent, Received uint64; Kind Kind }
type Kind uint8
const ( KindQuery Kind = iota; KindReply )
const poolRowPrefix = "p"
func (z *Row) UnmarshalMsg()
func (z *Kind) UnmarshalMsg()`
	released, _ := listDeclarations(t, source)
	for _, edit := range []struct {
		before, after string
		isCompatible  bool
	}{
		{"Kind Kind }", "Kind Kind; Owed int64 }", true},
		{"KindReply", "KindReply; KindDelete", true},
		{"Sent, Received", "Received, Sent", false},
		{"Sent,", "Sent, Owed,", false},
		{"uint64", "string", false},
		{"KindReply", "KindDelete; KindReply", false},
		{`"p"`, `"q"`, false},
		{"vartuple", "tuple", false},
	} {
		current, fixedStructs := listDeclarations(t, strings.Replace(source, edit.before, edit.after, 1))
		if problems := append(listMissingLines(released, current), fixedStructs...); (len(problems) == 0) != edit.isCompatible {
			t.Errorf("edit=%+v: problems=%q", edit, problems)
		}
	}
}
