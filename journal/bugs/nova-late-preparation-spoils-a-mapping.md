# A destination that returns spoils a volume's mapping, and a reboot leaves the guest down
Cause: down. State: fixed.

**Found by.** An independent review on a real cloud.
**How it showed.** With a path for each host, as iSCSI has, the next hard reboot opened the path of a host that the instance had never reached.
**What caused it.** An old `pre_live_migration` was still queued. The driver refused it only after Nova had saved that host's `connection_info`.
**The fix.** The gate refuses it before any of Nova's code runs: see [nova-late-steps.md](../nova-late-steps.md).
**The test.** `test_no_message_of_an_earlier_migration_acts` in `tests/nova/step_cases.py`.
**What it cost.** Nothing more.
