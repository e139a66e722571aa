baton_library(baton_migration
  SOURCES ending.cc
          convergence/calming.cc convergence/convergence.cc convergence/convergence_words.cc convergence/device_watch.cc
          convergence/phases.cc convergence/regrowth_meter.cc convergence/reserver.cc convergence/rounds.cc
          convergence/stall_detector.cc convergence/throttle.cc
          ownership/custody.cc ownership/custody_claims.cc ownership/custody_marks.cc ownership/custody_rules.cc ownership/generations.cc
          ownership/journal_relay.cc ownership/record.cc ownership/recovered_guest.cc
          protocol/arrivals.cc protocol/destination.cc protocol/readiness.cc protocol/source.cc protocol/source_steps.cc
  USES baton_base baton_claims baton_messages baton_switchover fmt::fmt)
