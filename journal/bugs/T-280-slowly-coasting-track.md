# T-280 A coasting track whose ellipse grew slowly passed for a measured one

**Found by** an independent test of the fusion's fixes.

**How it showed.** A radar carried a sunk vessel on, and its variance grew by 0.05 to 0.2% a second. Through `fuse`, it was still shown 195 s later. 18c5b366 dropped it after 21 s.

**Cause.** [T-90's](T-90-finals-that-lacked-tracks.md) fix took all such slow growth for a steady ship that leaves a radar which rounds its velocities.

**Fix.** Such a ship's echoes still move its position. A track that used to be moved so, and now lies just where its velocity takes it, is coasting. It is dropped after 25 to 29 s.

**What is left.** A track whose position has never been noisy gives nothing to go by, and is shown.

**Test.** `TestATrackThatCoastsWithASlowlyGrowingEllipseIsDropped`.
