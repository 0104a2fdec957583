# A domain that was migrated on as it arrived is down, and the list gives no reason
Cause: answers. State: gone with its feature.

**Found by.** The simulator: seed 10085950, with `--domains`. It fails at `15908963` too.
**How it showed.** A domain was migrated on before a move's destination had defined it, and its source kept the definition. Several hosts were cut off, and one lost power. The domain then ran nowhere, and for 15 s `vm list` gave no reason. The run ends there, so we do not know whether it would have been started again.
**What caused it.** That is not known. It has not been tried with real daemons.
**What was tried.** Nothing. It was found after the last change of the code.
**The test.** `tests/defects/answers/domain_that_is_migrated_on_is_down_without_a_reason.py`
**How it ended.** A domain has no record outside a move, and so is never listed as down. The cause was not traced.
