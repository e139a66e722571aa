# A new seed blocks a restart that its owner allowed

**Found by** an independent test of importing from libvirt.

**How it showed.** A guest with `--when-stuck restart` blocked its drain once its cloud-init seed had been made again.

**Cause.** Every replaced image counted as one that would keep the guest from starting.

**Fix.** An inspection runs the checks of a boot. Beyond those, a restart is refused only for another base or written disk, a kernel with no known signature, or firmware of another size.

**Tests.** `new-seed-blocks-an-allowed-restart`, and `test_a_guest_is_not_restarted_onto_what_is_no_kernel…`.
