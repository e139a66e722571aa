# One dead controller raised no alert

**Found** by an independent reading of the alerts. `BatonControllerUnreached` counts only controllers that are alive, so a cluster could run on its last one unseen.

**Fix.** `BatonControllerDown` fires for a target that is down, and has had a controller's metrics in the last week.

**Test.** "one controller of two dies" in `tests/monitoring/alerts_test.yml`.
