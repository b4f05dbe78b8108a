// Package calls is the calls for help: what one says, how long it stands, and which alerts are of one call. It knows no tracks.
// Package detect matches calls to vessels.
package calls
