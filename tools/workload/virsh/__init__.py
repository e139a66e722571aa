"""The drain of a workload's real guests by `virsh migrate --live`, to compare Baton with."""
