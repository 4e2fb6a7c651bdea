package api

import _ "embed" // For OpenAPIDocument.

// OpenAPIDocument describes the HTTP API. Nodes serve it at GET /openapi.yaml.
//
//go:embed openapi.yaml
var OpenAPIDocument []byte
