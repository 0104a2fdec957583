# A drain gives up while an optional medium is read
Cause: stalls. State: open.

**Found by.** An independent review of the checks of next boots and settled definitions.
**How it showed.** A running domain had a large medium with `startupPolicy='optional'` for its next boot, and each host had a true copy. The drain gave up while they were read.
**What caused it.** `NextBoot` has such a medium compared in full, but gives it no need `content`, by which alone `CopyGate` and the dry run find it.
**The test.** `tests/defects/belongings/drain_gives_up_while_an_optional_medium_is_read.py`
