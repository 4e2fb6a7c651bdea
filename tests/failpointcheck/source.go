package main

import (
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"slices"
	"strconv"
	"strings"
)

const (
	failpointFunction = "failpoint.IsEnabled"
	counterFunction   = "failpoint.Count"
)

// call is a use of package failpoint in the product code.
type call struct {
	function, name string
	start, end     token.Position
}

// sourceIndex describes the product code's use of package failpoint.
type sourceIndex struct {
	calls []call
	// isFailpointOnly is set for each "path:line" that runs only if a failpoint is enabled.
	isFailpointOnly map[string]bool
}

// compareWithSource returns an error unless the product code uses exactly the catalog's names.
func (all catalog) compareWithSource(source *sourceIndex) error {
	return errors.Join(source.compareNames(failpointFunction, all.failpoints), source.compareNames(counterFunction, all.rarePaths))
}

func (source *sourceIndex) compareNames(function string, entries []entry) error {
	var errs []error
	for _, entry := range entries {
		if !slices.ContainsFunc(source.calls, func(call call) bool { return call.function == function && call.name == entry.name }) {
			errs = append(errs, fmt.Errorf("%s: no product code calls %s(%q)", catalogPath, function, entry.name))
		}
	}
	for _, call := range source.calls {
		if call.function == function && !hasName(entries, call.name) {
			errs = append(errs, fmt.Errorf("%s: %s(%q) has no entry in %s", call.start, function, call.name, catalogPath))
		}
	}
	return errors.Join(errs...)
}

func hasName(entries []entry, name string) bool {
	return slices.ContainsFunc(entries, func(entry entry) bool { return entry.name == name })
}

func indexSource(module fs.FS) (*sourceIndex, error) {
	source := &sourceIndex{isFailpointOnly: map[string]bool{}}
	return source, fs.WalkDir(module, ".", func(path string, file fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case file.IsDir() && slices.Contains([]string{".git", "build", "node_modules", "testdata"}, file.Name()):
			return fs.SkipDir
		case file.IsDir() || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go"):
			return nil
		}
		return source.addFile(module, path)
	})
}

func (source *sourceIndex) addFile(module fs.FS, path string) error {
	text, err := fs.ReadFile(module, path)
	if err != nil {
		return err
	}
	fileSet := token.NewFileSet()
	file, err := parser.ParseFile(fileSet, path, text, parser.SkipObjectResolution)
	if err != nil {
		return err
	}
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.IfStmt:
			if requiresFailpoint(node.Cond) {
				for line := fileSet.Position(node.Body.Lbrace).Line + 1; line < fileSet.Position(node.Body.Rbrace).Line; line++ {
					source.isFailpointOnly[fmt.Sprintf("%s:%d", path, line)] = true
				}
			}
		case *ast.CallExpr:
			if function := types.ExprString(node.Fun); (function == failpointFunction || function == counterFunction) && len(node.Args) == 1 {
				start, argument := fileSet.Position(node.Pos()), types.ExprString(node.Args[0])
				name, err := strconv.Unquote(argument)
				if err != nil {
					return fmt.Errorf("%s: name=%s must be a string literal", start, argument)
				}
				source.calls = append(source.calls, call{function, name, start, fileSet.Position(node.End())})
			}
		}
	}
	return nil
}

// requiresFailpoint reports whether a condition is a failpoint, or a conjunction that includes one.
func requiresFailpoint(condition ast.Expr) bool {
	switch condition := condition.(type) {
	case *ast.CallExpr:
		return types.ExprString(condition.Fun) == failpointFunction
	case *ast.BinaryExpr:
		return condition.Op == token.LAND && (requiresFailpoint(condition.X) || requiresFailpoint(condition.Y))
	default:
		return false
	}
}
