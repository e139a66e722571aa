// A client that hedges its reads: it puts one question to every controller, a moment apart. It could take any of the
// answers, so each must show all that the store held when the question was first asked.
#pragma once

#include "tests/simulator/world/world.h"

namespace baton::simulator {

bool takes_nothing_back(const v1::Migration& earlier, const v1::Migration& later);

class HedgedReader final : public Witness {
 public:
  explicit HedgedReader(World& world) : world_(world) { world.witnesses.add(*this); }

 private:
  void on_migration(const v1::Migration& before, const v1::Migration& after) override;
  void ask(Controller& controller, const v1::Migration& stored);
  void check(const v1::Migration& stored, const absl::StatusOr<v1::Migration>& answer);

  World& world_;
};

}  // namespace baton::simulator
