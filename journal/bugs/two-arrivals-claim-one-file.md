# An arrival takes a file of another arrival, or of a neighbour's next boot
Cause: disks. State: fixed.

**Found by.** An independent review of `67402373`.
**How it showed.** A moved definition had another domain's variables. Other arrivals took a neighbour's added disk, and its backup's socket.
**What caused it.** Nothing kept two arrivals apart between the check and the definition. Only a running neighbour's live XML was read.
**The fix.** `ArrivalClaim` lets one arrival at a time have a name. The check reads a neighbour's definition and its backup too.
**The test.** `tests/defects/belongings/moved_definition_gets_anothers_variables.py`, `tests/defects/belongings/arriving_domain_takes_a_neighbours_disk_and_socket.py`
