package dashboard

import (
	"bytes"
	"io/fs"
	"net/url"
	"slices"
	"sync"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/parser"
	"github.com/yuin/goldmark/text"

	"github.com/escrowd/escrowd/docs"
)

const manualPageHead = `<!doctype html><html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width, initial-scale=1">` +
	`<title>escrowd manual</title><link rel="icon" href="icon.svg"><link rel="stylesheet" href="manual.css">`

// getManualPages returns the HTML of each page by its file name, which keeps the links between pages valid.
var getManualPages = sync.OnceValue(func() map[string][]byte {
	markdown := goldmark.New(goldmark.WithExtensions(extension.Table), goldmark.WithParserOptions(parser.WithAutoHeadingID()))
	pages := map[string][]byte{}
	names, _ := fs.Glob(docs.Pages, "*.md") // Neither an embedded file nor a buffer can fail.
	for _, name := range names {
		source, _ := docs.Pages.ReadFile(name)
		document, page := markdown.Parser().Parse(text.NewReader(source)), bytes.NewBufferString(manualPageHead)
		unwrapUnservedLinks(document, names)
		_ = markdown.Renderer().Render(page, source, document)
		pages[name] = page.Bytes()
	}
	return pages
})

// unwrapUnservedLinks replaces each link or image below parent with its text, if its target is a file outside pageNames.
func unwrapUnservedLinks(parent ast.Node, pageNames []string) {
	var next ast.Node
	for node := parent.FirstChild(); node != nil; node = next {
		next = node.NextSibling()
		unwrapUnservedLinks(node, pageNames)
		var destination []byte
		switch link := node.(type) {
		case *ast.Link:
			destination = link.Destination
		case *ast.Image:
			destination = link.Destination
		}
		if target, err := url.Parse(string(destination)); err != nil || target.IsAbs() || target.Path == "" || slices.Contains(pageNames, target.Path) {
			continue
		}
		for node.HasChildren() {
			parent.InsertBefore(parent, node, node.FirstChild())
		}
		parent.RemoveChild(parent, node)
	}
}
