# A test of the data disk killed an earlier test's process

**How it showed.** `DataDisk.ALostProcessDoesNotPassForAnEmptyDisk` failed some of its repeats in one process under load: 90 of 500 on four busy cores. CTest gives each test a process of its own, and it never failed there.

**Cause.** The test kills its thread's first child. A `Disk` reaps its process in the background, so that child could still be the previous test's. The disk under test then lost nothing, and rightly threw nothing.

**Fix.** Each of these tests first waits until it has no child. It then passed 2,000 of 2,000 repeats on four busy cores.
