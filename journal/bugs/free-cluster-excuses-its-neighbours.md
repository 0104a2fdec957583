# One free cluster hides an unseen write to the clusters beside it
Cause: disks. State: fixed.

**Found by.** An independent test of local disks, by reading.
**How it showed.** A write to a free cluster of a qcow2 image and to the used one behind it went unreported, and the file became an ordinary `.old` copy.
**What caused it.** The source's last check asked once for each run of differing chunks whether it had a free cluster.
**The fix.** It asks for each chunk. An image with clusters under 64 KiB can still hide a write in the chunk of a free one.
**The test.** `tests/e2e/test_check_of_left_disks.py::test_only_the_free_clusters_of_an_image_may_differ`
