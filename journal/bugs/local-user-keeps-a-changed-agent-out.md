# Any account can keep an agent out, if the host's agents have differed (open)

After an agent's user had changed, another account's lock kept the next agent out. It is the same after an upgrade or a
restore, until the host reboots.

The kernel does not say whose a lock is, and such an agent cannot be sure that `/proc` shows it all the host's processes.

No fix was built: a lock that is wrongly ignored runs a VM twice. An agent that finds no unknown lock, and sees every
adopted VM in `/proc`, could make the claim afresh. That would leave only the first restart exposed. Until then, end the
process that holds the lock.

`tests/reproductions/security/local-user-keeps-a-changed-agent-out.py` shows it, and is expected to fail.
