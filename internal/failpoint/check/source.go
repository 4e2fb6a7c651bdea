package main

import (
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"
)

const (
	failpointFunction = "failpoint.IsEnabled"
	counterFunction   = "failpoint.Count"
)

// compareWithSource returns an error unless the product code uses exactly the catalog's names.
func (all catalog) compareWithSource(module fs.FS) error {
	calls, err := findCalls(module)
	if err != nil {
		return err
	}
	return errors.Join(
		compareNames(failpointFunction, all.failpoints, calls[failpointFunction]),
		compareNames(counterFunction, all.rarePaths, calls[counterFunction]))
}

func compareNames(function string, entries []entry, positions map[string]token.Position) error {
	var errs []error
	isListed := map[string]bool{}
	for _, entry := range entries {
		isListed[entry.name] = true
		if _, isCalled := positions[entry.name]; !isCalled {
			errs = append(errs, fmt.Errorf("%s: no product code calls %s(%q)", catalogPath, function, entry.name))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(positions)) {
		if !isListed[name] {
			errs = append(errs, fmt.Errorf("%s: %s(%q) has no entry in %s", positions[name], function, name, catalogPath))
		}
	}
	return errors.Join(errs...)
}

// callIndex holds the position of one call per function and name.
type callIndex map[string]map[string]token.Position

func findCalls(module fs.FS) (callIndex, error) {
	calls := callIndex{failpointFunction: {}, counterFunction: {}}
	return calls, fs.WalkDir(module, ".", func(path string, file fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case file.IsDir() && slices.Contains([]string{".git", "build", "node_modules", "testdata"}, file.Name()):
			return fs.SkipDir
		case file.IsDir() || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go"):
			return nil
		}
		return calls.addFile(module, path)
	})
}

func (calls callIndex) addFile(module fs.FS, path string) error {
	source, err := fs.ReadFile(module, path)
	if err != nil {
		return err
	}
	fileSet := token.NewFileSet()
	file, err := parser.ParseFile(fileSet, path, source, parser.SkipObjectResolution)
	if err != nil {
		return err
	}
	for node := range ast.Preorder(file) {
		call, isCall := node.(*ast.CallExpr)
		if !isCall || len(call.Args) != 1 {
			continue
		}
		if positions, isTracked := calls[types.ExprString(call.Fun)]; isTracked {
			position, argument := fileSet.Position(call.Pos()), types.ExprString(call.Args[0])
			name, err := strconv.Unquote(argument)
			if err != nil {
				return fmt.Errorf("%s: name=%s must be a string literal", position, argument)
			}
			positions[name] = position
		}
	}
	return nil
}
