// Package judge decides what each vessel is called by its transponder, how likely it is to exist, and whether it is shown.
package judge
