about: So much water that few vessels are near any seam, and the planner may divide there. It is laid over one-sector.yaml.
sea: {length_m: 90000}
strait: {length_m: 3000, vessels: 1}
fleet: {vessels: 12, harbour_share: 0}
receivers: {count: 2}
