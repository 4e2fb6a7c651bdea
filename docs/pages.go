// Package docs embeds the manual, so that a node can show the runbook of its own release during an outage.
package docs

import "embed"

// Pages holds the Markdown files.
//
//go:embed *.md
var Pages embed.FS
