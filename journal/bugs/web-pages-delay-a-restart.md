# Open web pages delay a guest's restart while a drained rack is off
Cause: down. State: gone with its feature.

**Found by.** An independent review of the clients and the API.
**How it showed.** A drained rack of 32 hosts was off, the power probe took 3 s, and three web pages were open. Another host lost power, and its guest stayed down for 139 s. `gangway drains list` failed.
**What caused it.** Each list of the drains probed each of those hosts anew, even after its client had gone. A restart's probe waited in the same queue.
**The fix.** All who wait for one host share its next probe, and they queue apart from restarts. The guest was back after 13 s. With such a probe a list of the drains still takes 12 to 26 s, so the web page often gives its request up. With one host and a probe of 12 s, the list took 24 s, and `gangway drains list` gave up after 60 s.
**The test.** `tests/defects/down/web_pages_delay_a_restart.py`, which is slow; for what is left, `tests/defects/answers/slow_probe_keeps_drains_from_the_web_page.py`
**How it ended.** The power probe is gone. A site's fencing calls `gangway host confirm-off`.
