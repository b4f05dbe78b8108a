# T-1000 A craft that turned across a line raised no alert

**Found** by scripted scenes of class B craft beyond radar, played through `fuse` and a node.

**How it showed.** 8 to 16 of 30 craft that turned across a zone's line between two fixes raised nothing.

**Cause.** The way was drawn from the last second's prediction, and had to fit one second's run. So the fix that showed the turn was a jump.

**Fix.** A vessel keeps its `Plot`: where it was shown with its last measurement. Each new fix is judged from there, with the run that the time since allows, at the faster of the two speeds.
The prediction is still judged between fixes, so a straight crossing is raised as soon as before. A crossing that the prediction has raised is not raised again.

**Not taken.** To judge only at fixes delays every alert by up to 30 s. To keep the way from the prediction, with a longer run, misses a craft that turns through a narrow gate.

**Test.** `TestALineIsJudgedFromFixToFix`.

**Cost.** A prediction that crosses while the craft turns away still raises one alert. [measured-rules.md](../measured-rules.md) has the counts.
