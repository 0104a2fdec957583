# A host is called safe while its cell is down and a resize is not confirmed
Cause: safe. State: fixed.

**Found by.** An independent review on a real cloud.
**How it showed.** The drain said "Safe to switch off" within a second, although the instance could still be reverted to that host.
**What caused it.** Nova leaves a cell that is down out of its lists, and answers 200. So the migration's allocation passed for a leaked one. A service of that cell has no id, and passed for disabled. By reading, 1,000 later migrations hid a resize too, since only the first page was read.
**The fix.** An empty list of migrations counts only if it is still empty after the host's service has been seen with its id. A cordon is not taken as told while that id is missing. All pages are read.
**The test.** `NovaTest.IsNotSafeWhileItsCellIsDown`, `NovaTest.ACordonWaitsForACellThatIsDown`, `NovaClient.ReadsEveryPageOfAHostsMigrations`.
**What it cost.** Two more calls to Nova for each empty list.
