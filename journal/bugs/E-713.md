# E-713 A failed receiver's GNS silenced a fixed radar

**Found by** an independent test of the clients and connectors.

**How it showed.** After two bad fixes, GNS said `NN` and held its position. All the radar's targets were refused.

**Cause.** Only one letter was understood as no fix, and only in one field.

**Fix.** A status of nothing but void letters is no fix, in GNS, GGA, VTG and both fields of RMC and GLL.

**What failed.** Taking an estimate for no fix too ([E-791](E-791.md)).

**Test.** `TestEveryWayToSayNoFixForgivesAFailingReceiver`.
