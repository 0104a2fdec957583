# A disputed backup starts a second copy of a settled domain
Cause: doubled. State: fixed.

**Found by.** An independent review of the store.
**How it showed.** A source returned while two hosts disputed a backup, and started a domain that `vm settle` had given to another host.
**What caused it.** A host with an old mark was answered whatever the disputes.
**The fix.** Such a store answers only calls about membership. On probation it decides no domain's move, and shows no verdict.
**The test.** `ServiceTest.ARestoredStoreAnswersNoHostAboutItsGuestsWhateverItsMark`, `tests/defects/store/disputed_backup_starts_a_settled_domain_again.py`
