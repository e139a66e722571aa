baton_library(baton_migration
  SOURCES arrivals.cc calming.cc convergence.cc convergence_words.cc custody.cc custody_rules.cc destination.cc
          device_watch.cc ending.cc generations.cc readiness.cc record.cc rounds.cc source.cc source_steps.cc stall_detector.cc
          reserver.cc
  USES baton_base baton_messages baton_switchover fmt::fmt)
