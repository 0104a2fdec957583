# Two `vm settle` at once make a domain startable on two hosts
Cause: doubled. State: fixed.

**Found by.** The simulator, at `8e736679`, with `--lost-hosts --seed 60021064`.
**How it showed.** One request settled the domain on its source. Another then gave it to a third host.
**What caused it.** The second request's survey still showed the source's move file, and the store had the move as settled. So it looked unknown, and the source looked fenced.
**The fix.** A request surveys again if the record of an unknown move is newer than its survey. `--all` refuses that domain.
**The test.** `DomainsTest.ARequestWhoseSurveyIsOvertakenDoesNotSettleTheDomainAgain` holds the answers to one request until the other has ended.
