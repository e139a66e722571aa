# A hung QEMU is called device 0 (open)

**How it shows.** A real guest's QEMU hangs, and its migration fails with "device 0 hung" and the advice to check that device, though the guest has none. Found by an independent test of the operator's tasks.

**Cause.** QEMU's stream travels as the VM's last device. `Sender::hung` reports its number, and `Source::on_trouble` names that as it would any device.

**No fix was tried.** The failure is right, and only its words mislead. `on_trouble` could tell the stream's number from the spec, and name QEMU.

**Test.** The script of this name, which is expected to fail.
