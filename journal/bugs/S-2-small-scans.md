# S-2 Revisions dropped the vessels of a site that sends many small scans

**How it showed.** An AIS receiver posted each message as a scan. Of 201 vessels, the revisions of one second showed as few as 65.

**Cause.** To redraw an earlier second, a step searched a site's scans backwards for each label, and gave up after 64.

**Fix.** A site with more than 32 open scans has its reports indexed by label, once for a step and only if one is looked for. The search is
then a binary one, and never gives up.

**Cost.** A sort of such a site's open reports in each step that needs it.

**Test.** `TestARevisionLosesNoVesselOfASiteThatSendsEachMessageAsAScan`.

**Attacked.** A receiver sent 5 to 100 scans a second, up to 9 s late or 1.5 s early and out of order, of up to 400 vessels in four sectors, some at a border. In eight runs, every revision of 20 seconds had exactly the right number of tracks.
