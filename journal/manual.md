# A manual of half the length

**The problem.** The guides had grown to 60,000 words, since each fix added its exception to the page that a newcomer reads first. The budget is 28,000. Yet no limit, format or upgrade step that still holds may be lost.

| option | why not, or what it gave |
| --- | --- |
| Shorten every sentence | They were already terse, and that is what made them hard. It would not have saved a tenth |
| Delete the rare cases | An administrator in one of them has nothing else |
| **Keep what a reader does in the guide, and move exact rules beside their code** | Chosen. The guides have 27,300 words, with the new features. About 43,000 are in READMEs of the packages, linked from the sentence that sums them up, and in [the list of promises](promise-list.md) and [of changes](changes.md) |

So the project has no fewer words than before: a newcomer meets two fifths of them. The moved text was not rewritten, and is still dense.
The pages on scoring, load, scenarios, the log and the compact stream moved whole, since only contributors read them. A release's archive has them all, and the test of links covers them.
