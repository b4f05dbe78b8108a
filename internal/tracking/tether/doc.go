// Package tether finds the groups that are no vessel of their own: a source that has drifted, a tracker's double, a broadcast that has left
// its echo, or one end of a long hull. Each becomes the guest of the vessel that it belongs to.
package tether
