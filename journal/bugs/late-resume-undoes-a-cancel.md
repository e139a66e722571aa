# A late resume undid a cancel

**How it showed.** `drain resume` was held up while another drain of the host was started and cancelled. It then moved the VM. A
tester of the clients found it.

**Cause.** Only a start yielded to later cancels and pauses of its hosts' drains.

**Fix.** A resume does too.

**Test.** The script of this name.
