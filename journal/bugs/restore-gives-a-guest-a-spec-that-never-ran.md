# A recovered guest got a spec with which it had never run

**How it showed.** A guest was given a wrong disk, its start failed, and the operator set the right one again. After a restore, `vm recover` put the wrong one back. Found by an independent test of [the fix that caused it](recovered-guest-boots-from-the-disk-it-has-left.md), before that was released.

**Cause.** We had taken the last claim for the owner's last wish, even if its process never ran. But a failed start is just what an owner corrects next, and that writes no claim.

**Fix.** The spec is that of the last process that ran. The inquiry reads back past failed starts for it, and still takes a stop from the newest claim.

**Test.** The script of this name, and `GuestWithAnotherSpec.GetsNoneFromAStartThatFailed`.

**What is left.** If another VM has had the name since, and the guest's own last start had failed, it may keep the backup's spec.
