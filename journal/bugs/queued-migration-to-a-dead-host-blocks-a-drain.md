# A queued migration to a dead host blocked a drain

**How it showed.** A migration was queued when the host that it named died. It held its VM for ever, so a drain of the VM's own
host never ended, beside empty hosts. A tester of the core found it.

**Cause.** The deadline of a queued migration is not running, and only the wait for a source had a limit of its own.

**Fix.** It fails with `peer_lost` once the host that it names has been unreachable for its deadline and 15 s, as for a source.

**Test.** The script of this name.
