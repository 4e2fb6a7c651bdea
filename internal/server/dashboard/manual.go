package dashboard

import (
	"bytes"
	"io/fs"
	"sync"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/parser"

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
		page := bytes.NewBufferString(manualPageHead)
		_ = markdown.Convert(source, page)
		pages[name] = page.Bytes()
	}
	return pages
})
