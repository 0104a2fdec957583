# A large reply of OpenStack's passes the cap
Cause: cap. State: fixed.

**Found by.** Reading the code.
**How it showed.** It was never measured.
**What caused it.** A call was charged to the control host's rack only when it had ended.
**The fix.** Replies are [read as grants come](../nova.md#the-cap).
**The test.** `NovaClient.ALongReplyCrossesOnlyAsRoomIsGranted`
