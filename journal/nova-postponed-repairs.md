# What an order waits for while Neutron or Cinder fails

**The problem.** [An order waits for the repair](nova-gate.md), and the repair is repeated until it succeeds. A storage array that cannot disconnect one volume makes Cinder answer 500 for hours. The owner could then not stop, reboot or delete the instance. Without the driver Nova logs such a failure and goes on.

| option | why not, or why |
|---|---|
| Skip 409 and 500, like 400 and 404 | A service that restarts answers 500 too. Nobody would mend that port, and the drain would say "safe" |
| Never wait for those services | The instance's task is what makes the coordinator ask again, if the source is off or the claim is not bound. A short restart would lose that, and orders would fail that now succeed |
| Let only the orders pass that touch no port or volume | A deletion and a hard reboot touch both, and are what an owner tries |
| **Wait 30 s, settle Nova's own records, and mend the rest in the background** | Chosen. The repair was already safe to run late and from any host |

The source keeps its claim until the rest is mended, so the drain still does not say "safe". A note makes the rest outlast a restart. It runs without Nova's lock of the instance, or orders would wait for that.

**A mapping must be right before any order.** If Nova's rollback cannot delete the destination's attachment, it leaves the destination's `connection_info` in the mapping. A reboot would open that path, which may be another volume on this host. The repair takes the right one from Cinder. If Cinder cannot be read, it writes back what the source had before the preparation.

**What is left.** Nobody has those mappings if the source's nova-compute restarts during the preparation, or if the source is off. Orders then wait until Cinder can be read. If the claim was never bound, or the source is off, the coordinator may close its record while a port or an attachment is still being mended. A request that hangs without a timeout still holds the orders.

**A wrong guess.** The background was first meant to repeat the whole repair. But that clears the task `migrating`, and a new migration has its task before its row.
