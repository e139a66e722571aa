# A guest that had switched itself off was booted again

**How it showed.** A guest powered off while the controllers were down, and its agent was restarted. An independent test of real guests
found it. Another found that no restart was needed if the guest's last move had yet to be recorded.

**Cause.** One agent's memory held the fact, for one epoch of the record.

**Fix.** The end file on the storage says `powered_off`, and any host reads it before it asks to restart a real guest. A note in the run
folder would have been lost with the host, and would not have reached the source.

**Test.** The script of this name, `guest-that-switches-off-on-arrival-boots-again` and `SwitchedOffGuest.*`.

**What is left.** `baton-qemu` now writes the end file itself if the agent is down, and the agent tells the store if the storage is away. If the host can reach neither the storage nor a controller, and then
dies, that still looks like a crash: nothing that survives a fence has the fact. A note on the host's disk would cover only a host that comes back, and was not built. `SwitchedOffGuest.StaysOffIfItsHostDies…` is expected to fail.

**A bug in the fix.** After a restore, a crash just as the guest was being started made the old end file count again (`started-guest-stays-off-after-a-restore`, from an
independent test). An end from another lineage now counts only from `vm recover` until the record hears of a stop or a start.
