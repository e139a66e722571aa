# A sound host on which no guest ran was cut

**How it showed.** A host that took longer than the wait to reboot was cut and left off. So was one that was given a VM while its agent was down.
Found by an independent test of fencing. The manual had excused both.

**Cause.** The beat showed only that guests ran, so a sound machine with none looked hung.

**Fix.** An empty host beats too, and `baton-beat` withdraws the beat before it ends. An agent that is told to stop leaves notice, which gives the host
20 minutes. [The rule](../what-cuts-power.md) has the options, and what still looks like a hang.

**Test.** `test_a_host_that_reboots_slowly_is_left_on_and_its_next_run_is_cut_if_it_hangs` and
`test_a_host_with_no_guest_and_no_agent_is_left_on_though_a_vm_should_run_there`.

**Cost.** Such a host's VMs stay down for longer, and Baton pages. An agent takes up to 250 ms longer to stop, or 3 s if the storage hangs.
