package api

import _ "embed" // for OpenAPI

// OpenAPI describes the HTTP interface, in YAML. Nodes refuse any query parameter that it does not list.
//
//go:embed openapi.yaml
var OpenAPI string
