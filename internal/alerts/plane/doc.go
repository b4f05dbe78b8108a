// Package plane is the geometry of alerts: places, velocities and hulls, on a sea that is flat for a few miles.
package plane
