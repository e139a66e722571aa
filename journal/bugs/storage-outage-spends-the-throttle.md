# A passing fault used up a guest's throttling, and the migration then failed

**How it showed.** The storage was read-only for 8 s. Long after it was back, the migration failed as `stalled` and blamed a device. An independent test
of the core found that, and later ones found the same with a destination whose agent or VM process was stopped for a few seconds, and with a link that was dark for one.

**Cause.** The source throttled the guest while no pause could follow. It checked only that the record was armed.

**Fix.** The throttle also waits for the claim. While it is on, the source pings every 25 ms, and the destination's answer says whether the VM's process
and the mount answer too. Five pings without a good answer lift the throttle until one comes. Peers of an older version answer for their agent alone.

The simulator then found a second way: an agent that has been stopped counts as late, so the pause was postponed with the throttle on. It is no longer postponed if that would use the throttle up.

**Turned down, on paper.** To lift it whenever a turn or a load is overdue needs no new field. But a turn is also late behind other VMs, and a guest whose throttle was lifted
in that line would never be ready when its turn came.

**Cost.** A silence still costs the guest 100 ms of its allowance, and what the throttle had gained. So one that has used over half of what it had stays on.

**Tests.** The script of this name, `dark-link-spends-the-throttle`, and `Throttle.*` in the simulator.
