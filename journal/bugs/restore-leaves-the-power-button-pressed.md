# After a restore, a guest's power button was pressed for good

**How it showed.** A drain had asked a guest to shut down, and the store was restored from before that. The guest showed no order, but was shut down as soon as it listened. Found by an independent test of migrations.

**Cause.** An agent told the process to stop pressing only if the record still had a trace of the order.

**Fix.** The button is pressed only while the guest's own record says so. An agent releases it as soon as it hears that the record is lost, so also for a copy that stays unrecorded, and once for every guest that it adopts.

**Test.** The script of this name, and `PowerButton`.

**What is left.** A process of 0.3.0 has no command for it.
