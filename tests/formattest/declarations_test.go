package formattest

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	codecPattern    = regexp.MustCompile(`(?m)^func \(z \*(\w+)\) UnmarshalMsg`)
	vartuplePattern = regexp.MustCompile(`(?m)^//msgp:vartuple (.*)`)
	// replacedTypePattern matches a type that is declared in another file than the codec that uses it.
	replacedTypePattern = regexp.MustCompile(`(?m)^//msgp:replace (\w+) `)
	// keyPrefixPattern matches the names of the constants that start the keys of rows and records.
	keyPrefixPattern = regexp.MustCompile(`(Row|Record)Prefix$`)
)

// listDeclarations returns one line for each field of an encoded struct, and for each encoded constant, in the source
// files of one package. It also returns the encoded structs that cannot gain a field.
func listDeclarations(t *testing.T, sources ...string) (lines, fixedStructs []string) {
	listNames := func(pattern *regexp.Regexp) (names []string) {
		for _, match := range pattern.FindAllStringSubmatch(strings.Join(sources, "\n"), -1) {
			names = append(names, strings.Fields(match[1])...)
		}
		return names
	}
	// No generated codec of their own package names the last two types.
	encodedTypes := slices.Concat(listNames(codecPattern), listNames(replacedTypePattern), []string{"operationKind", "EventType"})
	extensibleTypes := listNames(vartuplePattern)
	for _, source := range sources {
		file, err := parser.ParseFile(token.NewFileSet(), "", source, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.GenDecl:
				if node.Tok == token.CONST {
					lines = append(lines, listConstants(node, encodedTypes)...)
				}
			case *ast.TypeSpec:
				if structType, isStruct := node.Type.(*ast.StructType); isStruct && slices.Contains(encodedTypes, node.Name.Name) {
					lines = append(lines, listFields(node.Name.Name, structType)...)
					if !slices.Contains(extensibleTypes, node.Name.Name) {
						fixedStructs = append(fixedStructs, node.Name.Name)
					}
				}
			}
		}
	}
	return lines, fixedStructs
}

func listFields(structName string, structType *ast.StructType) (lines []string) {
	for _, field := range structType.Fields.List {
		if field.Tag != nil && strings.Contains(field.Tag.Value, `msg:"-"`) {
			continue
		}
		names := field.Names
		if names == nil {
			names = []*ast.Ident{{Name: "(embedded)"}}
		}
		for _, name := range names {
			lines = append(lines, fmt.Sprintf("%s[%d] %s %s", structName, len(lines), name, types.ExprString(field.Type)))
		}
	}
	return lines
}

func listConstants(block *ast.GenDecl, encodedTypes []string) (lines []string) {
	var explicit *ast.ValueSpec // A constant without a value repeats the last type and expression.
	for specIndex, spec := range block.Specs {
		constants := spec.(*ast.ValueSpec)
		if constants.Values != nil {
			explicit = constants
		}
		for nameIndex, name := range constants.Names {
			if slices.Contains(encodedTypes, fmt.Sprint(explicit.Type)) || keyPrefixPattern.MatchString(name.Name) {
				value := strings.ReplaceAll(types.ExprString(explicit.Values[nameIndex]), "iota", fmt.Sprint(specIndex))
				lines = append(lines, fmt.Sprintf("%s = %s", name, value))
			}
		}
	}
	return lines
}
