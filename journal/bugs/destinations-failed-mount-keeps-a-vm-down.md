# A destination's failed mount kept a VM down on its sound source

**How it showed.** The mount failed in precopy, and the VM then crashed, or was stopped and started. It was down until that mount was mended. Found by an independent check of clients' records.

**Cause.** The claim named both hosts, and only the destination could write that its copy had ended.

| Option | Why not, or why |
| --- | --- |
| A new process shuts the destination out, as a resuming guest does | A simulated VM's destination runs before it claims, so it could run twice |
| The source writes the end of a copy that it never granted | It forgets that when its agent restarts, and a third host never knew it |
| **The destination's refusal carries the end, and the host that needs it writes the file** | The word is still that of the process's own host. It is about one token, so no rollback makes it false |

**Fix.** `Leftover.unwritten_end`. The rule of claims is unchanged. A paused source whose destination refuses with a failed mount now resumes too.
A later agent of that host keeps the end in the record until it has reached the storage. An independent test found that it did not (`restarted-destination-erases-its-unwritten-end`).

**What is left.** If the destination's agent also restarts before it has refused, it no longer knows the token, and the VM waits for that mount.
So it does while the controller or either agent is of 0.2.0.

**Tests.** `destinations-failed-mount-keeps-a-crashed-vm-down`, `destinations-failed-mount-refuses-a-guests-start`,
`ClaimantTest.AnEndThatItsHostCannotWrite…`, and `MOUNT_FAILS` in `tests/spin/claims.pml`, which is stuck with `NO_REPORTED_ENDS`.

**Cost.** One more field in a refusal and in the record, only while a mount has failed.
