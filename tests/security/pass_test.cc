// The passes that let a browser in.
#include "security/pass.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "base/units.h"
#include "security/authority.h"
#include "tests/support/scratch.h"

namespace baton::security {
namespace {

class PassTest : public ::testing::Test {
 protected:
  Certificates issue(Role role, std::chrono::days lifetime = kDefaultLifetime) const {
    return Authority::open(scratch_.path(), role).issue({role, "alice"}, lifetime);
  }

  testing::Scratch scratch_;
  const Certificates viewer_ = issue(Role::kViewer);
  const WallTime now_ = std::chrono::system_clock::now();
};

TEST_F(PassTest, NamesItsHolder) {
  EXPECT_EQ(check_pass(make_pass(viewer_, now_ + 1h), viewer_.authority).value().holder, viewer_.identity);
}

TEST_F(PassTest, MustExpireInTheNearFuture) {
  EXPECT_FALSE(check_pass(make_pass(viewer_, now_ - 1s), viewer_.authority));
  EXPECT_FALSE(check_pass(make_pass(viewer_, now_ + 2 * kLongestPass), viewer_.authority));
}

TEST_F(PassTest, NeedsACurrentCertificateFromTheAuthority) {
  EXPECT_FALSE(check_pass(make_pass(issue(Role::kStoreClient), now_ + 1h), viewer_.authority));
  EXPECT_FALSE(check_pass(make_pass(issue(Role::kViewer, std::chrono::days{-1}), now_ + 1h), viewer_.authority));
}

TEST_F(PassTest, CannotBeExtended) {
  std::string bytes;
  ASSERT_TRUE(absl::WebSafeBase64Unescape(make_pass(viewer_, now_ + 1h), &bytes));
  const std::string expiry = std::to_string(std::chrono::system_clock::to_time_t(now_ + 1h));
  bytes.replace(bytes.find(expiry), expiry.size(), std::to_string(std::chrono::system_clock::to_time_t(now_ + 2h)));
  EXPECT_FALSE(check_pass(absl::WebSafeBase64Escape(bytes), viewer_.authority));
}

TEST_F(PassTest, NoPartOfOneIsOne) {
  const std::string pass = make_pass(viewer_, now_ + 1h);
  for (size_t size = 0; size < pass.size(); size += 7) {
    EXPECT_FALSE(check_pass(pass.substr(0, size), viewer_.authority));
  }
}

}  // namespace
}  // namespace baton::security
