// Package conditions decides when something that is amiss has lasted long enough to raise an alert, and when that ends.
// It also bounds how many conditions are followed, and shares that room among the sites.
package conditions
