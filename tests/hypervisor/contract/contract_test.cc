// The simulated kinds of VM process keep the contract.
#include "tests/hypervisor/contract/contract.h"

#include "tests/hypervisor/contract/model_host.h"
#include "tests/simulated_vm/specs.h"
#include "tests/simulated_vm/test_host.h"

namespace baton::contract {

struct Simulated {
  static constexpr bool kThrottles = true;
  static constexpr Duration kTimeToResume{};
  static std::string obstacle() { return ""; }
};

struct WithBytes : Simulated {
  using World = sim::testing::World;
  using Host = sim::testing::TestHost;
  static v1::VmSpec spec() { return sim::testing::busy_vm(); }
};

struct Packed : WithBytes {
  static v1::VmSpec spec() {
    v1::VmSpec packed = WithBytes::spec();
    packed.mutable_behaviour()->set_packed(true);
    return packed;
  }
};

struct ByteFree : Simulated {
  using World = ModelWorld;
  using Host = ModelHost;
  static v1::VmSpec spec() { return sim::testing::busy_vm(); }
};

using Kinds = ::testing::Types<WithBytes, Packed, ByteFree>;
INSTANTIATE_TYPED_TEST_SUITE_P(Simulated, Contract, Kinds);

}  // namespace baton::contract
