# E-714 A beacon's MAYDAY text was dropped if it had the word OFF or TEST

**Found by** an independent test of the clients and connectors.

**How it showed.** "MAYDAY MOB OFF DOVER" and "MAYDAY THIS IS NOT A TEST", from a beacon's MMSI, raised nothing.

**Cause.** Either word, anywhere in the text, was taken for the beacon's standing down.

**Fix.** Only the fixed texts are passed over, such as "SART TEST" and "MOB OFF". Any other is a call if it has words for distress, and else a safety text (`judgeBeaconText`).

**Cost.** A beacon whose test has other words raises a caution, or an emergency if they are such as "MAN OVERBOARD TEST".

**Test.** Four more cases in the table of `site/calls_test.go`.

**What failed.** An independent test saw the first fix make emergencies of "MOB SWITCHED OFF" and "MOB CANCEL - SWITCHED OFF". A leading MOB now only names the device, and CANCEL goes before the other words.
