# A confirmed `vm end` was forgotten

An operator ended an unrecorded VM while its host's agent was being restarted. The VM's process did not answer the new
agent at first. The order was then gone, and the VM ran on.

The order was a flag in the stored list of the host's copies, and any list that lacked the copy replaced it.

Orders are now stored beside the list, by name, lineage and epoch, and stand for the rest of the generation. The command
also waits until the copy is gone, or says that it will be ended when its host returns.

The script of this name shows it, and so does `RestoreTest.AnOrderToEndACopyOutlastsAListThatLeavesItOut`.

A host's record keeps its latest 1,000 orders, and `vm end` takes up to a heartbeat longer.
