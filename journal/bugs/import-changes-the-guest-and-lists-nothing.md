# An import changed the guest, and listed nothing

**How it showed.** An independent test of imports compared guests with the same domains under libvirt. It also found ordinary domains that were refused, or never started.

| Script | Cause | Fix |
| --- | --- | --- |
| `imported-nic-gets-another-name` | An address's `bus` was taken for the bus's number. It is a controller's index | Buses are numbered as the firmware does, for NICs and for the order of disks. If the XML does not settle that, the name is a loss |
| `import-drops-the-second-boot-device` | Every boot order was marked as read, and only the first was used | An entry that Baton's order does not keep is a loss |
| `kvm-domain-is-emulated-without-a-word` | The domain's type was marked as read | It is a loss if a host that may get the guest emulates. So are `<memballoon model='none'>` and a serial port's file |
| `empty-drive-stops-an-import` | A source with any attribute counted as a file | `startupPolicy` and empty values do not |
| `imported-cpu-does-not-start` | libvirt has names that QEMU or the hosts lack | `-v1` is dropped, and so are the six flags that libvirt leaves out |
| `overlay-behind-a-linked-folder-never-starts` | Only a link in the last part of a base's name was seen | The overlay is copied and rebased whenever a host would not follow its header |

**Left.** A disk with no `discard` setting gets discards, and `suspend-to-disk` stays on. Neither is listed. The dry run still does not ask a host, so it passes a VM that is too large.

**Test.** Those scripts, and the last four tests of `tests/qemu/libvirt/test_import.py`.
