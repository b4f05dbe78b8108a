// Package scan holds accepted reports as the tracker reads them: in batches, each of one site at one time.
// It also says what a single report shows by itself, such as whether its covariance is a filter's.
package scan
