# A hung QEMU is called device 0

**How it shows.** A real guest's QEMU hangs, and its migration fails with "device 0 hung" and the advice to check that device, though the guest has none. Found by an independent test of the operator's tasks.

**Cause.** QEMU's stream travels as the VM's last device. `Sender::hung` reports its number, and `Source::on_trouble` names that as it would any device.

**Fix.** The source names QEMU, and leaves the stream out of a failure's devices and of its progress.

**Test.** The script of this name.
