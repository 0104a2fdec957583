# A member of the store that was away briefly passes the cap
Cause: cap. State: fixed.

**Found by.** A developer, by reading.
**How it showed.** Sixteen transactions of 500 kB put 65 Mbit into one second of a member whose rack kept 36. No absence was needed: any burst did it.
**What caused it.** The relay had a limit only while a member was behind, and the proof that it was not lasted 1.5 s.
**What was weighed.** A shorter proof only shrinks the burst. [A constant limit had been rejected](../lowest-cap.md#enforcing-the-room), since heartbeats would wait behind a busy store's writes, and an election begins after 0.5 s.
**The fix.** The relay always has its limit, and the code that followed who is behind has gone. Heartbeats have a connection of their own, so 32 KiB of the room are kept for pieces of up to 256 bytes.
If no control host stands in a rack, there is no limit at all.
**Its cost.** With a control host in a rack, the store writes at most about 1 MB a second while its database is under 640 KiB, 4 MB at 2.5 MiB, and 14 MB at 16 MiB. A pause that meets a larger burst waits for up to 1.1 s.
**The test.** `test_cap.py::test_a_member_that_is_up_to_date_gets_a_burst_within_the_reserve`
