// Package extent measures each vessel's length and axis, from its broadcast and from how its echoes scatter. Package hull has the geometry.
package extent
