# A restore switched off a guest that had been started since the backup

**How it showed.** A real guest was stopped when the backup was taken, and was started later. Seconds after the restore its host cut its power.
Found by an independent test of the operator's tools. A rollback that nobody announced did the same, and so did `vm adopt`.

**Cause.** A record that was made to follow a running copy kept its `power`, `restart_epoch` and `restart_elsewhere`. It also kept an old ending's
`never_granted`, which could have let a paused source resume over disks that its destination had written. That was found by reading.

**Fix.** A record that follows a copy has its power on. Orders to restart go with the attempts, as does `never_granted`.
[what-orders-a-vms-end.md](../what-orders-a-vms-end.md) has the rule.

**Test.** The script of this name; `tests/qemu/test_orders.py`; and `tests/control/restored_records_test.cc`, which fails for any field or key that nobody has classed.
