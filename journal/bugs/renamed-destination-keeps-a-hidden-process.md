# A renamed destination kept a hidden process

**How it showed.** A destination's agent died in a handover, and came back under a new name. Its `baton-qemu`, which had never run the guest, was neither listed nor ended.
Found by an independent check of clients' requests.

**Cause.** Such a process is ended once the storage has its end. No claim named the new host, so there was nothing to write, and no write's answer made the agent look again.

**Fix.** The agent looks again at once whenever its last call turns out to be needless.

**Test.** The script of this name.
