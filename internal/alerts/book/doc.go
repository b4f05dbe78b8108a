// Package book lists the alerts that have been raised and the operators' acts. Notes, zones and acknowledgements are read off those,
// for any time. A note follows its vessel through changes of id.
package book
