# A guest that was switched off was listed as running

**How it showed.** While its host's mount was read-only, a guest stayed `running` after `vm stop --force`, and `vm restart` was accepted and never made. Found by an independent record of clients' requests.

**Cause.** The report of a power-off waits until the storage has it. Nothing else told the controller that the process was gone.

**Fix.** While that report is held up, the host reports the process as stopped.

**Test.** The script of this name.
