# A hook is told that a settled guest has stopped
Cause: answers. State: open.

**Found by.** An independent review of the checks of next boots and settled definitions.
**How it showed.** After a restore, `vm settle --all` gave a domain to the host that ran it. The source's `after_move` got `stopped`, and no host.
**What caused it.** `awarded()` marks each award as shut off, even if the keeper runs the domain.
**The test.** `tests/defects/answers/hook_is_told_that_a_settled_guest_has_stopped.py`
