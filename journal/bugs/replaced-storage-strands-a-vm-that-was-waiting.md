# A replaced storage strands a VM that was waiting

**How it showed.** After the manual's steps, a VM whose migration had been waiting confirmed no write, and stayed down after a fence. Found by an independent test of storages.

**Cause.** The old agent went on, and signed claims on the new storage with its registration on the lost one. Nobody could then prove that their processes had ended.

**Fix.** Each call that leads to a new claim also looks for the run's registration. If the folder lacks it, the agent starts again, and registers there. It costs a destination one lookup for each move, before the pause.

**Test.** The script of this name, and `AFolderThatLacksTheRunsRegistrationHasReplacedItsStorage`.
