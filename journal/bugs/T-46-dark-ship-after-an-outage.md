# T-46 After an outage of two minutes, a ship that had switched off lost its MMSI and its alert

**Found by** the tester of the promises.

**How it showed.** It came back under its id, with no `mmsi` or name. Its `ais_off` alert had ended, and no new one came. An outage of 40 s did no harm.

**Cause.** The list of vessels that have gone kept only what is needed to know them again. And the watch raises a switch-off only if the receiver has worked ever since.

**Fix.** That list keeps what a dark vessel last broadcast, and the watch remembers that a silence has raised an alert.

**Cost.** The alert is raised anew, 20 s after the ship's return. The checkpoint has three more fields.

**Test.** `TestASwitchOffStaysOpenThroughAnUpgradeASkipOrAnOutage`, whose new case failed first.

**Attacked** on live clusters. The ship still lost its MMSI after 15 s in a radar shadow, or if it switched off during the outage. Both are mended (`TestAShipThatHasSwitchedOffKeepsItsMMSIThroughAShadowOrAnOutage`).
One that switches off during an outage still raises no alert, as when its receiver fails.
