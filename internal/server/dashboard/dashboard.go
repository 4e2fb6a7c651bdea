// Package dashboard holds the embedded status page and computes the documents that it polls. It
// sends nothing while no page is open, and all pages of one node share one set of reads.
package dashboard

import (
	"embed"
	"path"

	"github.com/escrowd/escrowd/internal/cluster/credentials"
	"github.com/escrowd/escrowd/internal/cluster/topology"
	"github.com/escrowd/escrowd/internal/server/poolview"
)

// ContentSecurityPolicy allows only the page's own files, forbids every API that parses a string as
// HTML, and keeps a foreign page from framing the fault buttons.
const ContentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static/*.html static/*.css static/*.js static/*.svg
var assets embed.FS

// contentTypes replaces package mime, whose results depend on the host's files.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".svg":  "image/svg+xml",
}

// ReadAsset returns one file of the page, or a page of the manual.
func ReadAsset(name string) (content []byte, contentType string, found bool) {
	if path.Ext(name) == ".md" {
		content, found = getManualPages()[name]
		return content, contentTypes[".html"], found
	}
	content, err := assets.ReadFile("static/" + name)
	return content, contentTypes[path.Ext(name)], err == nil
}

// Config holds the parameters of a Dashboard.
type Config struct {
	GetCluster func() *topology.Cluster
	View       *poolview.View
	// Credentials verifies the other nodes' certificates. It is nil for plaintext.
	Credentials *credentials.Store
	// DevCluster is nil outside dev clusters.
	DevCluster *DevCluster
}

// Dashboard is safe for concurrent use.
type Dashboard struct {
	config  Config
	reports reportCache
	ranking poolRanking
	catalog catalogSorter
}

// New returns the dashboard of one node.
func New(config Config) *Dashboard {
	return &Dashboard{
		config:  config,
		reports: reportCache{credentials: config.Credentials, sources: map[string]*reportSource{}},
		catalog: catalogSorter{listPools: config.View.ListPools},
	}
}
