# T-1002 One lost broadcast took an anchored ship out of `collision`

**Found** by a scripted scene, played through `fuse` and a node.

**How it showed.** A ferry ran into a tanker at anchor, 80 s after one of its messages was lost, with no alert.

**Cause.** Any coasting track was taken for "maybe no vessel".

**Fix.** A ship that has broadcast its MMSI for 10 s counts while it is shown, for `collision`, `anchor`, `rendezvous` and zones. Its ellipse already lowers the chance of a pass. Zones wait for the next fix of one that coasts while moving.

**Test.** `TestAShipWhoseBroadcastWasLostCanStillBeRunDown`.

**Cost.** See [measured-rules.md](../measured-rules.md).
