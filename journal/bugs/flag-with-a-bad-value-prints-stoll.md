# A flag with a bad value prints "stoll"
Cause: answers. State: fixed.

**Found by.** An independent review of the clients.
**How it showed.** `gangway group set web --separate-hosts=maybe` printed "stoll" and exited with 1. So did `vm label` with `--isolated=maybe`.
**What caused it.** CLI11 gives a value that it does not know to `std::stoll`, and lets the exception pass.
**The fix.** The value of every flag is checked first. A bad one is named, and the status is 2.
**Its cost.** Rare spellings that CLI11 took, such as `=y`, `=enable` or `=2`, are refused. Use `true`, `false`, `yes`, `no`, `on`, `off`, `1` or `0`.
**The test.** `test_a_flag_is_true_or_false` in `tests/e2e/test_command_line.py`
