# `vm reboot` lapses while the guest's starts fail
Cause: down. State: fixed.

**Found by.** An independent check of the promises, with domains. Emulated guests had it too, after `store accept`.
**How it showed.** Gangway said that the start "is tried again", and then waited for silent hosts again.
**What caused it.** The administrator's word counted for 60 s.
**The fix.** It counts until the guest runs. A new coordinator does not know of it, and `vm list` then asks for the command again.
**The test.** `MissingAnswersTest.AnAdministratorsRebootCountsUntilTheGuestRuns`
