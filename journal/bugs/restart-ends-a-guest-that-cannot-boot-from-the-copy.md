# A restart ends a guest that cannot boot from the copy

**How it showed.** The storage was moved while the guest ran. `vm restart`, or a drain, ended it, and it stayed down. Found by an independent test of storages.

**Cause.** The probe before a restart looked at neither the marks nor the verdict on the mount, and a destination did not know the guest's images.

**Fix.** The probe carries the guest's record to the host that would boot it, which calls the boot's own `check_marks` and looks for the images.

**Test.** The script of this name, with and without `--drain`.
