# A mistyped drain exits with 0, and a dry run uncordons
Cause: safe. State: fixed.

**Found by.** An independent review of the maintenance commands of `67402373`.
**How it showed.** `drain -h01` printed the help. `uncordon --return=false --dry-run` lifted the cordon.
**What caused it.** The parser read `-h01` as `-h`, and asked only whether `--return` was present.
**The fix.** Such a word is refused, and the options of a return need its value to be true.
**The test.** `tests/defects/safe/drain_exits_with_0_for_an_unset_rack.py`, `tests/defects/safe/dry_run_uncordons_a_drained_rack.py`
