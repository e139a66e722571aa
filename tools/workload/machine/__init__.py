"""Makes one Linux machine act as many: namespaces, shaped links, disks, and groups of processes."""
