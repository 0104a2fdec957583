# One gate for Nova's orders, and a repair that cannot act late

**The problem.** An independent review found 13 bugs on a real cloud. Two causes had most of them. The driver surrounded only `destroy` and `reboot`, so any other order acted on the host that the guest had left. And the repair looked at the records once, and changed them seconds later.

**Orders.** We could have surrounded more methods of the driver. But the manager holds the instance's lock by then, and has begun its own steps, such as detaching volumes for a rebuild. The repair could then never take that lock. So the gate stands before the manager's entries, which oslo.messaging looks up by name for each message. An order aborts the move, waits for the records, and is sent on unchanged to the guest's host. A cold migration cannot follow, since its record names its source, and is refused. `entries.py` classes each entry, and `test_nova.py` fails for one that it lacks.

The cost is one read of the instance for each order.

**The repair.** Nova's lock is a lock of one process, and the rival usually runs on another host. Keeping the task `migrating` until the repair has ended would need a copy of Nova's completion. We chose an order of steps. A later migration has its row before it makes any attachment or binding. So if a step lists those first, and then finds no later row, its list has nothing of a rival's.

**What is left.** A binding has no id, only a host. A deletion that is delayed for the length of two migrations could still meet a new one.
