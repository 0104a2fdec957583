# Any tenant can keep a host from being safe with one port
Cause: stalls. State: fixed.

**Found by.** An independent review on a real cloud.
**How it showed.** A member of another project made a port whose `device_id` was the instance's. The drain gave up, or after a rollback every order for the instance waited. Seventy hard reboots then held up the whole nova-compute.
**What caused it.** The repair took every port with that id, and repeated Neutron's 400 without end. Each waiting order held one of the threads that answer the queue.
**The fix.** It takes only ports with a compute owner that are attached to the instance or belong to its project. A 400 or 404 skips that port and is logged. A reboot or a deletion that is already waiting is not held a second time.
**The test.** The tests of ports, and `test_repeated_orders_do_not_take_all_threads`, in `tests/nova/repair_cases.py`.
**What it cost.** A skipped port may keep a binding, which only nova-compute's log reports.
