# Questions about lost domains keep a drain from beginning
Cause: stalls. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `b4a655e` first describes it.
**How it showed.** While one libvirtd took over 10 s to answer, and two lost domains waited for room, a drain of other guests made no plan, and gave up after 2 minutes.
**What caused it.** The first plan waited until no question to any libvirt was open. Those about the two domains followed each other without end.
**The fix.** It waits for 20 s at most. Later answers cause a new plan, as before.
**The test.** `tests/integration/control/missing_answers_test.cc::QuestionsAboutLostDomainsDoNotKeepADrainFromBeginning`
